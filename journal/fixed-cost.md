# The fixed cost of a cycle

## Problem

At `d8188ae`, 45 nodes took 10 cores for 54,000 operations/s at night and 15 for 550,000 in the opening. The targets are 3 and 8. Moving the
sync to [its own thread](pipelined-sync.md) first made both worse: it adds two wake-ups per cycle, and the pacer no longer saw the sync's cost.

## Method

Ten nodes and the generator ran on one otherwise idle 8-core machine, at the load per node of the full benchmark. Multiply by 4.5 for 45 nodes.

    export DEV_ARGUMENTS="--nodes 10"
    scripts/benchmark delmora-day --rate-scale 0.222 --max-keys 1300000 --phases opening --time-scale 0.14 --pin leaderless-timestamp
    scripts/benchmark delmora-day --rate-scale 0.222 --max-keys 1300000 --phases night-warmup,night --time-scale 0.55

Runs of one build differ by 5 to 10%. `d8188ae` was built with fat link-time optimization, and the others with thin or none, which costs them up to 6%.

## The opening

| Build | Cores, per run | Write p99 in ms |
|---|---|---|
| `d8188ae` | 3.8, 4.2, 4.2, 4.1 | 225 to 231, and 269 on a disturbed host |
| With the log thread | 4.4 to 4.7 | |
| A compact timestamp queue, one poll per cycle, and freed memory kept for 10 s | 4.2, 4.0 | 228, 229 |
| The same with `flush_interval_us = 5000` | 4.1 | 281, on a disturbed host |
| Freed memory never returned; returned only in pieces of 2 MiB | 4.4; 4.5 | |

The three changes of the third row were not measured apart, except that zeroing pages fell from 5 to 9% of the samples to about 2%.

`perf record` over all nodes gives the core thread 47% in user mode and 17% in the kernel, the frontends 18% and the log thread 11%.
The profile is flat, and its samples are on loads. Each cycle finds the ranges' state out of the cache, because the core has run other processes in between.
So the warm unit costs of the roofline are not reached, and most of the cost is per replicated write and cache miss.

Acknowledgements per link instead of per range would save about 8% by the profile. They change a safety rule, and were not built.

## 45 nodes: a regression that ten nodes hid

Ten nodes showed no rise, but 45 nodes on a 32-core machine did. They share one disk, and `d8188ae` charged a cycle for its sync, so its
cycles stretched to about 5.5 ms. With the log thread they stay near 3 ms. Each group of rows ran on one machine, with
`scripts/benchmark delmora-day --phases opening --pin leaderless-timestamp`, for 12 to 24 s on 1 to 3 million keys per keyset.

| Build | Cores, per run | Write p50 | Write p99 of the median second |
|---|---|---|---|
| `d8188ae`, alternating with the next row | 15.2, 15.4, 14.5 | 214, 204, 197 | 260, 244, 233 |
| `f6e281e` | 18.5, 18.6, 17.9 | 205, 198, 195 | 245, 237, 243 |
| `5468427`, thin link-time optimization from here on | 18.4 | 205 | 243 |
| The same without executor and transport threads, as in the next three rows | 18.7 | 201 | 239 |
| `flush_interval_us = 4500` | 16.2, 15.8 | 203, 200 | 244, 250 |
| The same without datagrams | 16.0 | 210 | 248 |
| `flush_interval_us = 6000`; the second run on a later build and another machine | 15.4, 15.6 | 207, 206 | 250, 244 |
| `d8188ae`, alternating with the next row | 15.3, 15.1, 15.1 | 197, 197, 199 | 234, 233, 239 |
| The sync before the cycle (`3d5ad49`) | 19.2, 19.2, 19.2 | 196, 196, 196 | 237, 236, 235 |

So the interval does matter at this size: the figures fit 12.3 cores plus 18.6 divided by the interval in ms. No interval reaches 8 cores.
Neither the threads nor the datagrams explain the rise.

A vote now leaves one cycle after its proposal arrived, so a write waits about 2.5 intervals in all. `3d5ad49` started the sync at the end of the pause,
waited for it, and sent the votes in the same cycle. That should have allowed cycles of 6 ms at the latency of 3 ms. The cycles stretched only to
about 4 ms, judging by the log thread's wake-ups, and the second pass over the ranges cost more than that saved. `9047e1b` removed it.

The default interval stays at 3 ms, because the write p99 comes first. The price is about a quarter more CPU time than `d8188ae` where many nodes share a disk.
The [later, longer runs](details/performance.md) also had a higher write p99 than `d8188ae`, with more lag of the generator, which shares the machine. So that choice needs another measurement.
Payloads as slices of their frame were written but not measured.

## The night

Most frames and syncs of Multi-Paxos are not on the path of any answer, so they now [wait for others](../docs/internals/protocol.md#syncs).

| Build | Cores | Home region's write p99 in ms; the floor is 178 | Its read p99 |
|---|---|---|---|
| `d8188ae` | 2.6 | 187 | 4 |
| With the log thread | 3.0 | 189 | 4 |
| With slack | 2.5 | 188 | 3 |

The expected gain was several-fold. The workload's 5% of remote requests keep every link busy, since a remote read needs an echo from each
member and a remote write needs every vote. The leaders also wake for each batch of lease reads: each of the two has 21% of all samples, and a follower 6%.
