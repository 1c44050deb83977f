# Incremental checkpoints

## Problem

A checkpoint rewrites every changed range per `max_log_bytes` of log. At 60 million records per node the disk gets 21 bytes per client byte, and a
load took the log to 7.7 GB against a documented 1.1 GB. The targets are 5 bytes at any size, a restart in 20 s, and a disk of 32 GiB.

## Measurements

One node with one replica, 1,000,000 records of 220 bytes (260 MB of snapshots), `max_range_bytes` of 8 MiB. Then 2,250,000 uniform overwrites at 15,000/s, which are
495 MB of client bytes. Disk bytes are `write_bytes` of `/proc/PID/io`. The machine had a load average of 140 to 240, so the table has CPU times and no wall times.
Each row is **one run**, with three restarts. Every history check passed. The old code is `7e842b28`.

| Design | Log limit | `horizon_interval_ms` | Disk bytes per client byte | CPU s, overwrites | Peak disk, MB | CPU s, restart |
|---|---|---|---|---|---|---|
| Rewrite | 8 MiB | 10,000 | 34.6 | 89 | 346 | 0.45 to 0.47 |
| Rewrite | 32 MiB | 1,000 | 15.5 | 72 | 405 | 0.65 to 0.67 |
| Rewrite, long log | 120 MB, about half the data | 10,000 | 6.0 | 61 | 555 | 1.14 to 1.24 |
| Rewrite, longest log | twice the data | 10,000 | 3.9 | 60 | 1,030 | 3.88 to 4.17 |
| Increments | 32 MiB | 1,000 | **5.35** | 66 | 496 | 0.91 to 0.95 |
| Increments | 32 MiB | 10,000 | 6.9 | 67 | 459 | 1.01 to 1.03 |
| Increments | 8 MiB | 1,000 | 7.1 | 78 | 456 | 0.78 to 0.88 |

- The log alone costs about 2.4 here, not the estimated 1.4 to 1.9. That is the row with the longest log, less its one checkpoint and the zeros of its new segments.
  About 1.8 are frames. The rest was not broken down; each sync also writes a sector of `synced-position`, which weighs less with larger batches.
- So checkpoints cost about 3.0 with increments, and 3.6 with the long log. **Neither design reached 5.**
- An increment repeats the writes since the horizon floor of the previous one. Its cost therefore depends on the ratio of `horizon_interval_ms` to the time between two checkpoints,
  and not on the data. That time was 5.5 s with 32 MiB and 1.6 s with 8 MiB. With the defaults and this rate it is about 90 s against an interval of 10 s, so the
  bold row is the nearest to a real node. That is an inference: nothing ran at 67 million records.
- The peaks include segments that the preceding load left. With increments, the snapshots alone peaked at 1.5 to 1.65 times the 260 MB, which is 29 GB at 67 million records. That includes the live request records.

## Options

| Option | For | Against |
|---|---|---|
| A log of half the data | No new format | 6.0. It took 1.85 times the snapshots at the end, and 2.1 at the peak, which includes segments of the load. That is 32 to 37 GB at 67 million records, against a disk of 34 GB. The most CPU time at a start. A full disk would have to keep 7 GB free for the unsaved writes. |
| Increments as files of their own | Atomic renames, as now | Not built. Setting aside, salvage's views and every listing would need the new names, and a rewrite would have to remove its old increments. |
| The range's log records, appended to its file | No rules for deltas | Not built. It writes the log's 1.8 a second time, and a start executes every command. |
| **Deltas by stamp, appended to the range's file** | 5.35, and 1.9 times the snapshots at the peak, of which the log's share shrinks with the size. Catch-up already relies on these deltas. One file per range, as before. | A new format. A start needs 1.4 to 1.8 times the CPU time of a short log, and reads more. |

## Choice

Increments. The margin in bytes is small. The disk decides: increments use only spare space and vanish when it is short, so the documented disk sizes and `min_free_disk_bytes` stay right.

- **An interrupted append and a damaged trailer need no new rule.** Both leave a file with an earlier position. The log's last checkpoint record already decides whether such a file is sufficient or outdated.
- **The trailer is written after a sync of the records.** Otherwise a torn increment would look like damage, and cost the replica.
- **A start syncs the files with increments.** A killed process can leave a readable trailer that is not durable, and the next checkpoint would truncate the log on its strength.
- **The limit is on the file's size against the replica's**, not on the increments against the base. A range that only grows is then never rewritten for its growth, and one that shrinks is.
- **Each base draws its limit**, from 1.25 to 1.75. With one limit, evenly written ranges would all be rewritten by the same checkpoint.
- **The worker decides**, after it has exported the delta. The core cannot know the size of a delta without a scan.

## What failed

**Increments do not keep the log within its bound during a load.** A load of 4,000,000 records in 16 to 20 s, with a limit of 32 MiB, took the log to 1,040 and 1,121 MB with increments, and to 995 and
1,042 MB without: the whole load. I had expected the rewritten bytes to be the cause. But the checkpoint wrote only 45 MB/s to a disk that takes 1.2 GB/s. In 1,500 samples the snapshot thread waited for its
next job in 49%, was runnable in 38%, and waited for the disk in 4%. A job has one range of over 1 MiB, and the next one starts only after a round trip through the saturated core and a sync of the log.

Ranges of 32 to 64 MiB make that round trip weigh less for a rewrite, but not for an increment. Two things remain:

1. Keep a second job at the worker, or put several increments into one job. A split's parent must still wait for its parts, and each job holds pages of its range.
2. Only backpressure gives a bound. The log's excess could count as the node's processing delay, which its own window and its peers already follow. A node whose checkpoints fail must then count as slow,
   and not limit the others.

## Not measured

Any size above 4,000,000 records; five replicas; the wall time of a restart; the write latency during a checkpoint. Each increment scans its whole range, so that CPU time still grows with the data. A highest stamp per page would
not help under uniform writes, which touch most pages.
