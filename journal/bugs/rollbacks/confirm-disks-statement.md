# A truthful `confirm-disks` lost a write

**Row.** FA34, and this command's part of FA25. An independent test of the trust levels, by a model, found both triggers.

| Symptom | Cause | Fix |
|---|---|---|
| `--restored 3` exited with 0 and ignored node 3, which was reverted with its marker and so trusted. It confirmed two stale nodes, and the three dropped a write. | The command called only the unverified nodes of stalled ranges, and a node lowered only its unverified replicas. | The named nodes are called first, and reject every replica that has not named their running boot. If one does not answer, nothing is changed. If one still counts in a stalled epoch afterwards, as a resumed memory image or an earlier release does, nothing is confirmed. |
| `--none-restored` confirmed a node that had started on an older copy after the operator read the list. | The answer was applied to whichever nodes stalled a range at that moment. | The list has an ID, made of its boots, and the answer needs it as `--listing`. |
| By reading, a refusal by a later node gave status 3, "no effect", after earlier nodes were confirmed. | The last error selected the status. | After the first possible effect a failed call gives status 4. |

**Rejected.** A list of the intact node IDs does not notice a node that restarts on another directory. Keeping `--listing` optional leaves the
documented command unsafe, and the command line has no place in which to remember what it has shown.

**Tests.** `restored_node_is_rejected_although_its_marker_was_restored_too` and `node_that_restarts_after_the_listing_is_not_confirmed`, in
`tests/faults/confirm_disks.rs`. Both fail without the fix. The status after a partial effect has no test. The scripts that found the bug
answer without `--listing`, which is now refused, so they were also run with the ID added.

**Cost.** A script that runs `--none-restored` or `--restored` must first read the ID. A node that is named as restored is rebuilt even if it
had recovered in an earlier boot.

## Record

- Class: A
- State: Fixed
- Test: `restored_node_is_rejected_although_its_marker_was_restored_too`
- Cost of the fix: A script that runs `--none-restored` or `--restored` must first read the ID. A node that is named as restored is rebuilt even if it had recovered in an earlier boot
- ID in the customer's list: FA25, FA34
