# Using several cores

## Problem

Five 8-core machines should hold the opening at twice the peak: 1,100,000 operations/s, or 300,000 applied writes/s and 160,000 reads/s
per node. They failed requests at 550,000/s. The first diagnosis was a frontend thread at 100% and a core thread at 85%.

**The 100% was wrong.** In `top -H` the main thread's row showed the total of the process. `perf record -p PID` on `d8188ae`, at
550,000/s, gave 83% of a core for the core thread, 21% for the frontends and 11% for snapshots. Grouping the core thread's symbols gave:

| Part | Share, roughly | Can it leave the core thread? |
|---|---|---|
| The state machines | 38% | Yes, by range |
| Sockets, TLS and checksums | 13% | Yes |
| Syncs | 7% | Yes; see the log thread |
| Consensus, routing, decoding and the log's encoding | 42% | Only with shards |

The last row is 2.3 µs per applied write, with its share of the reads. That predicted 0.7 cores for the serial part at the target.

## Options

| Option | Assessment |
|---|---|
| Shards, each with its own links and log | No serial part. It changes the formats, markers, boots and placement, and multiplies the fixed cost per cycle. Not built, because of the estimate above. |
| Fork and join within each flush | The core thread would wait for the executions: about 0.9 cores by the same estimate. Not built. |
| A lock for each range's state | Every use must first drain a queue, and prefetching across ranges needs many locks at once. Not built. |
| **Lending state machines to tasks** | The core continues with the next cycle's input. A use of a lent state runs its task or waits for it, so the node stays deterministic. |
| Tokio's multi-threaded runtime for the frontends | It starts all its threads at once, also on a small node. Not built. |
| **Moving connections between single-threaded runtimes** | A thread starts when the load arrives, which is after the connections open. |

## Measurements

[The docs](details/separate-machines.md#five-large-machines) have the command. The hosts withheld up to
one core of a machine, and differently in each run. So only large differences mean anything, and each row below is from one run.

| Change | What it gains by itself |
|---|---|
| Executors, the transport thread, frontend threads and the prefaulter, together | With `EPOCHKV_CORE_COUNT=1` on 8 cores, 9% of the requests fail at 550,000/s and 42% at 825,000/s, as with `d8188ae`. With the threads none does. |
| One executor, on 2 cores | No failure at 550,000/s, where it is the only further thread; 27% at 825,000/s. |
| Executors | They take 0.55 to 0.7 cores off the core thread at 1,100,000/s. |
| The transport thread | It takes 0.20 to 0.28 cores. Part of that is its own wake-ups. |
| Frontend threads | Nothing here: batched gRPC needs 0.3 to 0.6 cores. They are meant for unary calls and Redis clients, which were not measured. |
| No debt for skipped pauses | A queue above a cycle's share skips the pause, but the pacer charged it, and later slept for all of them. At 550,000/s, São Paulo's write p50 fell from 507 to 252 ms. The rate that failed did not change. |
| No purge after small writes | In the profile of `d8188ae`, zeroing pages was a third of the frontend thread. The gain was not isolated. |
| One allocation per payload, overlapped cache misses, larger buffers, and 2,048 requests per cycle | 825,000/s went from 8% failed to none. The later build also had the new admission rules, and the parts were not measured apart. |
| The prefaulter | Zeroing huge pages was 9% of the core thread, about 4 ms per page. It is no longer among that thread's top eight symbols. |

## What limits it

**The target is missed.** The core thread is at 88 to 97% at 1,100,000/s, and the best run answered 99.2% of the requests. That is about
3.1 µs per applied write instead of 2.3. The estimate ignored that data now crosses cores: the transport thread's frames and the
frontends' requests are cache misses for the core thread. Its profile at the target:

| Symbol | Share |
|---|---|
| `memmove` | 13% |
| `TimestampOrder::take_ready` | 8% |
| Allocation | 6% |
| Appending to the lanes; copying payloads; the conflict detector; answering callers; finding a key's range | 3 to 4% each |

The core thread already uses 40% of a core at 137,500/s, so the cost per cycle and range is large. A write p99 of 260 ms would need it
below about 70%, and quieter hosts: at 275,000/s the worst region already had 255 to 281 ms in the undisturbed runs of both builds.

Worth trying next: one acknowledgement per link instead of one per range and lane; payloads as slices of their frame, once the memory
limits count retained frames; decoding frames on the transport thread. Beyond about 1,300,000/s, only shards or more nodes help.

## Wrong guesses

- That the pacer's debt was the limit at 360,000/s. It caused stalls, but without the threads the node fails where it did.
- That `perf report --comm core --sort symbol` shows one thread. It merges a symbol's samples across threads; sort by `comm,symbol`.

## Other costs

Each of 45 local nodes had 5 threads in the opening, because `dev` gives it one core. A sequential client starts no thread. Its Redis `GET`
on five local nodes without delay took a median of 0.107 to 0.110 ms after these changes and the pacer's of the same hour, and 0.079 to
0.095 ms before them, on a loaded machine. It is as slow with `EPOCHKV_CORE_COUNT=1`, and the cause was not found.

## After votes per stream

The same steps on two sets of five slow machines, with `b1bb533` and thin link-time optimization. The docs have the final runs. Votes per stream made a
lightly loaded node cheaper: at 275,000/s the core thread takes 43 to 58% of a core, against 53 to 74% for `9e211bb`. **They did not raise the capacity**,
because at saturation the cycles are long in both releases, and the cost per command decides.

At first the capacity was even lower, because the [prefaulter had been removed](one-wake-up.md#each-change-by-itself). Failed requests at 825,000/s:

| Variant | First set | Second set |
|---|---|---|
| Without the prefaulter | 23, 15 and 22% | 26, 11 and 14% |
| The same with `flush_interval_us = 1500` | | 15% |
| With the prefaulter | 0.6 and 2.2%, and the collapse below | 0, and 0.3% with the final condition |
| The same with `flush_interval_us = 1500` | | 0 |
| Two nodes per machine, without it | 0 and 0; 12 and 6% at 1,100,000/s | |
| Three nodes per machine, where it does not start | 0, also at 1,100,000/s | See the docs |

The removal had been judged below saturation on another machine. Here the prefaulter takes 11 to 27% of a core. The profile understated its gain: zeroing
pages was only 6% of the core thread's samples without it. That thread was at 70 to 87% while the node refused requests, so its CPU time alone did not show the
saturation; a likely cause is that the host serves a first use of a page while the thread sleeps. The prefaulter now needs 500 ms with a sync in every 100 ms, which keeps it
from a node that serves only reads. That was the reason for its removal.

The core thread's profile at 1,100,000/s is flat: `memmove` 15%, `take_ready` 9%, zeroing pages 6%, `schedule_due_ranges` 6%, and nothing else above 3%. In a profile on one
machine, no caller of `memmove` had more than 1.2% of the thread. With the prefaulter, the thread also waits 1 to 8% of the time for the executors, and 1 to 24% in pauses.
So no small change reaches 1,100,000/s with one node on these machines; it needs about 40% more from one thread. Three nodes per machine are in effect the shards that were not
built, and their core threads are at 41 to 71% at that rate.

**One run of each of the last two releases collapsed at 550,000/s.** In both, a host withheld over a core, and the policy had moved about half of the ranges or more to
`leaderless` and to a leader in Frankfurt. Hundreds of switches followed, and 62 to 90% of the requests failed until the run ended. Whether the
other protocols' cost or the switches sustain the overload was not separated.

A wrong guess: that the 6 ms grid limited the rate. A quarter of the interval changed nothing.
