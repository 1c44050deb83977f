# The large-switch tests fail on a busy machine

Row FD2, first half, found in repeated runs of the fault suite: 7 of 24 failed. With all 12 tests at once on three shared cores, 4, 8 and 3 failed in three runs.

## Cause

The tests cut links, and raise `failure_timeout_ms` so that no recovery seals the epoch before 60,000 commands are in flight. Three timers could still seal it. The
sealer's log was then too short, or the successor had the old protocol. The accounting of the commands passed in those runs.

| Timer | Seen |
|---|---|
| A node that stalled for 150 ms at a time became slow, whatever `failure_timeout_ms` was | 14 of the 15 failures sealed early. Each of the 10 with a printed reason had `slow or distant`, and each of the 3 with counters had `node_slow`. |
| A command was stuck after 10 s, although its silent proposer was not yet suspected | In a passing run |
| The test's own timeout left 9 s for a setup that takes 6 to 7 s in dependency order, and over 10 s under load | In passing runs |

The remaining failure was a retry without a result in 60 s, in a run that took twice as long as the others because another cluster shared the cores.

## Fix

- The limits on a node's stalls grow in proportion to a raised `failure_timeout_ms`, and a command is not stuck within three such timeouts. Nothing changes at or below the default.
- The tests set `failure_timeout_ms` to 600 s instead of 18 s, which exceeds all of their waits. Their commands, faults and assertions are unchanged. The survivors now always recover
  without a suspicion; the benchmark `large_switch` still runs the same scenario with the default.

The limits on distance do not grow, because they follow from the time that an epoch's opening may take.

## Tests

`stalls_far_below_a_raised_failure_timeout_cause_no_switch` and `command_is_not_stuck_before_its_silent_proposer_could_be_suspected`, in
`crates/simulator/tests/failure_detection.rs`. Both fail without the fix. The 12 large-switch tests then passed 20 runs in a row, all at once on three shared
cores, in a debug build and at load averages of 69 to 440 on 32 cores.

## Cost

A cluster with a raised `failure_timeout_ms` keeps a slow member voting for longer. The fix also caused [endless switches](../slow-members/raised-timeout-switch-loop.md), which are fixed.

## Record

- Class: D
- State: Fixed
- Test: `stalls_far_below_a_raised_failure_timeout_cause_no_switch`
- Cost of the fix: A cluster with a raised `failure_timeout_ms` keeps a slow member voting for longer
- ID in the customer's list: FD2
