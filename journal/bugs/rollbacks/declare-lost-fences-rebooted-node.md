# `declare-lost` fenced a running, rebooted node without `--force`

A remaining case of [FB10](../placement/membership-guards.md). Found by an independent test of the operator's tools, by a model.

**Symptom.** Two of three nodes rebooted with intact disks, and the third was gone. A mistyped `cluster declare-lost 2` made node 1 fence
node 2. Fencing is final, so every range stayed stalled, also after `confirm-disks`.

**Cause.** The guard counted only the trusted replicas of a node that does not vote. After a reboot they are unverified.

**Fix.** It counts every replica that is not unusable. By reading, no other command has the mistake: `can-stop` refuses any member of a range without
a voting majority, and `drain` and `remove` do not read the trust level. No attempt failed.

**Cost.** To fence a running node with an unverified replica, stop it or pass `--force`.

**Test.** `running_node_with_an_unverified_disk_is_not_declared_lost`, in `crates/epochkv/tests/faults/confirm_disks.rs`.

## Record

- Class: B
- State: Fixed
- Test: `running_node_with_an_unverified_disk_is_not_declared_lost`
- Cost of the fix: Stop such a node, or pass `--force`
- ID in the customer's list: FB10
