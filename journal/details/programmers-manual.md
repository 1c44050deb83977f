# Details cut from the programmer's manual

The guide and four reference pages had 23,000 words, much of it fine detail, measurements and inventories of tests. They were rewritten for 0.4.0 at about half that length.
These are the sections that lost detail, verbatim from commit `21676468` apart from their links. The manual states today's behavior; this file is not kept current.

## `guide/clients.md`

### Cluster identity

A client talks to one cluster for its whole life. Every call carries that cluster's ID, and a node of another cluster, or an emptied
one, refuses it and is skipped, whatever tokens it has. Set `cluster_id` to the ID that `epochkv cluster status` prints. Without it, the client asks its
endpoints before its first request (the Rust client and the CLI also with it, to learn `cluster_name`):

| The endpoints | The client |
|---|---|
| A majority of them, or five, name one cluster | Uses that cluster |
| Fewer do, and all that answer within 1 s of the first agree | Uses that cluster. If only a wrong endpoint is reachable, it cannot know better. |
| Otherwise they name different clusters | Fails, and lists each cluster with its endpoints |

If only empty nodes answer, the Rust client has no cluster yet. When a call then reaches an initialized endpoint, the client asks all endpoints again,
and uses that endpoint's cluster if still none is named. So it has a cluster before it learns any other address.

After a restore, restart clients with the new cluster's ID.

A copy of a cluster has the original's ID, and at first lists the original's addresses. So the Rust client, the CLI
and the dashboard also send `cluster_name`, and a node with another name refuses the call. A client keeps that name for its whole life too.
Nodes of release 0.2.0 or earlier neither report nor check it, and a client whose endpoints reported none sends none. If the majority reports none,
the client waits for the other endpoints' names until 1 s after the first answer, and takes one if they agree. The Python client
calls only its endpoints and does not compare names, so never list both the original and a copy.

While the node list has another address for the answering endpoint, the Rust client sends reads and writes only to its endpoints. That protects
the original of a copy with the same name only in part: admin commands use the listed addresses, requests for a copy's node that has not started can execute on the original, and the original's nodes take a copied node for a moved one.

The Rust client and the CLI cannot distinguish a node with a mistyped `cluster_name` from a copy, even with `cluster_id`. If it is an endpoint and no name has a majority of
the endpoints, they fail and list the names. If it is the only endpoint, the other nodes refuse the calls and report both names. List only endpoints with
the intended name, or correct the node's `cluster_name` and restart it.

### Scans

A scan requests its first page alone. If the caller continues, both libraries and the CLI read ahead: they keep one page in flight in
each of up to 16 ranges, and yield the entries in key order. Unless you set a page size, the first page has up to 1,000 entries and later
ones up to 10,000. A page also ends by size, so one range gives at most 1 MiB plus one entry per round trip. An entry may have been read before the caller
handled earlier ones, so a scan need not show writes that the caller makes meanwhile.

On a slow link, Python retries the pages that time out together one at a time, so each must arrive within `attempt_timeout_s`. In Rust
and the CLI, all 16 must arrive within the timeout: raise it below about 16 Mbit/s.

### Routing and failover

`connect` and `AdminClient` try the endpoints in order. While they are silent, the count of open attempts grows exponentially with
each `hedge_delay`, so the client passes whole regions within its timeout.

The client refreshes the node list and the routes every second. Each transaction is routed by one of its keys, taken in turn. A request tries, in order:

1. the key's replicas in the client's region;
2. its replicas in other regions, the nearest first. The first such request opens the connections to them, and the time that
   this takes measures their distance;
3. while none of those is connected, the given endpoints and the region's other nodes, which forward the request. So a tunnel or a
   load balancer works when the advertised addresses are unreachable. An endpoint that no node advertises is connected anew, at
   most once a second, while its node reaches no majority, so that a load balancer can choose another node. `AdminClient` connects
   anew after each attempt that is unavailable or has no answer.

A node that loses its connection, shuts down or gives no result for `hedge_delay` is avoided until it answers a probe, which
is a read of a recent request's key. An overloaded request waits and takes the same route again. A connection that is silent for 2 s
during a call is pinged, and replaced if no answer comes within 5 s.

A request is not hedged while a large answer is arriving on its connection. The first hedge of a write waits one more `hedge_delay` for
each 256 KiB. An upload must still end before the ping's timeout, which takes about 1.2 Mbit/s for a value of 1 MiB.

A node whose queue is full is *saturated*, until 3 s after its last such refusal. The client keeps only as many requests in flight
there as the node has accepted. It sends further ones to another replica of the key that is not saturated. If there is
none, they wait in the client.

Every hedge, and every retry after an overloaded or unknown answer, is paid from one budget: 10,000 at first, and one more per 10 results. So is the retry of an
`UNAVAILABLE` answer at an avoided node. A hedge that gets the result in place of an avoided node returns its cost, so a failover is not limited.
Without budget an overloaded request is refused at once, and a slow one waits for its first attempt, as a scan or a write above 16 KiB always does at a node that answers. A `resolve` continues
without budget, every 1 to 2 s.

A request also counts as overloaded when it has waited a quarter of `hedge_delay` for a connection that is at this
limit or at the node's `max_requests_per_connection`, once connections have been full for a quarter of `timeout`; a shorter burst waits.
New requests then start at another replica with capacity, which needs no budget.

### Python

Install it from a checkout, because its build reads the `.proto` file in `crates/client`:

```sh
pip install ./clients/python
```

```python
from epochkv import Absent, Client, UnknownOutcomeError

with Client(Client.load_endpoints(region="singapore")) as client:  # from .epochkv/cluster.json
    client.put("leg/SIN-RTM", "500", condition=Absent())
    try:
        result = client.reserve("leg/SIN-RTM", 2)
    except UnknownOutcomeError as error:
        result = client.resolve("leg/SIN-RTM", error.request_id)
    print(result.status, result.counter)
```

The operations are `get`, `put`, `delete`, `add`, `reserve`, `resolve` and `scan`; `transact`, `reserve_all` and `get_many` for several keys;
`set_ttl` and the option `ttl_s` for expiry; and `create_hold`, `confirm_hold`, `release_hold`, `extend_hold` and `get_hold` for holds. `Client` is synchronous, and threads or gevent's greenlets may
share it. It makes unary calls to one endpoint and moves to the next on a failure. After a silent one it checks the following ones concurrently, and takes the first to answer that it serves, among those that the call has not tried. It does not discover nodes, so list several,
the nearest first: it probes the earlier ones in the background, and returns to the first that serves a read. It replaces a connection
that answers no ping, or neither a request nor the health check after it, or whose node has stopped serving. The options are `cluster_id`,
`token`, `ca_file`, `timeout_s` (10) and `attempt_timeout_s` (2). A write's `timeout_s` includes the call for the cluster's time.

`load_endpoints` returns the addresses in a local cluster's `cluster.json`, as a subclass of `str` that also carries the file's `cluster_id`.
If another cluster has reused the ports, calls are refused as `INVALID`. The option `cluster_id` overrides the file's, and `str(address)` drops it.

A client belongs to the process that first uses it; after `fork()`, it refuses the child's calls as `INVALID`. gRPC does not support a fork beside running calls, and a used client
has some in the background, so even a new client can hang or crash in such a child. Fork before the first call, or start processes with `spawn` or `forkserver`.

A process's first call initializes gRPC, which needs four free file descriptors. With fewer, gRPC can abort the process, or the call raises `OSError`.

A `KeyboardInterrupt` or `SystemExit` during a write has the attribute `request_id` once the write has an ID. Retry or resolve that ID.
A missing attribute does not prove that the write had no effect, because the signal can arrive as the call returns. To resolve every interrupted write,
pass an ID from `client.create_request_id()` as `request_id`.

