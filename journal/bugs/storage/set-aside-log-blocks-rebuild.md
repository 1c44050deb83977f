# A set-aside log kept the disk full, and the rebuild that would free it waited for space

Found by an independent test of damaged disks, by a model.

**Symptom.** A node restarted with a damaged log, and lacked the replicas of the splits after the damage. The set-aside log of 290 MiB took it below `min_free_disk_bytes`.
With 1,014 MiB free for 108 MiB of missing replicas, the ranges stayed degraded and refused writes until an operator freed space. No data was lost.

**Cause.** A circular wait. `CatchUp::is_needed` postponed a missing replica on a full disk while its peers had a majority, and `SetAsideFiles` removes nothing until the
node votes in every assigned range.

**Fix.** A node with set-aside files does not postpone for lack of space. The [limit of a full disk](../disk-and-memory/full-member-fetches-until-exit.md) applies to each image, and one whose range
has a majority must leave a further 2 × `max_range_bytes`. The rule for removing the files is unchanged.

**Failed attempt.** Without that margin, a node with 114 MiB free fetched until 11 MiB were left, which is less than a checkpoint needs to replace a file.

**Test.** `full_member_with_set_aside_files_rebuilds_its_replica_if_a_checkpoint_keeps_its_space` (`crates/simulator/tests/regressions/full_disk_images.rs`) fails without either half of the fix.

**Cost.** Such a node uses space below `min_free_disk_bytes` for replicas that no quorum needs. If less than twice a missing replica's size is free beyond 160 MiB, by default,
its range stays degraded until the disk has space.

**What remains.** Found by an independent test of the fix, by a model. A rebuild that cannot finish uses the free space and frees none: `is_needed` admits each image separately, but only the complete rebuild removes the set-aside files.
The request records of deletes then grow the fetched replicas until the node exits with `No space left on device`, also after a restart. With 286 MiB of data and 400 MiB free, that took 20 to 40 s of deletes at over 10 MB/s.
No data is lost, and the other nodes keep running. This is a regression: before the fix, the node fetched nothing and kept running.
The fix is kept because the earlier stall needed only one damaged frame.
The exit has since been fixed: [deletes are limited](../disk-and-memory/deletes-exhaust-full-disk.md) by the free space, and [the log waits](../disk-and-memory/log-write-without-space.md) for space.
The rebuild still needs an operator to free space, because the set-aside files may be the last copy of the ranges that it lacks.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `full_member_with_set_aside_files_rebuilds_its_replica_if_a_checkpoint_keeps_its_space`
- Cost of the fix: Such a node uses space below `min_free_disk_bytes`, so heavy deletes can exhaust its disk
