# Bounded links

## The problem

1,020 nodes stopped answering when a region restarted or the load rose, and stayed down. 300 TLS nodes on 8 cores did the same at 3,000
operations/s. A client's hedge went to any node of its region. That node had no replica, so it dialed up to five nodes, and the handshakes
caused more hedges. Every node also dialed the configuration log's members.

The benchmark hid it: a progress line counted only the requests that had finished within a second, so a dead cluster printed "0 operations,
0 failed". A line now waits for the timeouts of its second.

## The client

Attempts go only to the key's replicas. The neighbor used to choose the nearest remote replica for the client, so the client now measures
distance itself, as the time that a stream takes to open. Other nodes remain the last resort for a client that reaches no remote replica.

A burst of 60,000 requests once made 126,854 attempts. Detours were free, and a connection counted as having capacity until the next flush, so
a whole queue could move twice. Hedges past a silent node were free too, and in an overloaded cluster every node is silent.

| Option | Judgement |
|---|---|
| Count only the attempts that leave the client | It changes the measure and not the load. |
| Pay for every hedge | A region that pauses at peak leaves 110,000 requests waiting, and the budget has 10,000. |
| Pay for every hedge, detour and retry of an unknown answer, and refund a hedge that replaces a suspected node | Chosen. A failover is limited only by the hedges in flight. |

The plan also had a node without a replica return the route. It was left out: the client polls the routes every second, and until then the node
relays the request without a new link.

## The overlay

| Option | Judgement |
|---|---|
| Tunnel link frames through relays | No new outcome rules, but every pair keeps link state and heartbeats. By estimate that is 360,000 frames/s for 300 nodes. |
| Each relay holds the request as its own | Chosen. The existing count of open attempts makes an unknown outcome on any hop unknown at the origin. |
| Slots that the configuration log assigns | Not needed. The rank by ID changes only when an operator changes the node list, and a disagreement costs hops. |

A relay must not retry or time out an attempt as an origin does. It would drop the late answer, and a command that takes longer than 1.3 s would
never finish. A failed neighbor gets no traffic, so it is monitored until it returns. Plans, fetches and version queries travel in envelopes that
may be lost, since their sources repeat them. No test relays a version query, because that needs a version above 3.

The watcher was the next node by ID on another host. With 20 nodes per host all 20 would choose the same one, which links to all their peers. It
is now the next one in the column.

## The check that could not fail

The simulator checked each first frame against the sender's reasons, and 1,200 seeds passed. So did the mutant that dials every replica
directly: all initial nodes of a simulation are seeds, and a seed was always a reason. Now a seed counts only while the sender has no neighbor.
That version failed seeds whose frame waited for a sync while its reason ended, hence the exemption of one second. The mutant fails both
scripts with 80 nodes. Even the weak check found a real fault: a fetch for a leader that was missing from the node list waited for its address,
and then dialed it.

## Results

[Separate machines](details/separate-machines.md#1000-nodes) has the tables. The client's change, the overlay and the limit on handshakes were
measured only together.

| Run | Before | After |
|---|---|---|
| 300 nodes on 8 cores, a region restarts | No answers | No failed request of 224,900 |
| 1,000 nodes, a region restarts | No answers at 110,000 operations/s | No failed request at 550,000 |
| 1,000 nodes, most peers of a node | Not counted; over 20,000 sockets per machine | 52 |

A first run in steps of 110,000, 275,000, 550,000 and 110,000 operations/s had three workers per generator. One generator, whose machine was also
finishing the check of the load, failed 429,000 requests; the others failed 3, with write p99s of up to 2.8 s at the peak. The slow generator was normal 15 to 20 s
after the peak. With two workers, and so a third fewer connections, no request failed at the peak in two runs.

## What still fails

- Redis clients on 300 nodes that share 8 cores. At 1,000 operations/s the machine has no idle time, and after a region's restart it did not
  recover in 45 s. The cause was not found. The links are bounded, but each one in use costs ten heartbeats per second and an echo per forwarded
  request, and a node retries a forward after 150 ms without that echo, with no budget. Those are the first suspects. The generator shared the cores.
- A wide split links its source to every node, 999 peers for 100 s. A bound needs the planner to split and move along a tree.
- A restart of all nodes at peak fails requests for 23 s. The median node then briefly has 281 MiB, perhaps from repeated pages of the directory.
