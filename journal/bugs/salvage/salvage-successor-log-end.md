# `salvage` ignored an uncertain end of a move's target

Found by reading, in an independent test of the tools by a model. It was not shown on real processes.

**Symptom.** The old members' directories hold an accepted closing that moves a range, and a target's log has lost the end in which it opened the next epoch. `salvage` would exit with 0 without that epoch's writes.

**Cause.** A majority of the successor's members must show that they have not opened it. That check did not apply [the rule for uncertain ends](salvage-truncated-segment.md).

**Fix.** It does now. A log with a current [synced position](../storage/damaged-last-frame.md) already counted as damaged in this case.

**Test.** `uncertain_end_of_a_move_target_leaves_the_range_incomplete`, which fails without the fix.

**Cost.** After a power loss during a move, `salvage` can need one more directory of the new members.

## Record

- Class: A
- State: Fixed
- Test: `uncertain_end_of_a_move_target_leaves_the_range_incomplete`
- Cost of the fix: After a power loss during a move, `salvage` can need one more directory of the new members
