# The marker of another continuation made an intact directory unusable

**Rows.** FB5 and FB32. Independent tests of the disks and of the trust levels, by models, found them.

**Symptom.** All ranges stalled permanently although every directory was intact.

| Trigger | Fix |
|---|---|
| A copy of a stopped cluster ran on the same machines, under another name and with other paths and ports. | The marker has hashes of the cluster's name, the path and the peer address. One with another name, or with another path and another address, is ignored. |
| After a reboot, nodes ran on older copies until those logs were longer than the right volumes', which were then mounted. | The marker has the position at which its log ID began. A log with another ID that goes beyond that position is no prefix of the marked one. |

Both directories are now unverified, as after a reboot.

**Cause.** Any later position of the same lineage counted as the proof of a rollback. A copy shares the lineage.

**Rejected.** Ignoring every marker of another log ID misses a rollback to a copy from before the last reboot, and ignoring every one of another
path misses a backup that is restored to a new path. A marker with a new name would leave the old one in place, and a downgrade with a
backup from the upgrade would match it.

**Still open.** A copy that keeps the cluster's name and its peer addresses cannot be distinguished from the cluster itself. A marker is also read and
written without the new fields by earlier releases. Give such a copy a `marker_directory` of its own.

No fix is possible, because two histories give a start the same directory, configuration and marker. In both, the directory at path P is copied to Q, and the node runs on Q
and acknowledges writes. It then starts on P. If Q was a test, P is right. If Q was a move to a new disk, P is a rollback, and trusting it loses those writes.
Calling P unverified would lose them too if a second node did the same. The node refuses, and `salvage` can still read P.

**Tests.** `copy_of_the_cluster_does_not_reject_the_original` and `right_volume_is_not_rejected_after_an_older_copy_has_outgrown_it`, in
the node's tests. Both fail without the fix, and both check that a real rollback is still found.

**Cost.** A node counts as rebooted once after its cluster is renamed. The fields use the marker's two spare words, which earlier releases ignore.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `copy_of_the_cluster_does_not_reject_the_original`
- Cost of the fix: A node counts as rebooted once after its cluster is renamed
- ID in the customer's list: FB32, FB5
