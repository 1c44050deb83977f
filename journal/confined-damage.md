# Confining damage to its range

## The problem

The first release had one answer to any bad file: erase the directory and copy everything from peers. The tests in
`crates/epochkv/tests/fault_suite/damaged_files.rs`, run against its executable, showed the cost. All nine failed.

| Damage | Result at `d8188ae` |
|---|---|
| One flipped, truncated or missing snapshot on each of four nodes, two per range | No range had a majority of disks left. The cluster was not ready after 60 s. |
| An older copy of one snapshot | A panic in `replay_record`. The log's records were applied before the checkpoint record that would have rejected the file. |
| A flipped bit while the other holders of a write were down | The directory, which was the only running copy, was deleted. |
| A flipped bit while the node ran | Not noticed, although memory held the replica. |

## Remembering a loss

A node that drops one replica stays trusted, so its next copy of that range would report "I hold nothing" for an epoch in
which it voted. Three options were considered, by reasoning only.

| Option | Verdict |
|---|---|
| Make the node's earlier boots unusable, and let held replicas keep their labels | No new record. But an intact range loses its label when it executes a closing that names the old boot, and a trusted parent can reopen a lost part that leaves this node unnamed. |
| Make the first copy of the range unusable | Unsound. The copy may be of epoch 4 from a stale peer. Its closing opens an empty epoch 5, which names the trusted old boot that voted there. |
| Log the range with the boot that found the loss, until an epoch names that boot or a later one | Chosen. |

The record is written at cluster version 1 too, although the first release cannot read it. The alternative there is to make
the whole node unusable, which would repeat the outage on directories that are being upgraded.

## Finding an outdated file

The checkpoint record follows the records that it protects, so the log is now read twice. A file must have the listed position,
or a later one than the record and a writer whose boot the log knows. The writer is in two header fields that were unused.
Replay also checks that each record is applicable, so what passes those rules wrongly costs a replica and not the process.

One case has no record at all: a part of a split whose file is missing, after the parent's file was replaced and before the
checkpoint ended. The parent's closing, which replay used to skip, now names the parts that must exist.

## A damaged log

A lost batch can hold votes of any range, and the creation of replicas of which nothing else is known, so the whole node
becomes unusable. Its state is kept, which allows an export and a catch-up by delta. Continuing a range after the gap
while its records stay applicable was rejected: a lost `Execute` record reorders commands without leaving a gap in a lane.

The replicas are written as snapshots beyond the log's end before the segments are renamed. A crash at any point leaves a
file ahead of the log, which is damage again, so no sentinel file is needed.

## Keeping the data

A renamed snapshot is not enough: the range's newest writes are in the shared log, which the other ranges truncate. So
recovery replays the damaged replica anyway, without the keys of the lost chunks, and writes the result as `<id>.salvaged`.
`epochkv salvage` uses the same replay.

Left alone: if the snapshot is missing or outdated, or its header or entries are lost, the log's later commands for that range
are not kept. Applied to a wrong base, a conditional write or an addition would give a wrong value. The log is not
verified in the background either; a checkpoint replaces it. The expected failure for a snapshot without its first chunk is
`salvage_is_complete_without_the_first_chunk_of_a_snapshot`.

## Wrong guesses

- The first export reported the keys before the first sound chunk as missing when the lost chunk had held log entries. A
  store's first chunk is now recognized.
- The simulator first required that a changed segment never leaves a changed replica trusted. One of 2,000 seeds put back the
  complete log from before a wipe, which is that earlier directory and is rightly trusted. The check now applies to machines
  that have had one log.
- The mutant `parts-of-a-damaged-range-are-kept` survived 2,500 seeds. Damage rarely fell between a split and the next
  checkpoint. Now 30% of the faults split a range first, and seed 298 caught it (`.ci/suites/mutants NAME`).

## Many ranges

The checkpointer visited every range for each file and in each flush. It now lists the files once, and again only when the list
is empty. Small files share a job, in which all are written before the first is synced.
`cargo bench -p epochkv-storage --bench snapshot_groups`, on a shared 32-core machine at a load average of about 60:

| Files per group | Time per 400-byte file, three runs | Extrapolated to 200,000 files |
|---|---|---|
| 1 | 3,031, 2,676 and 2,848 µs | 9 to 10 minutes |
| 256 | 200, 818 and 602 µs | 40 s to 3 minutes |

The checkpoint record still lists every file. At 6 to 8 bytes each that is about 1.5 MB for 200,000, computed and not measured.

## Where a restart's time goes

One node after `epochkv import` of 6.7 million records of 250 bytes: 1.55 GiB in memory, 1.4 GB of snapshots and 1.0 GB of log.
The build was a release build without LTO, on the same loaded machine. From `epochkv fault start 1` to a healthy
`cluster status` took 15.7 s at the first start and 9.3 s at the second. Two further starts under
`strace -f --seccomp-bpf -ttt -e trace=openat`, with the files in the page cache:

| Phase | Seconds |
|---|---|
| First pass over the log | 0.9, 0.8 |
| Loading the snapshots | 3.4, 3.3 |
| Replaying the log | 4.9, 4.1 |

It is all on one thread, and 30% of it is system time; `perf` puts 15% in the kernel's zeroing of new pages and 13% in `memmove`.
Snapshots are independent of each other, and so are the records of different ranges between splits, so both phases could use
several threads. That is not done.

## A split whose parts are lost

In seed 15533 at `eea6f0b`, only node 1 had executed a split when the parent's snapshot was damaged. It lost both parts, but counted the parent as removed, so it never
copied it again and never answered a seal. One of the other disks was unverified and another unusable, so their closing waited for that answer for ever.
The parent now counts as lost too. The first guess, that node 1 postponed its catch-up as a slow node, was wrong: without that rule the seed failed alike.

That was the wrong depth, and [has been replaced](verified-bases.md#a-split-that-one-node-has-executed).