### Batches and asyncio

```python
from epochkv import AsyncClient, EpochKvError, Request

results = client.execute_batch(Request.reserve(leg, 2) for leg in legs)
failures = [result for result in results if isinstance(result, EpochKvError)]

async with AsyncClient(endpoints) as client:
    first, second = await asyncio.gather(client.get("leg/1"), client.get("leg/2"))
```

`Request` has a class method for each operation except `scan`, with the same parameters. `execute_batch` takes any number of requests, and returns for each its result or the exception that a single call would raise.
The requests are independent and run in any order, also on one key; use a transaction for all or none.

`AsyncClient` has the options and operations of `Client`. It sends the requests of all tasks together, and has up to 16,384 in flight; others wait. Both use the `Execute` stream, with the retries and request IDs of single calls.
`timeout_s` starts when a request leaves that queue. Cancelling a task or interrupting a batch does not recall a write, so give a write that you may need to resolve its own `request_id`.

| Thousand requests/s of one process | Get | Put | Get, five regions | Put, five regions |
|---|---|---|---|---|
| `execute_batch` | 94 to 106 | 67 to 79 | 69 to 72 | 52 to 61 |
| `AsyncClient` | 68 to 78 | 52 to 62 | 39 to 54 | 34 to 44 |

These are three runs of `examples/throughput.py` against five local nodes: without delays and with 2,000 tasks, and with the default topology and 16,000 tasks.

## `guide/transactions.md`

### Results

    $ epochkv --json reserve leg/1 2 leg/2 2 --request-id booking-4712
    {"failed_index":1,"request_id":"booking-4712","results":[{"key":"leg/1","status":"applied"},{"key":"leg/2","status":"out_of_bounds"}],"status":"aborted"}

`status` is `applied` (exit status 0), `aborted` (1), or one of `cancelled`, `id_expired`, `id_mismatch`, `refused` and `unknown`. `results` has one object per
operation. In an aborted transaction they tell what each operation would have done.

By default a result has only a status, which is `null` for an optional operation. With a `get` or `--values` (`returns_values`, `with_values`), each has the form of the
single-key command, with counter and version. Those wait for the outcome of every earlier transaction on the keys, so a stall elsewhere delays them more often. Omit them from a hot booking path.

## `guide/holds.md`

### Limits

- A hold has 1 to 127 counters, and takes 1 to 4,294,967,295 units from each. The limits of a transaction apply.
- A hold is a key that you name. `get`, `scan` and `export` show it with an opaque value, so give holds a prefix of their own. Plain writes to it fail with `key_is_hold`.
- Units do not return to a counter that has been deleted, or is no integer any longer. They still return to the others. A `put` on a counter does not cancel its holds: they add their units to the new value.
- An overdue hold keeps all its units while the range of one of its counters has no majority, or a member that has exhausted its reserve.
- How a hold ended is remembered only until its key is written again or its tombstone is purged. A later request gets `not_found` or `hold_mismatch`, so write the booking's record with the confirmation.
- A release takes two round trips, and up to 50 ms more if one of its counters has recently been sold out. The other changes take one round trip.
- A transaction can confirm a hold, but not create, release or extend one.
- Redis has no commands for holds.

## `guide/expiry.md`

### Limits

- **The deadline is the earliest time of the delete, not an exact one.** The delete follows about two round trips later, and waits while the range has no majority. Until then the key is readable, with a remaining time of 0.
  To reject a token at an exact time, store that time in its value.
- A duration is 1 ms to 2^52 ms. A zero or larger one is refused, and the key is unchanged. The duration starts when a node takes the request.
- A node whose machine was paused with both clocks computes deadlines that are early by the pause, for about a second. The replicas measure the duration themselves, and correct the deadline
  after about 3 s, with the same version. The key still expires early if a majority of its replicas restarts or moves before that. A pause of under 500 ms is not corrected, so there that holds for the whole duration. That is a known issue: stop a node before you suspend its machine.
- A write that reaches a replica late can expire later by that delay, unless a majority of the replicas has got it in time and is reachable at the deadline.
- If a node's clock has stepped forward within the last 5 s, its deadlines are late by that step, at most 15 s.
- `scan` and reads of several keys do not return deadlines.
- Deadlines need cluster version 5. Until every node is upgraded, a write with a deadline is refused as invalid. It is never stored without it.

## `guide/watches.md`

### Guarantees

| Question | Answer |
|---|---|
| Can I miss a key's last state? | No. You get it, or an error. So a feed of keys that are written once misses nothing. |
| Do I get every version? | While the watch keeps up and stays with its replicas, also across switches and splits. After a resume, a failure or move of a replica, or falling behind, you get each changed key's latest state. The version shows the gap. |
| Can an event repeat? | Yes, in the same cases: the last event of each key that changed shortly before the cursor, or that a transaction read then. That is about 4 s, and up to 15 s with many ranges. A deletion can arrive for a key that you never saw. Skip a version that you have. A watch of one key repeats nothing. |
| Can a key go back? | No. Its versions never fall, also after a resume through another region. |
| Are different keys in order? | No. The writes of one transaction arrive separately too. Read several keys with one `get` to see them at one instant. |
| What is a change? | Whatever raises a key's version: writes, transactions, a change of a deadline, expiries, the units that a hold takes or returns, imports and restores. A hold's own value is opaque. |
| When does it arrive? | Once a replica in the watcher's region has executed it and synced; see the measurements. A transaction's writes, and those queued behind them, arrive when they settle: 0.1 to 1.3 s later, or up to 8 s during a backup. |

### Errors

| Cause | gRPC | Action |
|---|---|---|
| The node has failed, is isolated, or reaches no majority of one of the ranges for `request_timeout_ms` | `UNAVAILABLE`, or a broken stream | Resume through another node. |
| The cursor is too old | `OUT_OF_RANGE`, with the reason `CURSOR_EXPIRED` | Start without a cursor. Once `is_caught_up` is set, discard your keys that were not listed. |
| The cursor is of another cluster: a restored one, or one with another `cluster_name` | The same | The same |
| The cursor is damaged, or of another key or prefix | `INVALID_ARGUMENT` | Fix the caller. |

The command ends with exit status 3 on the last three, when another cluster has taken the nodes' addresses, and when it cannot connect to any node at its start.
In that last case the cursor stays valid, so start the command again with it.

A cursor expires when a range removes the tombstones of later deletions. It lasts at least 9 minutes, and without limit in ranges with few deletions.
A full node removes tombstones at once, which can expire any cursor whose watch is not running.

### Monitoring

| Metric | Field of `watches` in a node's status | Meaning |
|---|---|---|
| `watches` | `watch_count` | Open watches of this node's clients |
| `watch_subscriptions` | `subscription_count` | Subscriptions to this node's replicas; a watch has about one per range |
| `watch_buffer_bytes` | `buffered_bytes` | Changes that wait for a client, or are in transit to its node |

| Event | Meaning |
|---|---|
| `watch_fell_behind` | A client read too slowly. |
| `watch_source_overflow` | A watch's node did not take the changes in time. |
| `watch_subscription_ended`, `watch_session_failed` | A replica, or its node, stopped serving a watch, which then tried again. |
| `watch_unavailable`, `watch_cursor_expired` | A watch ended with that error. |
| `tombstones_purged` | A replica removed tombstones, which can expire cursors. |

## `guide/local-reads.md`

### Cost

