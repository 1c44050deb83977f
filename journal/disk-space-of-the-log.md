# The disk space of the log

## Problem

On a volume of 1,300 MiB, writes stayed refused after every key was deleted. And the 45-node benchmark left 24 GB on disk, against 18 GB with
the first release.

## Causes

| Finding | Change |
|---|---|
| The log kept up to 512 MiB of unused segments, whatever the data. | It keeps what it needs until its next checkpoint. |
| Deletes add little to the log, so no checkpoint rewrote the snapshots that held their keys. | The deleted size counts like the log's size. |
| A truncation takes effect with the next sync, and each sync removed one file. An idle node has no sync. | With a full disk, the node starts a checkpoint, writes one more batch and removes all surplus files. |
| The log's limit is twice `data_bytes`, which has included request records since the second release. The first counted keys and values. | None; see below. |

A node that has held over 170 MiB for 60 MiB of values now ends below 90 MiB (`cargo test -p epochkv-node disk_space`).

## What failed

Commit `20406ff` limited the log to twice the keys and values again, and at least half of `data_bytes`. A checkpoint writes the request records
too, so in the opening the snapshot threads of 45 nodes rose from 0.4 cores to between 0.9 and 1.4. A later commit restored the limit, and the
benchmark is expected to leave as much on disk as before; that was not measured again. Having both needs checkpoints that do not rewrite
request records, for example files per expiry time.
