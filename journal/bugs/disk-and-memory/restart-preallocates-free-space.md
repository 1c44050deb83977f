# After a restart on a full disk, the log preallocated the last free space

**Found by** an independent test of full disks, by a model. It was a regression of [the fix for deletes on a full disk](deletes-leave-disk-full.md), and is in no release.

**Symptom.** A node restarted with 10 to 16 MiB free. A second segment of 4 to 10 MiB appeared at once, although the log held under 250 kB. In one run no snapshot fitted any more,
the log waited for space, and requests through the node timed out. No data was lost.

**Cause.** The log learned of a full disk only from a truncation, so after a start only at the end of a checkpoint. Until then it filled its next file with zeros up to the size of its segments.
It had found an unused file before that change, which removes the last one from a full disk. A file also kept the size that was chosen for it: the zeros continued after the truncation,
and a segment grew to 16 MiB before a truncation could release it. The same can happen without a restart.

**Fix.** On a full disk every batch carries the spare space, which follows the free space. The log then shortens or removes the file that it is filling, and ends the current segment at that size or at the end of its file.

**Not built.** Setting the spare space once at the start misses a disk that fills further between two checkpoints.

**What failed.** Only removing an oversized new file at an urgent truncation passed `log_of_a_full_disk_releases_an_oversized_new_file`. But in two of two runs on real processes the second file stayed, probably because a segment had already started in it.
The first versions of the two tests below passed without the fix: one node refused its deletes and so synced nothing, and the other test's truncations hid the growth.
A limit without a measurement of the free space removed the unused files so early that `unused_segments_give_their_space_to_a_snapshot_on_a_full_disk` no longer reached its failed write. The limit now needs a measurement, which the runtime always has.

**Tests.** `log_allocates_no_large_file_after_a_start_with_a_full_disk` (`crates/node/tests/durability/disk_space.rs`) and `log_of_a_full_disk_does_not_grow_to_earlier_file_sizes` (`crates/storage/tests/log.rs`).
On real processes, a node with 12 MiB free ended with 14 and 11 MiB in two runs, against 1 and 0 MiB before.

**Cost.** On a full disk, segments are smaller sooner, and a sync may query the size of the segment's file. Neither was timed. A segment that is allocated already keeps its space until it is truncated.

## Record

- Class: C
- State: Fixed
- Test: `log_allocates_no_large_file_after_a_start_with_a_full_disk`
