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

## Review and second version

A model that had not written the code reviewed it. The sections above describe the first version; these points replace theirs.

| Finding | Change |
|---|---|
| A delta omits the removal and retention fields at their defaults. A pending step without effect returns them there, so a file, or a follower, kept the step, and its digest differed. | The first chunk resets them. |
| Salvage stopped at the first damaged increment or trailer. | It continues. The keys of a lost chunk keep their earlier values and get no write of the log, which would give them states that they never had. A trailer has two copies. |
| A limit per file needs about 3 bytes per byte of increments. A short disk rewrote every file at once, and placement counted the increments as used space. | One limit per node, half of the data or what the disk spares. The files with the largest obsolete share go first, which needs 2 bytes. Placement counts the obsolete bytes as free. |
| The rule for full images had no test. | It has one, and a mutant. |

One damaged chunk now costs at most its own writes and the log's writes to that range, and no key is missing. That was also the worst case before increments, with a chunk of missing keys besides. It is more likely now, because
each increment has a last chunk, whose loss leaves every later request ID uncertain.

### The log's bound

| Option | Verdict |
|---|---|
| The log's excess as a processing delay | Not built. It would limit reads too, and lengthen every failure timeout by eight times that delay. |
| Refuse writes from a fixed size until the checkpoint ends | Not built. That is a stall of many seconds at this size. |
| Refuse only if a majority is behind | Not built. The nodes' checkpoints are out of phase, so each would pass its bound alone. |
| **A permitted size that grows with the checkpoint's progress, reported to the peers. A node that is behind alone counts as slow.** | Chosen. |

The price is the load's rate where the checkpoint is slower. With a limit of 32 MiB, 4,000,000 records took 42 to 44 s instead of 16 to 20 s, under another load of the machine, and the log peaked at 102 to 105 MB instead of 1,040.
The segments' own granularity puts that up to 4 MB above the old formula, so the documented bound has 24 MiB more for small limits.

Two mistakes showed only at full size, as refused writes. The pauses between writes took 68% of the snapshot thread's time while the log was behind, and 1.6 to 7% of 100,000 writes/s failed; the pace is now about three times as fast.
With cycles of 60 ms and a job per range, the thread waited for its next job half of the time; a job now appends to a 32nd of the data. With both changes, [five nodes](large-nodes.md) limited no write at 67,000 writes/s. Neither was measured alone.

### Measurements

Each row is one run on one node with 4 CPUs, with uniform overwrites of 220 bytes, before those two changes.

| Records | Log limit | Writes/s | Disk bytes per client byte | Peak of all files |
|---|---|---|---|---|
| 4,000,000 | 32 MiB, with a horizon of 1 s | 50,000 | 4.3 | 1.8 GB |
| 4,000,000 | The same | 60,000 | 4.8 | 2.0 GB |
| 67,000,000 | The default | 100,000 | 4.4 and 4.5, in two periods of 100 s after the load | 26.1 GB, with 1,020 MB of log and 19.6 GiB resident |

The periods at full size replaced only a part of the files, so they are not the steady state. The figure still depends on the write rate, through the batches' padding and the repeated horizon interval; low rates were not measured again.
The longer log was not run again: it had 6.0 at a disk size that does not fit, so increments stay.

### The start

A start searched and rewrote a page for each record of an increment. It now sorts the increments' keys and merges them with the base, on twice as many threads as CPUs. Both changes were measured together.

| Seconds until the directory is read | Before | After |
|---|---|---|
| 4,000,000 records, 4 CPUs, alternating | 2.7, 1.8, 1.7 (4.0 to 4.4 of user time) | 1.6, 1.8, 1.7 (3.0 to 3.4) |
| 67,000,000 records, 4 CPUs | 36, 34 | Not run |
| 67,000,000 records, five machines of 8 cores; the old build ran first | 53, 43, 52, 37, 37 | 24, 23, 22, 18, 18 |

The disk now sets the time. Fewer obsolete bytes would shorten it, and take the writes above 5. Direct reads need a tenth of the kernel's time of buffered ones, at the same rate, and were not built.
