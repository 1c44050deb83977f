# A second reboot on an older copy made the right volume unusable

Found by a third independent test of the trust levels, by a model. It is a gap of the [fix of FB32](marker-of-another-continuation.md).

**Symptom.** Three nodes rebooted onto older copies, restarted until those logs were the longer ones, and rebooted again. The right volumes were then unusable, and every range stalled.

**Cause.** The second reboot lost the marker with the position at which the copy had left the right log. The new marker named a position beyond the right log's end.

**Fix.** A boot without a marker whose replicas are all unusable starts a new lineage, like one that finds the rollback itself. Its marker says nothing about the right volume.

**Rejected.** Keeping the earliest fork position across reboots would hide a later rollback to any copy from after that position.

**Still open.** If no peer and no operator has proved the rollback, as when all machines rebooted both times, the copy cannot be distinguished from the right log. Reboot
before the first start on the right volume.

No fix is possible. Let A and B be two continuations of one log, where B is longer, ran last and has the marker, and the node now starts on A. In one history B began as an older copy by mistake, and A is right.
In the other the operator restored B deliberately, clients have had writes acknowledged on it, and A is the stale volume. Every file and marker is the same in both, and serving from A loses writes in the second.

**Test.** `right_volume_is_not_rejected_after_a_second_reboot_on_a_rejected_copy`.

**Cost.** None.

The expected failure for the open case is `right_volume_is_not_rejected_after_a_second_reboot_on_an_undetected_copy`.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `right_volume_is_not_rejected_after_a_second_reboot_on_a_rejected_copy`
- Cost of the fix: None
- ID in the customer's list: FB32
