# `can-stop` permitted stopping the target of a move

A lead of the customer's list. Found by a reading of the code, by a model.

## How it showed

With one replica, `cluster can-stop` answered yes for the node to which that replica was moving.

## Cause

It looked only at the members of the current route.

## Fix

A range's coordinator reports the targets of its move. Each of them that would stop counts as one voter fewer.

## Test

`target_of_a_move_cannot_stop_together_with_a_member`.

## Cost

With three replicas, one member and the target that replaces it cannot stop together.

## Record

- Class: C
- State: Fixed
- Test: `target_of_a_move_cannot_stop_together_with_a_member`
- Cost of the fix: With three replicas, one member and the target that replaces it cannot stop together
