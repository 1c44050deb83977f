# A refusal of `confirm-disks` left a restored node trusted

An independent test of the operators' checks, by a model, found it before a release. A node was reverted with its marker, so it was trusted. The
command refused the true `--restored`, and advised the operator to start the missing members. One of them lacked an acknowledged write, and
formed a trusted majority with the restored node. A read returned the older value.

**Cause.** The [check for a remaining majority](earlier-restore-rejects-current-disk.md) assumed that a refusal is harmless. That holds only while
the restored replicas cannot close an epoch without a confirmation. The test of this case had been changed to expect the refusal.

**Fix.** The statement is applied without that check if it rejects a trusted replica, or a majority of an epoch, whose unverified answers suffice once
all members answer. In the remaining case, any quorum includes an intact holder of each write. No refusal advises starting a member before the
rejection, and the question and the runbook give that order. The check also covers the replicas of former members, which can be the only copy
after an interrupted move; that part has no test.

Rejected: lowering the node to unverified, which could be withdrawn. It needs a new request, and does not help if a majority was restored.

**Test.** `restored_node_is_rejected_although_its_marker_was_restored_too`, again without the option, and
`restored_majority_is_rejected_although_it_is_unverified`.

## Record

- Class: A
- State: Fixed
- Test: `restored_node_is_rejected_although_its_marker_was_restored_too`
- Cost of the fix: A wrong `--restored` for a trusted node or for a majority is final, as in 0.4.0
