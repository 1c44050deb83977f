# Pacing the core thread's cycles

## Problem

A cycle has a fixed cost: one `fdatasync` (65 to 147 µs of CPU in the preliminary measurements), and a `write` and a
`read` per peer. Each frame also wakes a peer into a cycle of its own. A node that starts a cycle for every input pays
that cost per request. A node that always waits for a timer makes a single client slow.

## Options

| Option | Assessment |
|---|---|
| A cycle per input | Measured below, as `flush_interval_us = 0`. |
| A fixed tick | Every request on an idle node waits, up to four times per write. Not built. |
| A token bucket of cycles | One client that sends its reads one at a time empties it, and is then limited to 400 reads/s. Not built. |
| Wait only if the last cycle had many inputs | Without waiting, a cycle has few inputs at any load, so it never starts to wait. Not built. |
| **A token bucket of time** | A cycle is charged 16 times its duration, at most one flush interval, and an idle node has a credit of four intervals. |

During the pause the thread sleeps instead of polling, so frames and requests wake nothing, and a submission makes no
system call. The log is synced on the same thread: another thread would add two wake-ups per cycle.

## Measurements

15 nodes with the Delmora topology, the `day` phase of `delmora-day.toml` for 8 s at `--rate-scale 0.15` (56,000
operations/s), `--max-keys 200000`. Every run passed its check with no failed request. Other work kept the 32 cores
at a load average of 62 to 97, so the figures are upper bounds, and there are too few runs for a firm ratio.

| `flush_interval_us` | Cores, all nodes | Virginia's write p50, p99 in ms (network: 113) | Write p99, all regions (network: 203) |
|---|---|---|---|
| 0 | 4.54 | 126.6, 202.5 | 287.1 |
| 2,500 | 4.57 | 126.5, 138.4 | 226.2 |
| 0 | 6.03 | 121.3, 145.0 | 230.8 |
| 2,500 | 4.48 | 124.1, 141.5 | 226.1 |
| 2,500, with TLS and tokens | 4.25 | 121.8, 155.7 | 233.1 |

The expected gain was several-fold, and these runs show between none and 26%. A likely reason is that a saturated
scheduler already delays, and so batches, the unpaced node. The cost of TLS is below the noise.

The interval of 2,500 µs therefore still comes from the latency budget and not from a sweep: a write crosses four
cycles, and should lose less than 14 ms. At 0.3 cores per node for under a third of the peak rate per node, these runs do not
show that 45 nodes fit in 11 cores. Repeat the sweep on a quiet machine.

## What failed

A sweep at 183,000 operations/s on the same machine measured only overload. One run fell to no answers at all. With the
nodes confined to three cores this repeated, and a third of the nodes' CPU time was in the node's table of pending
requests. Pacing does not protect against overload; admission control has to.

## One client that writes sequentially

Timing every interface (`crates/client/examples/interface_speed.rs`, five nodes without delay) showed 6.0 ms for every small
write: two flush intervals. A cycle with a sync is charged a whole interval, so a client that waits for each answer used up the
credit, and then waited in pauses that could collect nothing. With `flush_interval_us = 0` a write took 0.7 ms.

A node now regains its credit after a sync while it holds only one or two unexecuted commands. Under load it holds more, and is
paced as before. Median of a 10-byte put in ms, three runs each on 20 shared cores:

| | gRPC unary | gRPC stream | Redis |
|---|---|---|---|
| Before | 5.98, 5.98, 5.99 | 5.99, 5.99, 5.98 | 6.00, 5.99, 6.00 |
| After | 2.20, 0.87, 0.85 | 1.72, 0.90, 0.96 | 1.48, 0.96, 0.97 |

The unary 10-byte get, which is timed directly after the puts, took 2.0 and 2.5 ms in two of the later runs and at most 0.7 ms
in all others. The cause is unknown.

A wrong guess: batches of large unary puts looked 3.5 times slower than the stream's. Repeats gave 520 to 2,600 puts/s of
64 KiB through the same interface, so the first figure was probably noise from the shared disk.

## Long cycles, and answers between syncs

At peak, 45 nodes kept their one disk 99% busy. The cycle then lasted about 5.5 ms whatever `flush_interval_us` said, and most of it
was spent in the disk's queue, where it delays a write twice. A pause delays it only by half its length. So a long cycle is now
charged three times its duration, up to two flush intervals.

Votes that arrive during a sync used to wait for the pause too. The thread is awake after the sync anyway, so it now handles them
there (`Node::flush_early`), which roughly halves the last of a write's three waits. Lease reads already had such a pass; it became general.

The opening, pinned to timestamp order, 12 to 15 s, 45 nodes on an otherwise idle machine; three alternating runs per row:

| Variant | Write p50 | Write p99 | Cores |
|---|---|---|---|
| Before, with the generator's lag fixed | 198, 204, 207 | 236, 243, 246 | 16.1, 16.7, 17.5 |
| Long cycles, 2 ms client batches from 8,192 requests in flight, inline route keys | 200, 202, 203 | 238, 241, 245 | 13.7, 13.8, 14.2 |
| The same with `flush_interval_us = 2200` | 200, 201, 205 | 241, 243, 261 | 15.0, 15.6, 15.6 |
| Second row, two generator workers per region | 199, 200, 201 | 236, 237, 240 | 15.3, 15.7, 15.8 |
| The same, and the allocator never returns memory | 199, 199, 201 | 235, 236, 239 | 14.7, 15.0, 15.0 |
| Fourth row, with answers after the sync | 197, 197, 205 | 234, 234, 252 | 17.0, 17.2, 17.3 |
| The same with one worker | 196, 196, 200 | 233, 233, 242 | 15.1, 15.1, 15.4 |
| That pass takes no requests (kept), `flush_interval_us = 2500` | 195, 197, 197 | 236, 239, 242 | 16.7, 16.7, 16.9 |
| The same with 2000 | 195, 197, 202 | 233, 237, 242 | 17.2, 17.4, 17.8 |
| The pass takes requests, 1 ms client batches, 2500 | 195, 196, 202 | 234, 234, 241 | 17.5, 18.0, 18.1 |

The three changes of the second row were not measured apart. The early answers buy about 3 ms for 1.5 cores; the latency target
comes first, so they stay. Shorter intervals buy nothing more. Keeping freed memory saves 0.6 cores for 60 MiB per node, and was not adopted.

A wrong guess: that leaving requests out of the early pass would take 2 ms off the hot keys, because a write that is stamped early and
sent late delays later writes to its key. The arithmetic says so, but no run shows it. It stays because it is no worse.

With [the log thread](pipelined-sync.md), the core thread is no longer awake after a sync, so the early pass remains only for lease reads. A cycle that
starts a sync is charged a whole interval, because its duration no longer includes the sync.
