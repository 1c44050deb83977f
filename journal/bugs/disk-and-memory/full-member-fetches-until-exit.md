# A member with a full disk fetched its missing replicas until it exited

FB3 by another path. An independent test of the operator's tools, by a model, found it.

**Symptom.** An emptied member was below `min_free_disk_bytes`, with less free space than its replicas needed. After a partial partition that left a majority, or a pause of a voter,
it fetched them all, and exited with `No space left on device`, usually at every later start too.

**Cause.** The count of connected voters dropped both ends of a suspicion, so one cut-off voter of four reduced it to 0. And a fetch that a range needed had no bound.

**Fix.** The count is that of the [largest clique](../slow-members/slow-member-stalls-range.md). On a full disk, the node logs a part of a missing replica's image only if the free space holds it twice,
beyond 32 MiB for the log and the snapshots of the images that it has logged already. Otherwise it ends the stream, and asks again only when the size that it has seen fits. A donor does
not announce the size, so this works at every cluster version.

**Tests.** `full_member_fetches_nothing_while_a_majority_of_the_voters_is_connected` and `full_member_fetches_its_replica_only_if_twice_its_size_is_free`
(`crates/simulator/tests/regressions/disks.rs`) each fail without their half of the fix.

**Cost.** A range that needs the answer of a member without room for it stalls until the disk has space.
A stale replica whose delta has no room stays stale.

## Two later finds

An independent test of this fix, by a model, found both. Their tests are in `crates/simulator/tests/regressions/full_disk_images.rs`, and each fails without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A member stopped rebuilding replicas of 6 MB with 200 MiB free | An image's reservation outlived its snapshot file, so the file counted twice | The first file of the range that includes the installation releases it | `full_member_releases_the_reservation_of_an_image_that_has_its_snapshot` |
| A member that returned with stale replicas fetched until it exited | Only missing replicas were limited | The limit applies to every image above 64 KiB, and counts the replica's present data, which its next file has too | `full_member_fetches_a_large_delta_only_if_twice_its_size_is_free` |

## Three finds in those fixes

Another independent test, by a model, found them. The rule is now that an image takes only space that remains once everything in the log has its snapshot file.
The tests are in the same file, and each fails without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 2,000 deltas of 50 kB filled the disk, and the node exited at every start | Each image of up to 64 KiB was exempt, and their sum had no limit | The exemption is an equal share of an eighth of the unreserved space, so it shrinks with the replica count and with the space | `full_member_limits_the_sum_of_small_deltas` |
| Restarts during a catch-up used the last free space, and every checkpoint failed | Reservations were volatile, so the images in a replayed log had none. Neither had those from before the disk became full | The size of the log is reserved when the disk becomes full, which includes a start, until the checkpoint that this requests has ended | `restarted_member_reserves_snapshot_space_for_its_log` |
| A member never asked again for a rejected image whose keys were deleted, and the range stalled when a second node stopped | The size of a rejected image was never lowered | The member probes the image: it counts a stream's parts without logging them, and fetches the image if they fit | `full_member_fetches_a_rejected_delta_after_deletes_have_shrunk_it` |

A plain retry was rejected, because each attempt would log parts up to the limit. A fixed floor for small images was rejected, because a node at the floor could then
not fetch even an empty delta after a restart. No format changes, so all of this works at every cluster version.

**Cost.** While an image waits, its probes take about 4 MB/s per node, and a range is probed at most every 3 s. With many waiting ranges, a range without requests waits for its turn.
A node with less free space than its log plus 32 MiB fetches large images only after the start's checkpoint. With many replicas and little space, deltas below 64 KiB wait too.

**Remaining.** Sizes are those of the encoded parts, without the file system's rounding of each new file to a block. Each start with stale replicas renews the shares, from the space that is left.

## Probes drew 35 MB/s

An independent test of those fixes, by a model, found it. A member that lacked 16 ranges of 12.5 MiB, 220 ms from its donors, made an idle cluster send 31 to 37 MB/s for as long as it waited.

**Cause.** A probe counted only as the size that it had measured. With little free space it ends at its first part, but the donor sends at `transfer_bytes_per_s` until `Unfollow` arrives.

**Fix.** Each part that arrives after its stream has ended delays the node's next probe. The same cluster sends 3.8 MB/s (36.6 before).
A fixed charge of a whole window of 8 MiB was rejected, because 2,000 small deltas would then take over an hour per pass.

**Tests.** `probe_rate_includes_the_parts_that_arrive_after_a_probe_has_ended` fails without the fix (261 discarded parts of 1 MB; 112 with it).
`probes_reach_the_last_of_many_ranges_with_waiting_requests` passes either way, and checks that the lower rate starves no range.

**Cost.** Far from its donors, a node probes a large image only about every 2 s, so with many waiting ranges it notices deletes later.

## Record

- Class: B
- State: Fixed
- Test: `full_member_fetches_nothing_while_a_majority_of_the_voters_is_connected`
- Cost of the fix: A range that needs the answer of a member without room for it stalls until the disk has space
- ID in the customer's list: FB3
