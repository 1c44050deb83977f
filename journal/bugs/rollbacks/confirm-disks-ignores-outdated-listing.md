# `confirm-disks --restored` ignored an outdated `--listing`

Found by an independent test of the operator's tools, by a model.

**Symptom.** After a truthful `confirm-disks --listing ID --restored 3`, node 3 was rebuilt. It restarted during a later `no-majority` stall, and the
same command line then rejected its intact disk with status 0. The ranges stayed stalled although three of the five members ran again.

**Cause.** The command checked `--listing` only while it listed a node. Otherwise it rejected the named nodes' current boots, also without `--listing`.

**Fix.** While no node is listed, `--restored` is refused with status 3. `--none-restored` still changes nothing then, with status 0. The listing is
checked before the named nodes, so an outdated command no longer advises emptying the directory of a node that is down. No other command takes a listing. No attempt failed.

**Rejected.** Refusing only a `--listing` that differs would still reject the disk if the option is omitted.

**Cost.** `--restored` works only during `unverified-disks`, which is its only documented use.

**Not changed.** The ID covers the boots of the listed nodes. It does not cover a trusted node that `--restored` names, which is not listed.

**Test.** `disk_is_not_rejected_while_no_node_is_listed`, in `crates/epochkv/tests/faults/confirm_disks.rs`.

## Record

- Class: B
- State: Fixed
- Test: `disk_is_not_rejected_while_no_node_is_listed`
- Cost of the fix: `--restored` works only during `unverified-disks`