- **A cluster under load uses about twice the CPU time.**
- **Every write waits for the longest one-way delay between two replicas, plus 15 ms.** On the five-region topology that is 184 ms, so Virginia's writes take about 200 ms instead of 133. The slowest region's are unchanged.
  The wait ends 10 s after a node's last read.
- A node's first read after 10 s without one takes a majority round trip. So does every read while its second clock is replaced, for about half a second.
- A read waits for a write on its key only if that is older than the same 184 ms, and has not yet executed at this replica.
- A region with one host asks the nearest other region for the time: its reads take 86 to 113 ms on that topology.
- While a node reads, it exchanges a frame with each member of its ranges every 4 to 6 ms, whatever the load.
- A node that has fallen back waits for its peers' promises to be released, so its requests take 314 to 372 ms by the design's model.
- After a node fails, its ranges also wait for its grants to end, at most 600 ms after its last frame.

### Measurements

    DEV_ARGUMENTS="--nodes 10 --set reads=bounded-clock --set max_clock_error_us=1000" \
      scripts/benchmark delmora-day --phases day,opening --time-scale 0.12 --rate-scale 0.22 --max-keys 200000

The opening on 10 nodes, each at the load of one of 45, in three alternating runs on a 32-core machine that also ran compilers. Times are in ms.

| | `quorum` | `bounded-clock` | Target |
|---|---|---|---|
| Read p50 | 192, 192, 192 | 3.6, 3.4, 3.5 | 2: missed |
| Read p99 of all keys | 222, 223, 221 | 12.9, 12.4, 10.1 | |
| Read p99 of the cold keys | | 11.3, 10.4, 8.9 | 10: missed twice |
| Read p99 of the hot keys | | 20, 19, 15 | 50 |
| Write p99 | 238, 237, 234 | 236, 232, 230 | Within 2% |
| Virginia's write p50 | 134, 133, 131 | 201, 200, 202 | |
| Cores | 2.3, 2.4, 2.6 | 5.3, 5.3, 5.3 | Within 20%: missed |
| Slowest write at a node's kill (*) | 765, 760, 762 | 778, 775, 801 | At most 100 more |
| Switches while the delays swing, one run (**) | 0 | 0 | No more |

(*) `failures-at-peak --phases opening,node-loss --time-scale 0.25 --rate-scale 0.1`. (**) `delay-swings --time-scale 0.15 --rate-scale 0.05`, where the read p99 is 90 instead of 355.

## `guide/local-cluster.md`

### Options

| Option | Default | Meaning |
|---|---|---|
| `--nodes COUNT` | 10 | 1 to 2,000. Nodes take the regions in turn. A range has 5 replicas from 5 nodes, 3 from 3 nodes, and otherwise 1. |
| `--topology NAME` | `delmora` | `delmora` (five AWS regions, 86 to 338 ms apart), `none` (the same without delay) or a file |
| `--data-dir DIR` | `.epochkv` | The same directory resumes the same cluster. Delete it to start a new one. |
| `--base-port PORT` | 7000 | Node `n` listens on `PORT + 4(n - 1)` and the next three: gRPC, Redis, HTTP, peers (TCP and UDP). 0 selects free ports, outside the kernel's ephemeral range if that leaves enough. |
| `--set KEY=VALUE` | | Changes a setting of every node. `KEY` is relative to `[settings]` unless it is `allow_counters_without_id` or `require_request_ids`, or starts with `limits.`, `log.` or `runtime.`. Repeatable. |
| `--tls` | off | TLS and tokens, with credentials in `DIR/credentials`. Client commands find them through `cluster.json`. |

When a cluster is resumed, an omitted option keeps its last value, and injected faults are cleared. The node
count, the regions and the base port cannot change.

Local nodes differ from the defaults of `epochkv node` in three ways: fault injection is on,
each node counts as a machine of its own through a `simulated:` `host` label, and the nodes divide the default data limit.

The nodes divide the machine's cores among them, through `EPOCHKV_CORE_COUNT`.
With more than 100 nodes, the nodes run without transparent huge pages (`MIMALLOC_ALLOW_THP=0`), which saves each 11 to 16 MiB.

### Files

| Path in `DIR` | Content |
|---|---|
| `cluster.json` | The nodes. It exists from the time that the cluster serves until `dev` stops, and is replaced atomically. A resumed cluster that does not serve gets it with a warning: at once if a range waits for `cluster confirm-disks`, otherwise after 60 s. |
| `node-N/node.log` | The node's log |
| `node-N/node.toml` | The node's configuration, rewritten at each start |
| `node-N/data/` | The node's data directory |
| `state.json` | The options, the injected faults and the processes |

```json
{"nodes": [{"id": 1, "region": "virginia", "pid": 4711, "data_dir": "/tmp/large/node-1/data",
            "grpc": "127.0.0.1:7000", "resp": "127.0.0.1:7001", "http": "127.0.0.1:7002"}],
 "cluster_id": 5138764092213}
```

`pid` is null after `fault kill`, `stop` or `wipe`. `cluster_id` is the default of `--cluster-id`, so another cluster on the same ports refuses the commands. It is absent after a `wipe`.
Client commands read `./.epochkv/cluster.json`, or the file in
`--cluster` or `EPOCHKV_CLUSTER`. The nodes' markers are in `/dev/shm/epochkv-UID/`, 4 KiB each, until a reboot.

### Faults

`NODE` is an ID, or a region's name for all of its nodes. A command returns once the fault has taken effect.

| Command | Effect |
|---|---|
| `fault kill NODE...` | SIGKILL. `dev` does not restart a node. |
| `fault stop NODE...` | SIGTERM: the node hands its work over, then exits. |
| `fault wipe NODE...` | Kills the node and empties its data directory. |
| `fault start NODE...` | Starts the nodes that have no process. Returns when they answer, which can be before they have caught up. |
| `fault pause NODE...`, `fault resume NODE...` | SIGSTOP and SIGCONT |
| `fault isolate NODE...` | Drops the frames between this group and all other nodes. Clients still reach it. Several groups can be isolated at once. |
| `fault cut SENDER RECEIVER` | Drops the frames in one direction of one link. |
| `fault delay REGION REGION RTT_MS` | Sets the round-trip time between two regions, or inside one. |
| `fault loss REGION REGION PERCENT` | Loses that share of the packets between two regions, each way. 0 ends the fault. |
| `fault slow-disk NODE SYNC_MS` | Adds that time to each sync in the node's data directory, so twice to each log batch. The bytes reach the file only afterwards, so a kill meanwhile loses them. 0 ends the fault. |
| `fault heal` | Ends every isolation, cut, loss and slow disk, and restores the topology's delays. It starts and resumes no process. |

A node that is started or resumed gets the network and disk faults that are in effect at that time.

The receiver applies the rules: it holds a frame or datagram until its send time plus the one-way delay, and keeps each
connection's frames in order. Loss drops single datagrams, which are at most 1,472 bytes on loopback; repair datagrams and acknowledgements
are dropped too. On TCP it applies to each 1,448 bytes of a stream. A lost segment holds all later data for 1.25 round trips, and its
retransmission can be lost too. TCP itself sees neither the delay nor the loss, so a local cluster does not show congestion windows. Client connections are never delayed.

## `guide/redis-scripts.md`

### Limits

A script that exceeds a limit gets an error, which `pcall` cannot catch, and **has no effect**. So does one that uses a key outside `KEYS`, an unsupported command or an undefined global.
After any other error the earlier writes stay, as in Redis.

| Limit | Value |
|---|---|
| CPU time, memory | 250 ms, 32 MiB. Above 2 ms or 1 MiB, a script moves to a thread that only such scripts share, and no longer delays the others. |
| Source | 64 KiB |
| Keys | 64, and 16 KiB in all |
| Written values | 2.9 MiB in all |
| Reply | 2 MiB and 32 levels; 1 MiB under `ONCE` |
| Cache | 4 MiB for each node. It evicts the script that was used least recently. |

