# A node kept a corrected time for its request IDs

Found by the simulator: seed 9730 of the `default` family, after the fix of [delayed clock readings](delayed-clock-readings.md).

## How it showed

All clocks were 80 days ahead, and were corrected while a node was paused. Three seconds after the pause, a node still generated request IDs of the wrong
time, which every node refused as invalid.

## Cause

A node keeps the cluster's time while it lacks a majority of fresh readings, even if its own clock has just shown that the time may have changed. Ignoring
delayed readings lengthened that interval by up to 3.5 s.

## Fix

If the own clock has stepped away from the cluster's time, and no majority of readings has counted for 5 s after that, a node without such a majority announces
no time for IDs. It then acts as after a start: frontends use the machine's clock, and an expired ID of that clock is refused, so that the client retries.

## Test

`time_from_before_a_step_of_the_own_clock_gives_no_ids_without_a_majority_of_readings` in `crates/node/src/wall_clock.rs`. The seed passes with this change alone.

## Cost

A node whose clock alone jumps while it hears no majority generates IDs from that clock, until it hears one.

## Record

- Class: B
- State: Fixed
- Test: `time_from_before_a_step_of_the_own_clock_gives_no_ids_without_a_majority_of_readings`
- Cost of the fix: A node whose clock alone jumps while it hears no majority generates IDs from that clock, until it hears one
