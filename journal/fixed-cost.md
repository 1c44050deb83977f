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
So the warm unit costs of the roofline are not reached, and a longer interval gains little: most of the cost is per replicated write and cache miss.
That was a wrong guess. The plan had been to remove a cost per cycle.

Acknowledgements per link instead of per range would save about 8% by the profile. They change a safety rule, and were not built.

## The night

Most frames and syncs of Multi-Paxos are not on the path of any answer, so they now [wait for others](../docs/protocol.md#syncs).

| Build | Cores | Home region's write p99 in ms; the floor is 178 | Its read p99 |
|---|---|---|---|
| `d8188ae` | 2.6 | 187 | 4 |
| With the log thread | 3.0 | 189 | 4 |
| With slack | 2.5 | 188 | 3 |

The expected gain was several-fold. The workload's 5% of remote requests keep every link busy, since a remote read needs an echo from each
member and a remote write needs every vote. The leaders also wake for each batch of lease reads: each of the two has 21% of all samples, and a follower 6%.
