# A member with a full disk stalled its range after a peer's reboot

Found by an independent test of the disks, by a model.

**Symptom.** Node 3 had 30 MiB free and was left out. Clients wrote 2 MB, and node 1 rebooted. Every read failed until space was freed.

**Cause.** Without a trusted majority a switch needs every member's answer, and a member answers only once it has caught up. No delta above 64 KiB could use the last 32 MiB of a disk.

**Fix.** The delta of a replica whose range has no majority without it leaves only 8 MiB, which the log needs at its lowest limit. On real processes the read now succeeds after 2 s.

**What remains.** The lag of a member that is left out has no bound, so its delta may still not fit. The range then waits as it does for a dead member, and `cluster confirm-disks` ends that, which
`confirmation_ends_the_wait_for_a_member_without_space_for_its_delta` shows. A missing replica, such as a part of a split that the member has missed, keeps the reserve of 32 MiB.

The complete fix was not tried, because it changes the quorum rule and needs a model check. A lead: an unnamed member has cast no vote, so it could state that it holds no acceptance and no later
epoch, as the target of a move does, and the quorum would be a usable answer from each other member.

**Tests.** `full_member_uses_the_reserve_of_its_log_for_a_range_that_stalls_without_it` (`crates/simulator/tests/regressions/full_disk_images.rs`). The expected failure is `range_serves_after_a_reboot_beside_a_member_without_space_for_its_delta`.

**Cost.** Such a node can have 8 MiB free instead of 32 MiB until its next checkpoint.

## Record

- Class: B
- State: Partly fixed
- Test: `full_member_uses_the_reserve_of_its_log_for_a_range_that_stalls_without_it`
