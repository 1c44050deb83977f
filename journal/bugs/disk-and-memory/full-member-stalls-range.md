# A member with a full disk never fetched a missing replica, so one reboot stalled the range

A regression of the fix in [another entry](moves-fill-full-disk.md), never released. An independent test of the disks, by a model, found it.

**Symptom.** With three replicas, a node below `min_free_disk_bytes` lacked its replicas, after missed splits or with an emptied directory. After a reboot of a second
node, or a partition between the other two, the ranges answered `no majority` until the full disk had space. No data was lost.

**Cause.** `CatchUp::is_needed` postponed the copy while a majority was named and unsuspected. A rebooted member is both, but its disk is unverified, so the switch needs
the answer of every member, and a member answers only once it holds the epoch. Two voters that cannot reach each other were counted too.

**Fix.** For a full disk, a voter counts only if it runs the boot that the epoch names, and its gossip suspects no other such voter. Later fixes gave a
[slow node](../slow-members/slow-member-stalls-range.md) the same rule, and [bounded the copy](full-member-fetches-until-exit.md).

**Tests.** `full_member_fetches_its_replica_after_a_reboot_of_a_voter` and `full_member_fetches_its_replica_if_the_voters_are_partitioned`
(`crates/simulator/tests/regressions/disks.rs`) fail without the fix. They use the new `Action::ReportDiskFull`, since `NodeFault::DiskFull` leaves no space for an image.
A schedule with missed splits did not show the bug, because the node replayed their closings. The original case passes on real processes: missed splits with a reboot
or a partition, and an emptied directory with a reboot.

**Cost.** The count is conservative. With five replicas, two restarted voters may start a copy onto the full disk that the quorum does not need.

## Record

- Class: B
- State: Fixed
- Test: `full_member_fetches_its_replica_after_a_reboot_of_a_voter`
- Cost of the fix: The count is conservative
