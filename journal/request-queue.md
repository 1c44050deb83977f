# The request queue under overload

## Problem

At three times its capacity a cluster should keep 90% of its goodput, refuse reads before writes, and serve a modest client beside a greedy one.
[The windows](overload.md) kept the cluster alive, but its goodput swung by a factor of three between seconds, and it refused writes as often as reads.
One FIFO queue served all connections, except those with at most 64 KiB in flight, which is about 60 requests.

## Causes

A trace of each tick showed nodes with an empty queue and a half-empty window in the middle of the overload. The Rust client lowered its window to the count of its unanswered requests
when it read a refusal. A node answers up to 2,000 requests in one batch, and the client refills only after the whole batch, so that count was the trough.
The client now uses the count after its latest flush.

## Design

| Rule | Reason |
|---|---|
| One queue per connection, served in turns of equal length | A greedy client's backlog of up to 65,536 requests delays nobody else. It replaces the queue of light clients and its two limits. |
| A connection is refused by the lower of the total length, and its own length times the count of connections | It is admitted while it has less than an equal share. |
| Under overload, reads are refused from 0.1 s of admissions, and writes from 0.2 s | A refused read has no effect, and a refused write wastes the reads that prepared it. A connection's requests stay in order. |
| The Rust client refuses reads from a queue of a quarter of its requests in flight | Most of the excess never reaches a node. A limit on the wait would react 125 ms late, and writes would then be dropped too. |
| One read per seven writes is admitted in both places | An import would otherwise starve the reads of its own client. |

Admission by shares with one FIFO queue was rejected by reasoning: a modest client would still wait behind the first two seconds of a burst.

**Goodput has to be counted by cost.** A write costs about four reads. Three times the capacity of Delmora's mix has more writes than the nodes can serve, so once reads yield,
the count of results per second falls to less than half, although the nodes do the same work. The comparison is therefore with the capacity for writes alone.

## Measurements

Ten nodes on two CPUs and the generator on eight others, with 60 ranges and the streams of `workloads/overload.toml`. Other work kept the machine's load average between 80 and 200.
The capacity is the highest step that had no failed request: 170,000 operations/s of the mix, or 61,600 writes/s without reads. The builds alternated, and each row is one run.
The figures are thousands of results per second, from the third second of the overload. Every history was linearizable.

| Offered | Build | Mean | Lowest and highest second | Writes, over the whole phase |
|---|---|---|---|---|
| 510 of the mix | Before | 159; 155 | 89 to 253; 112 to 218 | 48; 44 |
| 510 of the mix | After | 76; 74 | 67 to 87; 66 to 78 | 61; 60 |
| 252 writes | Before | 64 | 40 to 112 | |
| 252 writes | After | 60 | 43 to 77 | |
| 185 writes | Before | 55 | 11 to 79 | |
| 185 writes | After | 59 | 47 to 69 | |

The goodput of writes alone is 95 to 97% of the capacity, against 90 to 103% before. So the client's window made it steadier, and not measurably higher; the 77% of the first report did not
recur in these runs. In the mix, writes now get 98% of their own capacity, beside 5 to 8% of the reads. The changes were not measured separately.

A client with 8,000 operations/s ran beside one with 450,000, on five nodes with two CPUs. It lost 8,520 of 192,474 requests before, and none after, with a write p99 of 677 ms. That is one run each.

A review found a fault of the first version: a read whose hedge was shed lost its timer, and with it its timeout. `read_whose_hedge_is_shed_keeps_its_timeout` failed before the fix.

## What remains

- Just above the capacity, the start of the window still costs a quarter of the goodput for several seconds, in both builds: 73,000 offered writes/s gave 54,000 before and 47,000 after.
- A client with many connections gets a share for each.
- The simulator's queue has one client and sheds no read, so only unit tests cover these rules.
- A first run at 600,000 operations/s was discarded, because its generator lagged by 600 ms.
