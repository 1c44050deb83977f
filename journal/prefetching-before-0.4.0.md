# Prefetching before 0.4.0

## Problem

On 45 nodes the single-key opening took 14.2, 14.9 and 14.3 cores, against 13.0, 12.9 and 12.7 for release 0.3.0 (`95d4efa8`).
The aim was no more than 0.3.0, at the same write p99 and with the [saved bytes](bytes-between-regions.md). No protocol rule could change. **The aim was missed.**

## Method

Five nodes at the real load per node, under `perf record -e cpu-clock -F 3000`, on a machine with a load average of 40 to 280:

    EPOCHKV_CORE_COUNT=5 DEV_ARGUMENTS="--nodes 5 --set reads=quorum" scripts/benchmark delmora-day \
        --rate-scale 0.111 --max-keys 60000 --phases opening --time-scale 0.12 --pin leaderless-timestamp

`EPOCHKV_CORE_COUNT=5` gives each node one core, as on 45 nodes. Without it, the nodes of the first run started their transport, executor and prefaulter threads, and took 2.05 cores instead of about 1.46.

One executable without link-time optimization had a temporary switch for each change. The variants ran five at a time, in two rounds, and every run passed its check.
A run's total cannot resolve a change of 1%. So the table has the samples of the symbols that a change can affect, in percent of all,
scaled by the samples of code that no change touches (the store, gRPC and the transport).

## Each change by itself

| Change | Share without it | With it | Cores of the run | Kept |
|---|---|---|---|---|
| None | | | 1.53, 1.75 | |
| A busy link prefetches its whole history of compact messages once per body | 4.85, 5.75 | 4.08, 4.38 | 1.46, 1.78 | Yes |
| A range is prefetched at most once in a flush | 4.09, 4.34 | 3.54, 3.93 | 1.48, 1.78 | Yes |
| That, and a request prefetches its range too; compared with the previous row | 3.54, 3.93 | 3.73, 3.80 | 1.50, 1.69 | No: no gain |
| The slot of the next pending request is prefetched | 0.61, 0.69 | 0.39, 0.40 | 1.51, 1.67 | Yes |
| `encode_head` writes straight into the body, with its masks in registers | 0.50, 0.45 | 0.56, 0.55 | 1.54, 1.68 | No: worse |
| A poll prefetches the table of blocked keys | 4.85, 5.75 | 4.89, 4.91 | 1.49, 1.69 | No: not resolved |
| Routing reads a key's head without a copy | 0.61, 0.69 | 0.52, 0.43 | 1.51, 1.64 | No: with all changes the share was only 0.1 below that with the slot's prefetch |
| Routing compares heads without branches | 0.55, 0.50 | 0.45, 0.43 | 1.52, 1.66 | No: 0.1% |
| All eight | | | 1.46, 1.66 | |

The kept changes add up to **about 1.5 to 2%** of the samples. The first share varied from 4.5 to 5.9 among the runs without its change, so that gain is 0.5 to 1.4.
The slot's gain appears in the routing that follows the write to the slot, probably because that waits for the earlier stores. It is the least certain of the three.

The history's prefetch costs time for each entry, so it runs only if the previous body had a lookup for every 16 entries. That ratio is an estimate from the cost of a miss and of a prefetch, and was not swept. The night was not measured.

## Against 0.3.0

| | `95d4efa8` | Now |
|---|---|---|
| Five nodes, release builds, three pairs at the same time: cores | 1.07, 1.17, 1.17 | 1.12, 1.24, 1.19 |
| Write p99 in ms | 231, 232, 328 | 232, 231, 229 |
| Bytes between regions per write | 1,049, 1,048, 1,053 | 699, 699, 702 |
| Five nodes without link-time optimization, **before** these changes, two pairs: cores | 1.37, 1.18 | 1.46, 1.28 |
| 45 nodes without link-time optimization, one run each in turn at a load average above 200: cores | 10.8 | 12.2 |

So five nodes take 2 to 5% more than 0.3.0, and took 7 to 9% more before, in another kind of build.
The one pair on 45 nodes has 13% more, at a write p99 of 386 against 269 ms that the machine's load disturbs. It shows no gain. The changes were not measured on a quiet machine.

## What remains

The profile is flat, and most of its hottest instructions are cache misses.

| Part | Share of the samples |
|---|---|
| `memmove`: appends to buffers 1.5, the pending request's slot 0.5, values in pages 0.5 | 6 to 7% |
| The compact messages and the digests, which buy a third of the bytes | About 2% |
| The allocator's free lists | 1.6% |
| The prefetch of ranges. A range has 4,000 bytes, of which about a quarter is rarely read. | 1% |
| The second allocation of a read's value, when prost clones it | 0.4% |

The hooks of unused features are small: the next deadline takes 0.2%, the search for commands with deadlines 0.2%, and a range's first deadline 0.1%.

A longer `flush_interval_us` would lower the cost, but a write waits about 1.5 intervals, so it was not tried.
[Profile-guided optimization](cost-of-a-cycle.md) remains the only measured change that is as large as the difference.