### Differences from Redis

- Scripts have `redis`, `string`, `table`, `math` and the basic functions. There is no `cjson`, `cmsgpack`, `struct`, `bit`, `os`, `coroutine`, `loadstring` or `#!lua` line.
- Replies have RESP2 types, and `redis.log` writes nothing. `SCRIPT KILL` is refused, because no script blocks the node.
- An error has no line number after the script's hash. A malformed pattern cannot be caught.
- A key's version rises by 1 for a commit, which several scripts can share, and only its last value is stored. A duration starts at the commit.
- `TIME` has whole milliseconds, and is constant during a script. No key expires during a script.

### Speed

`scripts/benchmark_redis_scripts.py` runs a rate limiter's script against `epochkv dev --nodes 5 --set allow_counters_without_id=true`. Here all processes shared four cores of a busy machine.
A plain `INCR` took 116 ms with five regions, and 1.5 ms without delays.

| Workload | Five regions: scripts/s | Median | No delays: scripts/s | Median |
|---|---|---|---|---|
| One client | 4.3 | 232 ms | 370 to 500 | 2 ms |
| Four pipelines of 500, distinct keys | 5,500 to 6,100 | 320 ms | 20,000 to 25,000 | 80 ms |
| One key, 50 connections of one node | 216 | 230 ms | 11,000 to 12,000 | 4 ms |
| One key, four pipelines of 500 | 3,600 | 471 ms | 81,000 to 104,000 | 24 ms |
| One key, 10 connections on each of five nodes | 37 to 42; up to 5% time out | 1,140 ms | 2,700 to 3,000 | 15 ms |
| One key, 10 connections of one node, under `ONCE` | 4.4 | 2,280 ms | 420 to 510 | 22 ms |

One node's scripts on the same keys share a commit, unless they are under `ONCE`. See the design.

## `guide/bulk-data.md`

### Import

    epochkv import capacity.csv

An import checks the whole file first, and writes nothing if a record is invalid or a key occurs twice. The error
names the line. It then puts each record if its key is absent, so a rerun never resets a live counter.

| Option | Meaning |
|---|---|
| `--dry-run` | Only check the file. It needs no cluster. |
| `--overwrite` | Replace existing values. |
| `--expect-records N` | Refuse the file unless it has `N` records. Nothing else shows a file that is cut at a line end. |
| `--accept-ambiguous-rows` | Accept a last row without a line end, and titles that could be records. |
| `--max-rate N` | At most `N` records per second. Without it an import takes all free capacity, and raises other clients' latency. |
| `--uncertain-records write\|skip`, `--renamed-from NAME` | See interrupted imports. |
| `--format csv\|jsonl` | The default follows the extension, and is otherwise CSV. The file `-` is standard input. |
| `--charset NAME` | For example `windows-1252`. The default is UTF-8. A byte order mark overrides both. |

With an `admin` token, an import of at least 20,000 records or over 32 MiB first splits the ranges that it will fill, into parts of about equal size in bytes, its own request records included. The check needs
24 bytes of memory per record. Only checked records are written: if the file changes meanwhile, the import stops.

An import or a restore that fails exits with status 4 if it may have written a record, and with 3 only if it was refused
before its first.

### Interrupted imports

An interrupted import leaves `FILE.progress`, and the same command continues from there. That file counts only for the
same records, cluster and mode. For standard input, a pipe, a directory that is not writable, or if `FILE.progress` belongs to another cluster or mode, it is `import-*.progress` in the user's
state directory, so rerun the import as the same user on the same machine. An import that can write neither is refused with status 3,
and so is one that another process still runs. `FILE.progress.lock` keeps a second import of the path, with other records, from using that file.

After each block, the import cancels a new request ID in every range of that block, and lists these *receipts* in the checkpoint. A range that has
its receipt has the import's earlier writes. A resumed import checks the latest receipt of each range first, and is refused with status 3 in these cases:

| Receipt | Cause | Remedy |
|---|---|---|
| Missing | The cluster, or some of its ranges, returned to older copies of the data directories | Delete the checkpoint. |
| Missing | The endpoints belong to another copy of the cluster | Finish the import in its own cluster first. |
| Expired | It is over 7 days old, or `request-id remove` has removed it | Delete the checkpoint. |
| None in the checkpoint | Release 0.3.0 or earlier wrote it | Finish the import with that release, or delete the checkpoint. |

A running import repeats its current block if its endpoint has restarted, which writes only what a rollback has lost. If it misses a receipt, it stops with status 4. Without its checkpoint the import starts at the first record. That recreates deleted keys, and with `--overwrite` it undoes later writes.
A receipt counts toward `max_data_bytes` for its 7 days, with about 40 bytes plus the key.

A copy of the cluster that was made after the interruption has all receipts, so the checkpoint also records `cluster_name`. An import that would resume or supersede it
under another name is refused with status 3. For a copy, finish the first import. After a rename, pass `--renamed-from` with the former name. A copy with the
original's name is not detected: an import into it removes the checkpoint.

An import *supersedes* the interrupted imports of the same path and cluster that had other records, unless it is refused or has no record. Their checkpoints
are removed, so importing the earlier content again starts at its first record. A resumed import supersedes them too. Two paths are the same if they have the same
file name in the same directory, however they reach that directory. Two mounts of it count as the same only if the file system records creation times. A symbolic link to the file is a path of its own. An import from standard input, a pipe, `/dev/stdin` or `/dev/fd/N`
supersedes none, and has no `FILE.progress`. If such an import with `--overwrite` is interrupted, and the user then imports other records into the cluster or a copy of it, its rerun is refused with status 3.
The error names two files: delete `import-*.progress` to start at the first record, or `import-*.conflict` to resume.

An import writes blocks of about 10 s of work. The file names the current block and
its request ID, so a resumed import writes no record twice, and undoes no client's write or delete. The cluster keeps each record's
result for 10 minutes, which counts toward `max_data_bytes` with about 40 bytes plus the key. If an import is refused as full for that reason, lower `--max-rate` or raise the limit.

After those 10 minutes, the import reads the keys of the interrupted block. It writes those that never had a value, and leaves those
that have the record's value, or any value without `--overwrite`. Any other record may have been written and then changed by a client.
The import then stops with status 4, until `--uncertain-records` says whether to `write` or `skip` them. The error gives their count, how many of their keys are absent, and the first and last line.
`write` undoes clients' changes of those keys, and `skip` also leaves out those of the records that were never written.
The records that remain start the next block, which has a new request ID, so that run can be interrupted too.
After a restore, or once a range has purged a deleted key, an absent key has a version above 0, so every absent key of the block is uncertain.

### Export

    epochkv export --output all.csv
    epochkv export --prefix voyage/ --format jsonl | gzip >voyages.jsonl.gz

Records are in key order. `--prefix`, or `--start` and `--end`, select keys. `--output` replaces its file only when the
export is complete, and durably. It follows a symbolic link, and keeps an existing file's mode. A new file has mode 0600.

An export is a snapshot: it has every write that was acknowledged before it started, and each transaction on all of the selected keys or on none.
It needs a majority of the selected ranges, calls the nodes at their advertised gRPC addresses, and keeps the records in `TMPDIR` until the snapshot is complete.
`--no-snapshot` scans through any one node instead. Each record is then a linearizable read, but transactions can be split, and neither deadlines nor holds are marked.
Below cluster version 5, which has none of these, an export always scans. `--from-backup` reads a backup instead of a cluster.

