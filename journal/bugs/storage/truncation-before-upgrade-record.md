# A start accepted a cut that also removed the record of the upgrade

Found by an independent test of the fixes, by a model.

**Symptom.** A segment was cut before the record of the rise to cluster version 4. After a reboot, a truthful `confirm-disks`, or a single replica, lost a write.

**Cause.** A start [treated a truncated segment as damage](start-on-truncated-segment.md) only at version 4, and took the version from the part of the log that the cut had left.

**Fix.** From a node's first start of this release, [`synced-position`](damaged-last-frame.md) exposes any cut, whatever the version. Without that file, a newest segment
that ends at its last frame counts as a dropped frame, so `confirm-disks` leaves the node unverified.

**No fix is possible** for a single replica whose log an earlier release wrote last. After large frames, such a file that is cut at a frame boundary has
[exactly the bytes](../salvage/salvage-rejects-intact-old-majority.md) that it had before the next frame, and the node must serve from those.

**Tests.** `start_treats_a_truncated_segment_as_damage_below_cluster_version_4` and `confirmation_does_not_trust_a_segment_of_an_earlier_release_that_may_be_truncated`.
Both fail without the fix.

**Cost.** A node that reboots for its upgrade after large writes can warn of a dropped frame, and then counts like one that has dropped it.

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `start_treats_a_truncated_segment_as_damage_below_cluster_version_4`
- Cost of the fix: A node that reboots for its upgrade after large writes can warn of a dropped frame, and then counts like one that has dropped it
