# A drain waited indefinitely for a slow member

An independent test of the core, by a model, found it.

## How it showed

One of three members was slow. The drain of another moved no range and exited with 4, and neither the command nor the status named the slow member.

## Cause

The drain of a bare majority needs an unnamed member that holds the current epoch (`keeps_majority`). A slow member postponed its catch-up while the others were a majority, so it never became a holder.

## Fix

A slow member catches up while its range has a bare majority with a draining member (`is_bare_majority_draining`). It still does not vote, and `keeps_majority` is unchanged.

Rejected by reasoning: counting a member that runs but has no copy. The loss of the target could then leave the range with one copy.

## Test

`slow_member_catches_up_for_a_drain`, a simulator script, fails without the fix. The reproduction on real processes passes.

## Cost

A slow node copies those ranges during the drain, which proceeds at its speed. The status does not name it as the cause of that wait.

## Record

- Class: C
- State: Fixed
- Test: `slow_member_catches_up_for_a_drain`
- Cost of the fix: A slow node copies those ranges during the drain