A key with a deadline has `expires:UNIX_MS`, and a hold `hold:UNIX_MS`, in the JSON field or CSV column `epochkv_lifetime`. That column exists only if a selected key needs it.
An import refuses such a record, because it would store a permanent plain key. Use `backup` and `restore` to move them, or clear the field to drop a deadline.

### CSV

```csv
key,value,encoding
voyage/17,500,
port/1,"Santos, BR",
note/1,%3DSUM(A1),percent
```

An import needs a header row with `key` and `value`, in any order and letter case, and ignores other columns. It reads
files as spreadsheets save them: with a byte order mark, UTF-16, CRLF, `;`, tab or `|` as the delimiter, title rows and
empty rows. Fields are taken as typed, with their spaces, unless the header's names are padded too; `1,000` and `500.0` are not
counters, and the check prints a note for them. A field that starts with a quote must end with one, and a quote inside it is doubled: write
`"""Ever Given"" at berth 4"`. Text after a closing quote, a repeated header row in any order or letter case (but not `key,value,` under an `encoding` column, which is an export's record), two columns with one of the names
above, and bytes that are invalid in the file's character set are errors with their line. So are a row above the header with text in both the
key and the value column, as in a sorted file, and a last row that lacks columns and a line end, as in a truncated one.

Two kinds of rows are ambiguous. The import names them and is refused, until `--accept-ambiguous-rows` selects the first meaning:

| Row | Either | Or |
|---|---|---|
| The last, without a line end | It is complete, as some editors and spreadsheets save it. | The file is cut inside it. |
| One above the header, with a key and an empty value, such as `Capacity,` | It is a title. | It is a record that sorting has moved there. |

Neither format has an end marker, so a file that is cut at a line end looks complete. `--expect-records` detects that.

The optional `encoding` column says how the row's key and value are written: empty for text, `percent` as in a URL, or
`base64`. An export uses `percent` for binary data, for control characters, and for any text that a spreadsheet could
evaluate as a formula. So an export is safe to open and imports exactly. Saving it from a spreadsheet can still
reformat numbers such as `007`.

## `reference/grpc.md`

### Services and roles

With a token file configured, calls carry the metadata `authorization: Bearer TOKEN`. Each role includes the lower ones. The token is checked for
each call, and for each batch of an `Execute` stream.

| Service | Calls | Role |
|---|---|---|
| `epochkv.v1.KeyValue` | `Get`, `Scan`, `Watch` | read |
| | `Put`, `PutExpiring`, `SetExpiry`, `Delete`, `Add`, `Resolve` | write |
| | `Transact`, `Hold` | write; read with only gets and checks, or for `show` |
| | `Execute` | that of each request; `restore` needs admin |
| `epochkv.v1.Admin` | `Query` and the calls that return the directory or a node's status; `SetDrainPause`, and `Backup` of key records alone, for an export | read |
| | `Configure`, `Initialize`, `DeclareLost`, `ConfirmDisk`, `Backup`, `SetFaultRules`, `GetFaultRules` | admin |
| `grpc.health.v1.Health` | `Check`, `Watch` | none |
| Reflection, `v1` and `v1alpha` | | none |

The health of `""` and `epochkv.v1.KeyValue` is `SERVING` while the node's replicas vote. That of `epochkv.v1.Admin` is
`SERVING` before initialization too. After SIGTERM an open `Watch` reports `NOT_SERVING` at once, open connections get
`GOAWAY`, and new requests on a stream are refused as `SHUTTING_DOWN`. Unary calls are served, on new connections too, until the node has left its epochs.
It then closes its listener, so that a generated client connects to its next address, and finishes the calls in flight.
`Watch` reports other changes within a second. A node whose disk or core thread does not answer for 3 s is `NOT_SERVING`.

The admin service exists for the command line. Its larger messages have one field, `text`, with the JSON of the type of the
same name in `crates/api`. A release may add fields and variants to them.

```sh
grpcurl -plaintext -d '{"text": "\"Summary\""}' 127.0.0.1:7000 epochkv.v1.Admin/Query
```

### Outcomes

| Outcome | Unary call | `Execute` | What to do |
|---|---|---|---|
| Result | `OK`, also for a failed condition | `get`, `write`, `scan`, `transaction` or `hold` | Read `status` and `version`. |
| Refused | An error with the trailer `epochkv-refusal` | `refused` | This attempt had no effect. |
| Unknown | Any error without that trailer | `unknown`, or a broken stream | Retry with the same request ID, or call `Resolve`. |

A status code alone does not prove a refusal, because proxies and gRPC itself produce the same codes. After one unknown
attempt the write stays unknown until an attempt has a result.

| `REFUSAL_REASON_` | Status code | Retry |
|---|---|---|
| `INVALID` | `INVALID_ARGUMENT`; `UNIMPLEMENTED` for an unknown method or a compressed request; `INTERNAL` for a unary request that is no valid message; HTTP status 415 for another content type | no |
| `OVERLOADED` | `RESOURCE_EXHAUSTED` | after a delay, or at once at another node if a stream's refusal has `is_node_saturated` |
| `FULL` | `RESOURCE_EXHAUSTED` | after space is freed |
| `UNAVAILABLE`, `SHUTTING_DOWN` | `UNAVAILABLE` | through another node |
| `CURSOR_EXPIRED` | `OUT_OF_RANGE` | without the cursor |
| `UNINITIALIZED` | `FAILED_PRECONDITION` | through another node |
| `UNAUTHENTICATED` | `UNAUTHENTICATED` | no: the token is missing or wrong, or the node requires TLS |
| `PERMISSION_DENIED` | `PERMISSION_DENIED` | no |

If `request_id` is empty the node makes one, so resending the request repeats the write. When the node itself reports such
a write as unknown, it returns the ID in the trailer `epochkv-request-id-bin`, or in `unknown.request_id`. A lost connection
loses that ID: send your own for any write that you may retry.

### Transactions, expiry and holds

```sh
grpcurl -plaintext -format text -d "request_id: \"$(epochkv request-id create)\"
  operations { add { key: \"seats\" delta: -1 min: 0 if_present: true } }
  operations { put { key: \"booking/7\" value: \"x\" condition { is_present: false } } }" \
  127.0.0.1:7000 epochkv.v1.KeyValue/Transact
```

| Call | Use |
|---|---|
| `Transact` | A transaction. Its operations are the single-key requests without their `request_id`. With only gets it reads several keys at one instant. |
| `PutExpiring`, `SetExpiry` | Write a deadline. `Get` returns it. |
| `Hold` | Creates, confirms, releases, extends or shows a hold. `create` requires `request_id`, which becomes the hold's ID. |
| `Resolve` | For a transaction, the response's `transaction` has its status and the results on that key. |

Each is also an operation of `Execute`. A node of release 0.3.0 refuses them as `INVALID`: a unary call with `UNIMPLEMENTED`, a streamed one with "operation is not set".
A transaction's response can have 8 MiB of values, so raise your client's receive limit from gRPC's 4 MiB if you read that much.

### Deadlines

The node ends every call, streams too, at its `grpc-timeout`, with `DEADLINE_EXCEEDED`. A deadline cannot recall a write or a transaction that
the node has submitted: its outcome is unknown, and it can still commit. Only a unary read, or a unary write that was not yet submitted, gets the trailer `epochkv-refusal`.

### Scans

A page holds the keys that satisfy `start`, `end` and `prefix`. It ends at `limit`, or with the entry that brings the keys and
values from one range to 1 MiB. It continues into the next range only while it holds less than 256 KiB and has taken less than 400 ms. So it has less
than 2.3 MiB of keys and values. Repeat the request with `start = next_start` until `next_start` is unset; a short or empty
page is not the end. Each entry is linearizable, and the scan is not a snapshot. A node skips up to 128 empty ranges in
one round trip. To read a long interval faster, cut it at the keys from `ListRangeStarts` and scan the parts concurrently.

## `reference/redis.md`

### Transactions

`EXEC` runs the commands since `MULTI` with no other command between them, in one round trip, on keys of any ranges. As in Redis, a failed condition does not undo the
other commands. `COMMIT` in place of `EXEC` applies all or none:

```console
> MSET leg/1 5 leg/2 1
OK
> MULTI
OK
> INCREX leg/1 BYINT -2 LBOUND 0
QUEUED
> INCREX leg/2 BYINT -2 LBOUND 0
QUEUED
> SET booking/7 confirmed NX
QUEUED
> ONCE booking-7 COMMIT
(error) ABORTED 1 no command was applied, because the one at this index gave: out-of-bounds
```

- `COMMIT` replies as `EXEC` does, or with `ABORTED` and the index of the first failed command, counted from 0. A write fails if it is invalid or changes nothing: an unmet
  condition, an exceeded bound, or a `DEL` or `EXPIRE` of one missing key. `DEL` with several keys accepts missing ones.
- `ONCE request-id EXEC` and `ONCE request-id COMMIT` take effect at most once, and a duplicate gets the original reply, also an abort. A transaction with a counter update
  needs that by default. Libraries send a plain `EXEC`, so `ONCE` before any queued command names the whole transaction too:

  ```python
  pipeline = client.pipeline()
  pipeline.execute_command("ONCE", request_id, "INCR", "visits")
  pipeline.expire("visits", 60)
  pipeline.execute()
  ```
- After `WATCH`, `EXEC` and `COMMIT` reply with null if a watched key was written or has expired. They also do so if the `WATCH` had no result, and rarely if the key is missing and
  its range has purged its tombstones. The watched versions are part of the request, so after a lost reply use `RESOLVE`: a retry that watches again gets `IDMISMATCH`.
- **A watch ends with its connection, as in Redis.** ioredis reconnects without an error, and then sends the transaction unguarded. Put the condition into the transaction,
  with `SET ... IFEQ` and `COMMIT`, or set `retryStrategy: () => null`.
- redis-py raises `WatchError` also if it loses the reply to `EXEC`, and its `transaction()` then runs the function again, as with Redis. Write a key that marks the transaction as done, and test it first.
- If the node refuses `MULTI` or a queued command, none of the transaction runs. `EXEC` then gives `EXECABORT`, or `UNKNOWN` if the cause is overload, because the transaction may be
  a library's resend. A refused `EXEC` also ends the transaction.
- Scripts, `SCAN`, `RESOLVE`, `SELECT`, `AUTH`, `HELLO` and `CLIENT` are refused inside `MULTI`. `MSETNX` with several keys beside other commands needs `COMMIT`.

A transaction that writes has at most 128 operations, 16 KiB of keys and 4 MiB. Each key of each command is one operation, and so is each watched key. One that only reads, such as `MGET`, has at most
1,024 operations and returns at most 8 MiB. **A larger one is refused, and never split.** redis-py's `pipeline()` is a transaction, so use `pipeline(transaction=False)` to load or delete many keys.

A key's version rises by 1 for a whole transaction. See transactions for the guarantees.

### Expiry

A key is present until the cluster has logged its deletion, shortly after the deadline. Until then `GET` returns the value and `TTL` is 0, on every node. A time that has
already passed deletes the key at once. Times above 2^52 ms are invalid. A retry under `ONCE` does not move the deadline.

A write to a hold gets `WRONGTYPE`. It also aborts `COMMIT`, `MSET` and a `DEL` of several keys, with the `EXEC` around them. `TTL` shows the time that the hold has left.

### Pipelining

**A connection's commands on a key take effect in the order sent, or never.** Commands on different keys run concurrently, and can take effect in any order.
Replies come in the order of the commands.

- A pipeline over distinct keys takes about one round trip. The commands that wait for one key become one batch of up to 4,096 commands and 4 MiB, which
  takes one round trip. Each write in it has its own request ID, and raises the key's version. A batch is no transaction: a pipeline can be split anywhere.
- A command is answered within `request_timeout_ms` (4 s) plus 0.1 s from when the node reads it, including its wait behind other commands. A connection at its limits reads later, and
  that time counts only once a command has failed, for up to 2 MiB of the unread ones. While a pipeline has a write outside `ONCE`, two thirds of the timeout apply (2.8 s in all), because go-redis before 9.22 resends after 3 s.
  If the node finds that a range has no majority, its commands fail after 62.5% of the timeout (2.5 s).
- When a command gets `UNAVAILABLE` or `UNKNOWN`, so do the commands on its key and the scans that the node has queued. A command that the node reads later runs, even if the
  client sent it before it read the error. So repeating a failed write can put it after later ones. Where that matters, wait for each reply, or use `IFEQ`.
- After `UNKNOWN`, the connection's next command on that key first makes sure that the attempt never executes later. A `ONCE` ID stays usable for a retry. A replica that has
  exhausted its memory or disk refuses this step, so the key fails on that connection until there is room or the attempt has expired. Another connection can use the key.
- A transaction waits for the earlier commands on all its keys. So **transactions that write a common key take one round trip each on one connection**, and those beyond the timeout are refused.
  ioredis and node-redis share one connection among all callers: at 115 ms per round trip, about 35 concurrent ones succeed, or 24 without `ONCE`. Send concurrent bookings on separate connections. Reads behind an `MGET` share its round trip.
- Consecutive scripts on the same keys share one commit, unless they are under `ONCE`. After `UNKNOWN`, a script is treated like a transaction.
- A transaction has no step that could cancel only one attempt. So after `UNKNOWN`, any command on one of its keys other than its retry cancels its `ONCE` ID, unless it has executed.
- `SCAN` waits for the commands on keys before it, and those after it wait for it. Consecutive scans run concurrently.

Batches need cluster version 5. During an upgrade from 0.3.0 each write of a key takes a round trip of its own, and those beyond the timeout are refused.
Then, and on a full range or one whose clocks disagree with the node's, another command on the key cancels the ID of an unknown write under `ONCE`.

### Scans

`MATCH` reads only the keys that start with the pattern's literal prefix, so `MATCH voyage/*` does not read the whole
store. `COUNT` defaults to 1,000 and is capped at 10,000. A page can be empty before the end, as in Redis, and a long pattern on long keys shortens it. A scan is not a
snapshot.

A cursor is valid on any connection to the node that issued it, until that node restarts. A node keeps 16 MiB of cursors
and evicts the ones that were already used first. An unknown cursor is an error, never a restart from the beginning.

### Differences from Redis

These are refused by name and have no effect:

- `FUNCTION`, `FCALL`, `RENAME`, `COPY`, `MSETEX`, `KEYS` and `FLUSHDB`.
- `IFNE`, `IFDEQ`, `IFDNE`, and `INCREX` with `BYFLOAT`, `SATURATE` or a deadline.
- Other data types, publish/subscribe, and databases other than 0. After `SELECT` of 1 to 15, every command on keys is refused until `SELECT 0`.

The empty key is invalid. `SET ... IFEQ v NX` is a syntax error in either order of the options, and `DELEX` and `GETEX` check their
options also when the key is missing.

### Authentication

With a `token_file`, send the token as the password: `AUTH token`, `HELLO 3 AUTH default token`, or `REDISCLI_AUTH` for
`redis-cli`. Role `read` may read and scan; `write` and `admin` may also write and `RESOLVE`. A
reload of the token file applies to open connections. With TLS, use `rediss://` or `redis-cli --tls --cacert FILE`.

A node without a `token_file` answers like Redis without a password: `AUTH password` is an error, and the user `default` has any password.

The user name `cluster-ID`, with the ID that `epochkv cluster status` prints, ties a client to one cluster:
`redis://cluster-8913250795206032:TOKEN@host:7001`. Clients send it on every new connection. A node of another cluster, or an emptied one,
answers `ERR` and executes no further command on that connection. Without tokens, any password will do. Other user names identify nothing.

### Limits

Names are fields of the node's `[limits]`.

| Limit | Value | At the limit |
|---|---|---|
| Key, value | 4,096 bytes, 1 MiB | `ERR` |
| Command | `max_message_bytes`, 1,024 arguments; 16 KiB before authentication | `ERR` as soon as the size is known; the rest is discarded |
| The commands since `MULTI`, and watched keys | Those of a transaction | `ERR` or `EXECABORT`; they count towards the client buffers |
| Connections | `max_connections` | `ERR max number of clients reached` |
| One connection's unanswered commands, apart from those behind a `SCAN`; all its waiting replies while a quarter or more of the client buffers is in use | `max_requests_per_connection` | The node stops reading until commands are answered or replies leave |
| One connection's unanswered reads | 32 MiB of expected replies: 256 KiB each on a new connection, later the size of recent values and at least 8 KiB | The same |
| One connection's commands and unread replies | 32 MiB | The same. If the client then reads nothing for 2 s, its further commands are refused; `MULTI`, `WATCH`, `EXEC`, `DISCARD`, `SELECT`, `QUIT` and the credentials of `AUTH` and `HELLO` still apply to the commands behind them. So a client that reads only after it has sent a whole pipeline, such as redis-py, should keep the replies below 16 MiB. |
| A range's backlog | | A refused command is submitted again as the connection's other commands succeed. It fails when no other is in flight. |
| The requests that a busy node queues | | Commands wait for admission. They are refused at their timeout, after 0.8 s without any admission, or at shutdown. |
| All connections together | 64 KiB each, plus the shared client buffers | Large commands and replies are refused; replies up to 8 KiB only if they exceed the connection's 64 KiB and the buffers are exhausted |

redis-py sends a whole pipeline again if it cannot send for 5 s. So behind a write outside `ONCE`, a connection at these limits still reads 2 MiB in each `request_timeout_ms`, which
unblocks a Linux sender, and refuses the commands for which it has no room.

**go-redis has one timeout for sending a whole pipeline and one for all its replies. After either it sends the pipeline again, and the writes outside `ONCE` apply again.** No server can prevent that
for a pipeline of any length. A pipeline within a connection's limits is answered in time. A longer one runs in parts, which can together take longer if they
succeed slowly, or fail after a slow start. For those use `ONCE`, or set `MaxRetries: -1`.

Load is never shed by closing a connection that is in use. A node closes one only after a framing error, at shutdown, at 33 million refused commands with unread replies, when the client
stalls while it holds shared memory (for 60 s, or for 3 s while another client lacks memory), or while it is silent or unauthenticated.

A stopping node sends its last replies, half-closes each connection, and exits once the clients have closed theirs. It waits 1 s for a client, or
until 60 s after the last errors of a pipeline, and at most `shutdown_timeout_ms` in all.

### Tests

`.ci/suites/redis` runs the clients against a local cluster, also with wide-area delays and a range without a majority. Its go-redis is Debian's version 5, with the retry count of version 9. It compares the replies to random command sequences,
byte for byte apart from the start of a duration, with those of a real Redis 8.8, also inside scripts. It runs 18 cases of common libraries. `cargo test -p epochkv --test integration frontends::` covers roles, limits and malformed
input.

## `reference/guarantees.md`

### Request IDs

An ID has 1 to 128 bytes, and its scope is the key. A hyphenated UUID is one ID in any letter case.

| Request ID | Remembered |
|---|---|
| A UUIDv7 | For 1 hour after its embedded time |
| `<UUIDv7>/<seconds>`, without leading zeros | For that many seconds |
| Anything else, such as a booking reference or a UUIDv4 | Until an operator removes it. It is then answered as expired. |

**An ID executes at most once, and never after it was answered as expired or cancelled; only `resolve` stops a write in flight.** The end of a lifetime
alone proves nothing: to know that an unknown write will not execute later, `resolve` its ID.

Every remembered ID takes memory on each replica of its range, so give IDs a lifetime unless the writes are few. An attempt that arrives after
the lifetime, by a majority of the nodes' clocks, is answered as expired. An ID whose time is over an hour ahead is refused,
and so is one whose lifetime ends after 2106. A node whose time no majority has confirmed leaves an ID that may be ahead only of a slow clock to another replica, or waits.

A duplicate gets the original result also when the cluster is at its data limit, or the ID's time is ahead. A refusal for overload
or for a missing majority concerns that attempt only, and says nothing about earlier ones.

### An ID's lifetime is no deadline

Until it is answered as expired or cancelled, an ID can still execute after its lifetime, once, and after a read that missed it.
The simulator's `regressions::id_lifetime` has each case.

| Case | Why no node can prevent it |
|---|---|
| Most clocks of the running nodes are behind, look so because their readings are delayed, or their correction has not settled | Every node sees what it would see with right clocks and an earlier write, or during a wrong forward jump. |
| A node's monotonic clock stops, and no peer's heartbeat has shown that | The pause looks like a wrong forward jump. |
| The lifetime ends while the write travels between replicas, as in a partition or a pause | A write that reached a majority in time can look the same to the nodes that close the epoch, and they must keep that one. |

### Wrong wall clocks

No clock makes an ID execute twice. A jump counts as *settled* once a majority of the clocks has run steadily for
`clock_settling_ms`, 10 minutes by default.

The IDs that nodes, the libraries and the command line generate have a time that the cluster tells them, so they work whatever the clocks
did. One that is expired because the clocks have just jumped, or differ between copysets, is refused instead if it has the answering node's time. A library's write right after a correction of slow clocks can be answered as expired. While most clocks of a copyset are over 60 s behind, writes with IDs from its nodes can be refused, which is a known issue.
A starting node uses its own clock until it has the cluster's time. If that clock is over 60 s behind, a write without an ID can end as unknown with an ID that `resolve` answers as expired, which is a known issue too. Read the key to find the outcome.

The table is for IDs that a program makes from its own clock.

| Clocks | While they are wrong | After the correction |
|---|---|---|
| A minority of the nodes | No answer is wrong. While stopped nodes make a clock that is up to 15 s behind necessary for a majority, an ID that has expired by half of the running clocks waits until it has by all of them. A node that is behind leaves an ID that has expired by the others' clocks to another replica. While stopped nodes leave neither of two times over 15 s apart with a majority, a node keeps its earlier time. One that starts then executes no ID that expires between the two times, so such writes wait for another replica, a stopped node or the correction. Generated IDs take the later time, and wait only if the two are an hour or more apart. | Writes work at once. |
| A majority is behind | IDs are remembered for longer. Over an hour behind, IDs from right clocks can be refused. | Writes work at once. Lifetimes follow the slow time until the correction has settled. |
| A majority is ahead | IDs from right clocks work until the jump has settled or the nodes restart, and are then answered as expired. | Writes work at once, and other IDs keep their results, unless the jump had settled. |
| The program's clock is behind by more than the ID's lifetime | Its writes are answered as expired. | Its writes work at once. |

One effect lasts. If clocks stay ahead until they have settled, or for over 55 s after `cluster init`, ranges delete the records
that expire at the wrong times. When those times really come, IDs that expire in them are answered as expired, for about as long
as the clocks were wrong, and at most for the size of their error.

Generated IDs skip those times, so their records stay in memory until the times have passed. After clocks that were 5 minutes ahead are
stepped back, that takes up to six times the usual memory for records. Slewing the clocks, as chrony does without `makestep`, avoids it.

IDs that were generated under fast clocks that did not settle keep their records after the correction. If a range is full, it deletes the
records of those times once the clocks have settled, for up to seven lifetimes and the most frequent first, with the same lasting effect.
The backward step may be the error, so a record with a lifetime of over a minute stays until that lifetime has elapsed since the step or a later restart.

Under cluster version 1, fast clocks could move a range ahead, so that it answers new IDs as expired until that time comes. To repair a lead of over
an hour, correct the clocks, upgrade, and set `fast_clocks_from_s` on every node to the earliest Unix time that the fast clocks
showed. The repair follows once the clocks have run steadily for 30 s. If in doubt choose an earlier time: version 1 did not record which IDs it deleted,
and those from before the setting can execute again. But IDs that expire from the setting on stay expired, and a range is repaired only once. A setting that
is at most 75 s ahead of the clocks is ignored.

After a downtime or a long idle time that ended in a restart, new records are deleted only once the clocks have settled. A full node
waits for at most a minute.

### Faults that no node can see

In each row below, the running nodes have the same files, memory and messages in both executions. They must serve in the harmless one, so they also
do in the faulty one. The examples have the replicas A, B and C. The scripts are in `tests/known_issues/tools`.

| Fault | Faulty execution | Harmless execution | What to do | Test of the limit |
|---|---|---|---|---|
| A machine is reverted or resumed with its memory, and so with its marker | B is saved. A and B acknowledge a write. A fails and B is reverted. B and C serve without the write, or B votes twice. | Nothing is written, and B is only frozen for that time. A fails. | Reboot a reverted machine before its node starts. | `machine_reverted_with_marker.py`; `process_resumed_beside_a_peer_without_a_later_position_loses_no_write` |
| A whole machine is cloned, and both copies run in turn | B's clone is confirmed, and acknowledges a write with A. Both fail. The unrebooted original and C serve without the write. | For the clone and A: B has only rebooted. For the original and C: no clone ever ran. | Empty the original first. `confirm-disks` demands that statement for a copied directory, which the node can see. | `cloned_machine_original_restarts.py` |
| Every holder of a write, or of a switch's decision, loses it and reboots | A and B acknowledge a write. Both are restored with their state directories, or their disks lose a completed sync. All three serve without the write. | Nothing is written, and all machines lose power. | Keep the state directory out of the data's snapshots. Empty a directory instead of restoring it. | `two_undetected_rollbacks.py` |
| With `reads = "lease"`, the monotonic clocks of a leader and of its second host stop together, or a member's runs over 25% faster than both | The others elect a leader and write. The old one reads from a lease that both of its clocks show as valid. | Less time has passed, and the others' messages are delayed. | Keep the default, `"quorum"`, which assumes nothing about clocks. | `leader_answers_no_stale_lease_read_if_the_clock_rates_differ_by_over_a_quarter` |
| With `reads = "bounded-clock"`, a clock leaves its bound undetected, or another assumption fails | A replica reads an old value, because its clock says that no later write can have executed. | The clock is right, and the frames are faster or slower. | Keep the default, `"quorum"`. | `clock_beyond_its_bound_is_detected_and_then_causes_no_stale_read` |
| Every node loses its volume, its marker and its state directory | `cluster init` runs again, and an empty cluster serves. | It is the first installation. | Set `cluster_id`, with which `init` is refused. | `init_after_loss_of_all_files.py` |

Any further evidence ends the first three cases: a reachable peer that has seen a later log position of the node, or an epoch that names a boot which its log lacks.
A resumed process then exits, and a restored replica is rebuilt. The third is also refused if the configuration log has recorded a later epoch of the key range, or, from cluster version 5,
has planned a move whose target holds one. For a move of the log itself, one of its members must still have executed that plan.

### Tests on real processes

    cargo test -p epochkv --test integration faults::    # part of cargo test --workspace
    .ci/suites/faults [NAME]               # the others

Clients in five regions book capacity, change records and read, and each node has a reader that never fails over. Every call is
recorded. A test ends with these checks, and waits for conditions rather than asserting durations:

| Check | Promises |
|---|---|
| The history, with final reads of every key from every region, is linearizable | 1, 2, 4 |
| Each counter equals its initial value less its bookings | 1, 3 |
| Up to 1,000 bookings are sent again, and get their original results | 3 |
| No call fails within the clients' 60 s of retries, unless the test removes a majority | Availability |
| `cluster verify` passes, unless replicas are gone permanently | 5 |

Most tests run once per protocol, with the default quorum reads. Lease reads run in `leaders` and in the audit. The modules are in `crates/epochkv/tests/fault_suite`.

| Module | Scenarios |
|---|---|
| `tests/faults` | 120 forced switches on ten ranges; SIGKILL of all nodes; two of five regions killed; packet loss with a partition; stale and foreign markers, a start without volumes, and a node reverted with its marker; containers on one kernel; two rolled-back holders of a write, or one beside emptied holders; rolling reboots; the stalls that `confirm-disks` ends |
| `consecutive_switches` | 100 switches of one range |
| `switches` | The large switch below; a retry after other writes, switches, a split and a rebuild |
| `leaders` | A lease leader is paused, isolated or killed, another region writes, and the old leader is read at once; the same with quorum reads; the leader follows the writers, returns after a restart and does not oscillate |
| `partitions` | One link cut in each direction and in both; random kills, wipes, pauses, isolations and handovers during switches |
| `quorums` | Each pair of replicas lost; two lost together with the configuration log's majority; three lost, or two cut off, while 512 MiB are sent and memory and disk stay bounded |
| `directories` | A crash of all nodes right after an acknowledgement, with the markers removed; empty, rolled-back and damaged directories; such a node and two stale ones answer nothing |
| `damaged_files` | A flipped bit in, a truncation, the removal or an older copy of one snapshot on each of four nodes; a node with a damaged snapshot or log and two stale ones answer nothing, and keep the file; damage while a node runs |
| `disks` | A stalled sync, a failed sync, a failed write and low free space, on the leader and on a follower |
| `transfers` | Switches, log truncation, a split and restarts of the donors during a state transfer |
| `range_count` | A wiped node with 20,000 ranges, and a split into 50,000 with a restart of all nodes |
| `membership` | A removed node returns with old data; automatic replacement; `declare-lost`, `confirm-disks` and fencing |

`cargo test -p epochkv --test integration request_ids::` moves the nodes' wall clocks. No process test can cut the power or stop a monotonic clock:
SIGKILL keeps the page cache, and SIGSTOP keeps the clock running. Only the simulator covers those.

Property tests and seeded tests give arbitrary, truncated or damaged bytes to the decoders: peer frames and log records (`node`), state chunks,
request IDs and restored records (`kv`), segments and snapshots (`storage`), and the Redis and peer framing (`resp`, `transport`).

### The large switch

For each ordered pair of protocols, one range is sealed with 60,000 increments in flight, 40,000 of them in the sealer's log and
45,000 on 100 keys. Cut links leave 10,000 or more of them on one replica only, and 10,000 or more on two. That replica is killed
during the seal, and in a variant the sealer too.

The test reads the request records and counters of each replica. Every command must be on all survivors or on none, also after the
dead ones return. Every acknowledged one must be there with its result, and a retry of each must take effect once in total. At least
1,000 must be carried and 1,000 lost.

Component benchmarks has the time that this recovery takes.
