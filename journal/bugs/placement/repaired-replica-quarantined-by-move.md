# A repaired replica became unusable through the move that removed it

Found by the simulator's fresh seeds.

## How it showed

The only node that had executed a move restarted, was quarantined, and so gave nobody the successor. The range stalled permanently.

## Cause

The replica had once been lost, and was repaired. The successor names no boot of its node, so the record of the old loss applied to it again.

## Fix

A replica that executes the closing of its own move keeps its trust level. It owes the successor no vote, and each later epoch that has it as a member is
checked against the loss again.

## Failed attempts

Exempting every replica that is no member also exempted copies from before the loss. 82 of a million seeds then failed the check of lost votes.

## Test

`repaired_replica_stays_a_donor_after_the_move_that_removes_it`, a simulator script. It stalls without the fix.

## Cost

None.

## Record

- Class: B
- State: Fixed
- Test: `repaired_replica_stays_a_donor_after_the_move_that_removes_it`
- Cost of the fix: None
