# One client's share of a node

## Problem

A node limited each connection, and a client can open many. Three resources could go to one client. Each row is one run with default settings.

| Resource | The greedy client | What another client got |
|---|---|---|
| Connections | 4,096 idle Redis connections from 127.0.0.2 | No connection, until the first client closed one |
| Client buffers | 348 incomplete uploads of 1 MiB and 128 KiB from 127.0.0.2, which held 224 of 256 MiB | `UNAVAILABLE` for a command of 128 KiB, 512 KiB and 1 MiB |
| The request queue | 450,000 operations/s, on five nodes with two CPUs that serve about 200,000 | 8,520 of its 192,474 requests failed, at 8,000/s |

The first is the worst: a connection leak in one application is a lasting outage for all others. The third is in [the request queue](request-queue.md).

## Options

| Option | Verdict |
|---|---|
| Close the idlest connection of the largest client | A write can arrive while its connection closes. Its outcome is unknown, and a Redis library resends it. |
| A setting for the connections per address | It has no right default, because behind a proxy all clients have one address. |
| Half of what is free, as each connection has in the buffers | A node behind a proxy would lose half of both limits. |
| **A client may hold seven times what is still free** | Chosen. One client gets 7/8, the second 7/8 of the rest, and nothing is closed. |
| Identify a client by its token | Nodes without tokens have none, and applications often share one. |

For connections a client is an IP address with a role, so that readers behind a proxy exclude no writer. The share is checked at the first authorized
request, where the role is known. Provisional connections do not count, because unauthenticated ones could otherwise use up what is free. For buffers a client is an IP address,
because a connection holds memory before it has a role.

## Result

| Resource | The greedy client holds | Another client gets |
|---|---|---|
| Connections | 3,584 | 448 connections |
| Client buffers | 196 MiB | All three commands |

The process tests `idle_connections_of_one_host_do_not_exclude_another` and `incomplete_uploads_of_one_host_do_not_refuse_the_large_command_of_another` fail on the earlier executable.
The second first passed there too, because its 48 uploads did not fill the buffers.

## Cost and limits

- A node whose clients all have one address and one role serves 3,584 connections instead of 4,096, and has an eighth less of the shared buffers.
- Clients with one address, or for connections one address and role, still compete as before. Five greedy addresses fill the default limit.
- A `max_connections` below 8 is not divided.
