# One wake-up per cycle

## Problem

The 45-node opening took 19 cores at a write p99 of about 240 ms, and the night 10 cores at a home read p99 of 7 ms. A node woke three
threads per request: the frontend, the core and the log thread. A vote left one cycle after its proposal, so the cycle had to be 3 ms.
With votes per stream, a vote can leave in the cycle that received its proposal.

## Method

45 nodes and the generator ran on otherwise idle virtual machines with 32 cores and one disk, with thin link-time optimization:

    scripts/benchmark WORKLOAD --max-keys 1500000 --pin leaderless-timestamp --workers-per-region 2

`WORKLOAD` repeats the opening of `delmora-day.toml` in phases of 5 or 6 s. A temporary patch changed one rule of the running nodes before each
phase, so the figures of one row are from one cluster. Each figure is one such phase. The night used no pin and one worker.

The machines differed, and phases of one variant differ by up to 2 cores, because snapshots and other tenants come and go.
**So a difference below 10% of the CPU time is not resolved.** The write p99 follows the shared disk: it was 231 to 238 ms with little lag and a median sync of
about 1 ms, and 238 to 292 ms with one of 2 to 5 ms, while the host also withheld 1 to 5 cores.

## Each change by itself

| Change | With it | Without it | Kept |
|---|---|---|---|
| All of the first version, at 5 and 6 ms, against the old loop at 3 ms; both with votes per stream | 15.2 and 13.9 cores | 19.6 | Yes |
| The core on the main thread; two clusters | 15.2; 15.8 to 17.6 cores | 16.7; 17.7 | Yes |
| The same at night | 7.4 cores, read p99 5.3 ms | 8.3, 9.1 ms | |
| Frames wait for the sync | Write p50 197.5 and 199.3, p99 233 and 236 ms | 200.7, 237 | Yes |
| The same on five nodes at 825,000 operations/s | p50 205 and 207, p99 244 and 248 ms | 223, 262 | |
| The same with a median sync of 1.6 to 3 ms | p99 243 and 258 ms | 241 | So only for a fast disk |
| Polling the scheduled ranges after the sync, at night | Home write p99 192 ms, 6.3 cores | 198 ms, 6.5 | Yes |
| Reading the input again before the frames leave; syncs of 2.3 to 3 ms | p99 241 and 244 ms | 245 and 249 | Yes |
| Reading the clients only then | p99 249 and 256 ms, with slower syncs; no fewer cores | 241 and 244 | No |
| Two frames per cycle, before and after the sync | p99 232 ms, 14.0 cores; at 8 ms 239 ms | 233 and 236 ms, 12.5 and 14.5; at 8 ms 236 | No |
| A second frame only after a late sync | 16.7 cores | 15.2 | No |
| The sync on the core's thread; two clusters | 16.5; 14.3 cores | 17.1; 14.9 to 15.4 | No |
| Each node bound to one processor; to 4 or 8 | 13.5 to 14.0; 14.5 to 14.9 cores | 14.5 to 15.4 | No |
| The prefaulter, on five nodes at 825,000 operations/s | 8.8 and 9.7 cores, p99 244 and 248 ms | 9.7 to 10.0, 244 to 252 | Removed, and [later restored](several-cores.md#after-votes-per-stream) |
| The transport thread, there | The same | 9.3 cores, p99 252 ms | Yes |
| Further frontend threads, there | The same | 9.8 and 10.0 cores, p99 251 and 253 ms | Yes |

The prefaulter also kept 60 MiB resident, which took a node that serves only reads above its memory bound. The last two rows decide nothing:
batched gRPC starts no frontend thread at that rate, and the core thread was not saturated. Unary and Redis clients, for which those threads exist, were not measured.
The pacer's longer interval after long cycles went with the fixed grid, and was not measured apart.

## The interval

One cluster, in three adjacent phases on a quiet host, with 3 million keys per keyset:

| `flush_interval_us` | Cores | Write p50, p99 in ms |
|---|---|---|
| 4,000 | 16.4 | 192.5, 229.1 |
| **6,000** | 13.0 | 193.9, 230.8 |
| 7,500 | 12.4 | 197.6, 233.0 |

6,000 is the longest that met 232 ms. At night, 6,000, 7,500 and 9,000 took 7.9, 7.1 and 6.4 cores, at a home write p99 of 193, 195 and 198 ms.
Passes for lease reads every 500, 750, 1,000 and 1,500 µs gave a home read p99 of 4.1, 4.5 to 4.8, 5.3 and 6.7 ms. 750 is an eighth of the interval.

## The log thread stays

A C program wrote 16 KiB with `O_DIRECT` every 3 ms on a busy machine. These are the process's CPU times in µs, of which the sleep is 38:

| `pwrite` and `fdatasync` | The same on a second thread | `RWF_DSYNC` | Linux AIO with `RWF_DSYNC` | The marker's write alone, on ext4 |
|---|---|---|---|---|
| 352 | 391 | 294 | 273 | 92 |

Most of it is the disk's requests, and the hand-off is a tenth. AIO's figure omits the kernel's worker, which does the flush. In the cluster the
log threads take 1.5 cores, and a sync on the core's thread saved at most 4%. It would let the first slow sync stop the node, and `io_submit` can block
too. The default marker is in memory. `RWF_DSYNC` was not tried in the node.

## What failed

- **The generator set the p99.** One worker per region lagged by 8 to 118 ms at the 99th percentile, and the first results looked like a
  regression of the nodes. Two lag by 2 to 6 ms on a quiet host, so a worker now takes at most 75,000 operations/s.
- **Pacing every pass** made a sequential lease read take 1.2 ms. A node with at most one unanswered request now passes at each input. The night's figures
  above are from before that change.
- **Encoding a stream's responses as they arrive** (`c695066`) copied shared values early, and gained nothing measurable. What remains of it is that a
  request with its own ID needs no slab entry in the frontend; those entries had about 1% of the samples.
- **A wrong guess:** that most of the CPU time was still per cycle. From 6 to 7.5 ms it falls by only 5%.

## What remains

**The targets of 10 cores in the opening and 5 at night are missed**, at 12.5 to 14.5 and 6.3 to 7.9. A profile of the opening, before the last changes to the store:

| Part | Share |
|---|---|
| Executing commands and reads | 19% |
| Polling the ranges, and the rest of `advance` | 12% |
| Handling frames; handling requests | 10%; 8% |
| Peer sockets, with error correction | 14% |
| gRPC, with its system calls | 13% |
| The log thread | 7% |

The profile is flat, probably from cache misses. At night 44% of the samples are in system calls. Each of the 36 nodes outside the home region takes 0.1 cores for about
ten writes per cycle, because it still syncs and sends in every cycle. Only a follower that no answer waits for could cycle more slowly.

## One sequential client

Redis commands on one key, against five local nodes without delay. A cell is the range of the medians of four alternating runs of 0.4 s, in ms.
Other work kept the 32 cores at a load average of about 40. This build had no link-time optimization.

| Command, and the logs' location | `d8188ae` | `9e211bb` | `b1bb533` |
|---|---|---|---|
| `SET`, in memory | 0.49 to 0.53 | 0.61 to 0.69 | 0.51 to 0.54 |
| `SET`, on the disk | 1.29 to 1.54 | 1.12 to 1.29 | 1.02 to 1.32 |
| `GET`, in memory | 0.39 to 0.42 | 0.40 to 0.45 | 0.31 to 0.32 |
| `GET`, on the disk | 0.15 to 0.46 | 0.16 to 0.44 | 0.18 to 0.33 |

At a load average of 130, a `SET` with the logs in memory took 0.9 to 2.0 ms, against 0.45 to 0.6 at `d8188ae`, and a `GET` 0.10 to 0.12 against 0.08 to 0.10.
So a sequential write is slower while processors are short, probably because the log thread's wake-ups wait for one. Only a sync on the core's thread
would remove those.
