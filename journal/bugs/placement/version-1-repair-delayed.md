# The repair of a version 1 horizon came too late

Found by the simulator's fresh seeds.

## How it showed

New request IDs were still expired a minute after the clocks were right.

## Cause

The horizon's timer restarted even if the clocks were not yet usable, so the repair waited for another interval. And a clock's drift from an early, inexact reading
counted as a jump, which restarted the 30 s of steady time.

## Fix

The timer starts only when the clocks are usable. The repair waits for 30 s without a step between two readings; settling still compares with a fixed reference.

## Failed attempts

Fixing only the timer left the false jump, which another seed then showed.

## Test

`repair_of_a_version_1_horizon_does_not_wait_for_horizon_interval_ms`, which fails without the fix, and `step_restarts_the_steady_time_and_drift_does_not`.

## Cost

None.

## Record

- Class: B
- State: Fixed
- Test: `repair_of_a_version_1_horizon_does_not_wait_for_horizon_interval_ms`
- Cost of the fix: None
