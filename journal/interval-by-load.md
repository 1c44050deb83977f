# The interval of cycles follows the load

## Problem

On 45 nodes and 32 cores the single-key opening took 14 cores at a write p99 of 237 ms, and the multi-leg opening 20 cores. The targets are 9 cores, 230 ms and 14 cores. **All three are missed.**
A cycle costs 0.8 to 1.1 ms of CPU time whatever it carries, so at 6 ms the cycles are over half of the single-key opening.

## Method

45 nodes and the generator ran on virtual machines with 32 AMD EPYC CPUs and one disk, with thin link-time optimization, a million keys per keyset, and the code of `a7e5770d`. Every run passed its check.
The commit "Prototype switches for the pacing and the cost of cycles" has the variants and `experiment/sweep`, which repeats one phase on one cluster and changes the variant between the repeats.
A figure is one phase of 3 or 4 s. The CPU time of one variant differs by up to 2 cores between phases, and was highest in a cluster's first ones.

For small changes, `experiment/cross.py` turns a switch on in half of the nodes for one second, then in the other half, and compares their CPU times. That resolves about 1%.

One of three series is omitted, except for the huge pages below. Its host withheld 5 to 12 CPUs, and requests failed in it at intervals of 9, 12 and 16 ms. It had only four phases at 6 ms, so it does not compare the intervals.

## A fixed interval

| Interval in ms | 6 | 9 | 12 | 16 |
|---|---|---|---|---|
| Single keys: cores | 14.7, 15.0, 16.4, 17.0, 15.5 | 13.8, 13.1, 13.2, 12.4, 12.5 | 11.3, 11.7\*, 10.2\*, 10.0\* | |
| Write p99 | 248, 238, 242, 240, 239 | 240, 239, 240, 237, 236 | 245, 247\*, 242\*, 245\* | |
| The same with the logs in memory: cores; p99 | 11.6; 229 | 9.3; 235 | 8.6; 242 | |
| Multi-leg opening: cores | 21.6, 21.6 | 20.4, 19.7 | 17.9, 17.7 | 16.9\* |
| The bookings' p50/p99 | 296/556, 313/584 | 348/1,188, 250/319 | 255/317, 253/313 | 266/322\* |
| Night: cores; write p50/p99 | 6.3; 189/212 | 4.3; 194/218 | | |

\* With the longer hold of the frames from the table below.

A millisecond of the interval costs a write about 2 ms. At the peak, the shorter queue of the shared disk repays that up to 9 ms, and for bookings the spare CPU time does up to 12.
At night nothing repays it: 9 ms would save 0.04 cores per node, and cost every write 6 ms.

## Decision

The interval is 6 ms. It grows to 9 ms while the cycles take over an eighth of the node's time, and to `flush_interval_us`, now 12,000, while they take over a quarter.
That time includes the waits for a CPU during a cycle. A setting of at most 6,000 behaves as before.

- **Near nodes are unchanged**, because the interval is still at most a sixteenth of the longest round trip. The median Redis `SET` on five nodes of one region, alternating on a loaded machine, took 2.22, 2.38 and 2.00 ms,
  against 2.54, 1.99 and 2.06 at `a7e5770d`. A `GET` took 0.47, 0.37 and 0.40, against 0.44, 0.40 and 0.30.
- **With lease reads or local reads the interval does not grow.** Their passes follow it, and a grant's margin of 30 ms must cover three intervals.
- **The cost:** a loaded node with a disk and CPUs of its own also lengthens its interval. By the row with the logs in memory, its writes then take 6 to 13 ms longer. `flush_interval_us = 6000` avoids that.

A wrong guess: one stage, at a fifth of the time. The single-key opening then took 15.3, 15.3 and 15.2 cores, which suggests an interval near 7 ms, and the multi-leg opening 20.0 and 19.5.
A lower share alone would take the single keys to 12 ms, where their p99 is higher. The two stages were derived from these runs, and are not among their variants.
The 20 cores suggest that the multi-leg opening's cycles take a fifth of the time at about 10 ms. If so, the second stage gives it only 9 ms on that machine, and a sixth instead of a quarter would give it 12.

