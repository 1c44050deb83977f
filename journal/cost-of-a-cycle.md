# The cost of a cycle

## Problem

The targets are 8 cores in the opening and 3.5 at night, and about half of the CPU time is per cycle. Between near nodes a get took 1.6 times as long as etcd's.

## Method

The five-node runs are those of [the entry on bytes](bytes-between-regions.md), without link-time optimization. The machine had a load average of 15 to 480, and has no instruction counter.
So the variants ran **at the same time** instead of in turns. Six equal variants then had 0.575 to 0.603 cores, so a difference below 5% is not resolved.

## Each candidate by itself

| Candidate | Cores with it | Without it | Kept |
|---|---|---|---|
| Profile-guided optimization: opening | 1.08, 1.07, 1.07 | 1.32, 1.21, 1.24 | `scripts/build-with-profile` |
| The same at night | 0.53, 0.54, 0.54 | 0.61, 0.62, 0.62 | |
| `RWF_DSYNC` instead of `fdatasync` | 1.38, 1.26, 1.18, 1.20 | 1.36, 1.24, 1.21, 1.16 | No |
| No second sync. It is unsafe, and bounds every design that overlaps the two. | 1.33, 1.20, 1.11, 1.06 | The same | No |
| Night: slack for the echoes that no majority waits for | 0.62 | 0.61 | No |
| That, and slack for each follower's sync by the write's origin | 0.62 | 0.61 | No |
| Night: every cycle is charged a whole interval | 0.59 | 0.61 | No |
| All three | 0.53 | 0.61 | No |
| The generator's batches every 2 ms: its own cores | 0.61, 0.57, 0.55 | 0.94, 0.89, 0.83 | `--batch-interval-us` |

The profile was trained on the measured workload and on `opening-multi-leg`, so other workloads may gain less, and so may a build with link-time optimization.
`cargo build` does not use it. Continuous mode (`%c`) gave truncated profiles, so the script ends the nodes with SIGTERM.

**Slack alone gains nothing**, against an estimate of 25 to 40%. The likely cause is that a follower with fewer syncs runs more of the cheap cycles, which the pacer allows.
With the whole interval charged, it saves 14% of the CPU time and 9% of the bytes, in one run. But it uses up the margin that hides a slow disk, and a forwarded lease read would wait for whole intervals.
The commit "Prototype echoes and syncs by deadline" has it.

Two designs that overlap the syncs were rejected on paper. A position that is written beside its frame can survive a torn frame, which then looks like damage.
A copy of the frame in the position's slot would avoid that. It still takes two writes and two flushes, so it would shorten a put and save no CPU time.

One pending table was not built. Both tables and the copies of their entries have about 3% of the samples, against the estimate of 10 to 15%.

## 45 nodes

Three alternating runs with `reads = "quorum"`, without the profile. The generator lagged by 14 to 347 ms in the openings, so their latencies show only the machine's load.

| | `95d4efa8` | Now | Target |
|---|---|---|---|
| Opening: cores | 9.6, 10.4, 10.6 | 10.2, 10.7, 11.3 | 8: **missed** |
| Opening: write p99 in ms | 292, 303, 363 | 262, 282, 642 | 230: not measurable |
| Night: cores | 5.5, 5.6, 5.0 | 5.9, 5.5, 5.8 | 3.5: **missed** |

Five nodes at four times the peak's load per node took 3.5 cores at a write p99 of 244 ms, in one run of 6 s. So 45 of them still do not fit on one machine.

## The remaining profile

Samples of five nodes in 6 s of the opening. They took 8 and 9% more cores than `95d4efa8` in two pairs. The roofline is a quarter to a half of that.

| Part | `95d4efa8` | Now |
|---|---|---|
| All | 18,018 | 19,172 |
| Kernel; the log's writes and syncs are 10% of all, and `sendmsg` 4% | 5,476 | 5,368 |
| The store's pages; its other code | 1,199; 350 | 1,177; 476 |
| `memmove`, with no caller above 0.6% | 1,102 | 1,176 |
| Allocator | 655 | 648 |
| `node::range` and `node::node` | 982 | 1,218 |
| `node::format` and hash tables, now with the compact messages | 489 | 1,003 |

Almost half of the rise buys a third of the bytes. No function has more than 0.4% of the rest.

## No pause for a sequential reader

A cycle was charged 16 times its duration, so each read between near nodes waited for a pause of up to 1 ms.
Median of a Redis `GET` on five nodes without delay, at two nodes in three alternating runs: 1.62 to 1.77 ms before, and 0.13 to 0.17 after.

| Rule for a cycle without a sync and with at most one request | More CPU time at 6,100 mixed operations/s |
|---|---|
| It restores the whole credit | 3 to 6%, and a worse p99 in five of five pairs |
| It is not charged | 4 to 13% |
| **It is not charged, unless a sync has started in the last four intervals** | 1 to 3% |

Beside etcd, with the first rule and one unary Python client, whose own time is included. A figure is the median over the five nodes, in ms.

| | etcd | `95d4efa8` | Now | Target |
|---|---|---|---|---|
| Get | 1.19, 1.35, 1.41 | 1.59, 1.54, 1.57 | 0.89, 0.84, 0.89 | Half of etcd's: **missed** with this client |
| Put | 1.95, 2.30, 2.34 | 2.59, 2.08, 2.49 | 2.46, 2.43, 2.42 | At most etcd's: **missed** |

That mixed load takes 2.5 cores on five near nodes, with or without the rule: their interval is 1 ms. It was not profiled.
