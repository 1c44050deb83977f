# A refused balancing move blocked a repair

The first half of FB13. An independent test of the moves, by a model, found it.

## Symptom

A balancing move waited for a full node in one region. A member in another region died, and was never replaced, although its region
had a spare with room.

## Cause

The planner approved all replacements of a range as one move, and one refusal abandons the whole move.

## Fix

From cluster version 4, a move contains only the replacements of the highest urgency: lost and unreachable members, then draining ones,
then balance. The rest is planned when that move is recorded.

## Tests

`moves::repair_is_planned_without_the_balancing_that_a_full_node_refuses` in `crates/control/tests/state` fails without the fix.

## Cost

A range that needs several kinds of replacement takes up to three switches instead of one.

## Record

- Class: B
- State: Fixed
- Test: `repair_is_planned_without_the_balancing_that_a_full_node_refuses`
- Cost of the fix: A range that needs several kinds of replacement takes up to three switches instead of one
- ID in the customer's list: FB13
