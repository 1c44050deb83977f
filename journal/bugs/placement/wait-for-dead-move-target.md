# After a power loss, ranges waited for the dead target of a move

Seen once by an independent test, by a model.

**Symptom.** The ranges stayed stalled although the target had been declared lost.

**Cause.** A sealer without a trusted majority asks the targets of the planned and abandoned moves. For a lost target that wait is necessary, as it is for a lost member: if the rebooted disks are older copies, the target may be the only node that knows of acknowledged writes. `cluster confirm-disks` ends it, and the runbook now says so.
But an abandoned move counted until the range's next planned change, which may never come. Only a target that was no longer active caused one.

**Fix.** From cluster version 6, a range without a pending move also runs a verification when the target of its abandoned move is reported unreachable. A later power loss then does not wait for it.

**What failed.** A verification for every abandoned move that is not retried added 15 verifications to 20 ranges beside a slow node, whose answers nobody would have missed.

**Tests.** `abandoned_move_to_an_unreachable_node_is_excluded` (`crates/control/tests/state/moves.rs`). `balancing_move_to_a_slow_node_blocks_no_repair` counted all verifications, so it now counts those beyond a run without its `Verify` command,
and requires exactly 4 in that run. The count was 4 in each of eight runs that delayed the kill by 0 to 700 ms and the split by half as much.

**Cost.** One switch and one digest per such range.

## Record

- Class: B
- State: Fixed
- Test: `abandoned_move_to_an_unreachable_node_is_excluded`
