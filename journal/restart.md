# A restart on all cores

## Problem

A node with Delmora's share of the data, 6.7 million records, should vote again 10 s after a restart at peak. It took 21 s. Timers in
the start showed one busy thread: 0.9 s for a first pass over the log, 3.4 s for the snapshots, and 4.1 to 4.9 s for the replay.

## Design

Ranges are independent between their closings, so the work is divided by range.

| Step | Parallel part |
|---|---|
| First pass | Windows of 8 MiB are read in order, and their batches are decoded in parallel. |
| Snapshots | The files are loaded in parallel, and installed in the order of their IDs. |
| Replay | Consensus records are collected by range, and applied at the end of each window, with their keys prefetched. Any other record first applies those of the replicas that it concerns. |

No result depends on the count of threads. The file system gives that count, and the simulator's gives one, because its crash points
count file operations. The threads end with the start, so a small node keeps its thread count.

## Measurements

All runs are on one 8-core machine. The first table times `epochkv node` until its `started` line, on a 2.1 GB data directory
from the run below with ten nodes.

| Build | Cores | Seconds | Peak memory |
|---|---|---|---|
| Before | 8 | 9.3, 7.1 | 1.70 GiB |
| After | 8 | 5.0, 3.0, 3.1 | 1.79 GiB |
| After | 2 | 5.6 | 1.76 GiB |
| After | 1 | 6.8 | 1.74 GiB |

The first run of each build was its slowest. Collecting by range and prefetching gain almost nothing by themselves, as the
last row shows. I had expected a third. The gain is that of the threads.

The second table has five nodes at the opening's load per node. One is killed for 3 s, and the time runs from its start to the last switch that names it,
to the nearest second. `docs/component-benchmarks.md` has the command.

| Build | Seconds until it votes in all ranges |
|---|---|
| Before | 21 |
| With the parallel start only | 8 |
| With admission and the faster switches too | 8 |

Each row is one run. The start itself took 14 s before and 2 to 3 s after. Under load the earlier build so needed twice its time in the first table,
probably because it read files that were written past the page cache, one at a time.

## Left alone

- A smaller `max_log_bytes` would shorten the replay, but each checkpoint rewrites all 1.3 GB, so half the log doubles that traffic
  for every node all the time. The target is met without it.
- One thread reads the log twice and checks its checksums, which is probably why 8 cores give only 2.3 times the speed. The first
  pass could overlap the snapshots.
