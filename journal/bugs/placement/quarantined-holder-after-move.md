# A range stalled when the only holder of a move's successor was quarantined

Row FA9. Found by the simulator's fresh seeds, and shown on real processes by an independent test of moves, by a model.

## How it showed

`damage-split` seed 113307439 at `2370959`: a range of three replicas stalled permanently after a move, a power loss and one damaged disk.

## Cause

A member lacked commands that it needed to close its own epoch. It asked only the members of the successor for a copy, and the one node that had them had been
removed by the move.

## Fix

The members of the local replica's epoch are donors of the last rank (`CatchUp::list_donors`).

## Test

`member_copies_from_a_node_that_a_move_has_removed_when_the_only_closer_is_quarantined`, a simulator script, and
`member_that_stops_during_a_move_copies_from_the_removed_node_at_the_latest_version`. The first stalled without the fix when it was written. Now neither does: both
fail only because no earlier member is asked.

## Cost

A catch-up may monitor the nodes of one more epoch.

## Record

- Class: A
- State: Fixed
- Test: `member_copies_from_a_node_that_a_move_has_removed_when_the_only_closer_is_quarantined`
- Cost of the fix: A catch-up may monitor the nodes of one more epoch
- ID in the customer's list: FA9
