# A member with a full disk fetched its missing replicas until it exited

FB3 by another path. An independent test of the operator's tools, by a model, found it.

**Symptom.** An emptied member was below `min_free_disk_bytes`, with less free space than its replicas needed. After a partial partition that left a majority, or a pause of a voter,
it fetched them all, and exited with `No space left on device`, usually at every later start too.

**Cause.** The count of connected voters dropped both ends of a suspicion, so one cut-off voter of four reduced it to 0. And a fetch that a range needed had no bound.

**Fix.** The count is that of the [largest clique](bug-slow-member-stalls-range.md). On a full disk, the node logs a part of a missing replica's image only if the free space holds it twice,
beyond 32 MiB for the log and the snapshots of the images that it has logged already. Otherwise it ends the stream, and asks again only when the size that it has seen fits. A donor does
not announce the size, so this works at every cluster version.

**Tests.** `full_member_fetches_nothing_while_a_majority_of_the_voters_is_connected` and `full_member_fetches_its_replica_only_if_twice_its_size_is_free`
(`crates/simulator/tests/regressions/disks.rs`) each fail without their half of the fix.

**Cost.** A range that needs the answer of a member without room for it stalls until the disk has space.
A stale replica whose delta has no room stays stale. The node remembers the size of that delta, so deletes that shrink it take effect only after a restart.

## Two later finds

An independent test of this fix, by a model, found both. Their tests are in `crates/simulator/tests/regressions/full_disk_images.rs`, and each fails without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A member stopped rebuilding replicas of 6 MB with 200 MiB free | An image's reservation outlived its snapshot file, so the file counted twice | The first file of the range that includes the installation releases it | `full_member_releases_the_reservation_of_an_image_that_has_its_snapshot` |
| A member that returned with stale replicas fetched until it exited | Only missing replicas were limited | The limit applies to every image above 64 KiB, and counts the replica's present data, which its next file has too | `full_member_fetches_a_large_delta_only_if_twice_its_size_is_free` |
