# In timestamp order, a range's backup was a state that never existed

Found by an independent test of the core, by a model.

## How it showed

With two slow links and one node down, a restored range had later writes of a client without its earlier, acknowledged ones to other keys.

## Cause

The [fix for dependency order](backup-not-one-point.md) assumed that timestamp order executes one sequence. It blocks only the key of a stable command that lacks its
third vote, and that vote can be late if it comes from a member that does not propose.

## Fix

A copy's read waits until no stable command is blocked, and meanwhile no further command becomes stable. The state then has exactly the commands up to one
timestamp. The node checks that when it takes the copy, and otherwise waits for a closing, as in dependency order.

## Failed attempt

Taking every busy range's copy at a closing was safe, but its switches failed `three_times_the_capacity_keeps_the_goodput_and_causes_no_recovery`.

## Test

`copy_in_timestamp_order_is_one_point_of_the_history`, which fails without the fix.

## Cost

The copying replica executes no new command of the range until the missing votes have arrived.

## Record

- Class: A
- State: Fixed
- Test: `three_times_the_capacity_keeps_the_goodput_and_causes_no_recovery`
- Cost of the fix: The copying replica executes no new command of the range until the missing votes have arrived