## The other candidates

| Candidate | Result | Kept |
|---|---|---|
| A repair datagram leaves alone later than after 16 ms. At intervals of 8 to 10 ms it otherwise takes its own system call. | CPU time +0.1, -0.5, -1.4%, with 24 ms | With 20 ms. A burst's last datagram is repaired 4 ms later. |
| Frames within a region leave every second cycle | Multi-leg opening at 9 ms: 19.8 and 20.5 cores against 20.4 and 19.7. At 12 ms: 17.2 against 17.9 and 17.7, with the bookings' p50 at 265 against 255 and 253. | No |
| The frames wait for the sync for 85% of the interval instead of 50% | At 9 ms: p99 238, 244, 237 against 240, 237, 236 | No |
| With that, the frames leave before the pass executes | p99 240, 238, 238 against 240, 239, 243 | No: not resolved, and forwarded replies would wait a cycle |
| The frames never wait for the sync; no pass after it | At 9 ms: 12.1 cores at p99 264; 11.9 at 256. One phase each. | No |
| 12 ms with one more pass in the pause | 12.4 cores at p99 250 | No |
| The interval is a 32nd of the longest round trip, so that central voters cycle faster | 12.5 cores at p99 248 | No |
| Each node is bound to 1 or 8 processors | 11.7 and 12.6 cores at p99 260 and 283 | No |
| A cycle prefetches the ranges again that the pass before it has prefetched | +0.5, 0.0, -0.2% | No |
| A request's range is prefetched one request ahead | +0.4, +0.1, +0.8% | No |
| A visit prefetches its range | +0.4, +0.1, -0.4% | No |
| No reallocation of frame headers and of the request queue | -0.9, +0.7, -1.5% | No: not resolved |
| The code in huge pages, by `-z max-page-size=0x200000`; two simultaneous clusters of 20 nodes | -1.2, -1.5, -3.2% | No: a node then maps 34 MiB of them |

## What stands in the way

**9 cores and 230 ms exclude each other.** Even with the logs in memory, 229 ms takes 11.6 cores, and 9.3 cores give 235 ms. The shared disk adds about 3 cores, and up to 10 ms:
each cycle writes and flushes twice, for the frame and for its position, so 45 nodes at 6 ms send it 30,000 requests per second.

Above its limit of 217 ms, a write on a hot key waits for three cycles: its origin's, the third voter's, and its origin's again. It also waits for that voter's sync and for the generator.
Aligning the nodes' cycles along those paths would remove two of the waits. It needs an optimization over all triples of proposer, voter and learner, and was not built.

The profile of the 45 nodes at 9 ms is flat:

| Part | Share of the samples |
|---|---|
| The node's own code; no function has more than 2.4% | 61% |
| The kernel, on the main thread | 17% |
| The kernel, on the log thread | 9% |
| The C library, mostly `memmove`. On ten nodes no caller has more than 0.7%. | 6% |
| Snapshots | 3% |

On ten nodes, executing commands and reads took 19%, handling frames and requests 8% each, sending frames 6%, and the visits of the ranges 3%.
The hottest instruction, a load from the allocator's free list, had 1.9%.

## The short day phase is no regression

A day phase of 3.6 s had shown a write p99 of 325 to 374 ms near `a7e5770d`, against 236 to 319 at `3dec1cb9`. These runs alternated:

    scripts/benchmark delmora-day --phases day --time-scale 0.12 --workers-per-region 2 --max-keys 1000000

| | `3dec1cb9` | `a7e5770d` |
|---|---|---|
| Write p99 | 238, 422, 421 | 236, 393, 238 |
| That of the first second | 252, 477, 477 | 247, 463, 257 |
| The highest of the other seconds | 237, 238, 236 | 236, 238, 236 |
| Switches | 113, 607, 620 | 427, 429, 503 |

Both builds have both results, and only the first second differs. The phase directly follows the load of the keys, and hundreds of ranges switch during it, which is the likely cause.
