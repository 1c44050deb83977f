# A move switched to targets that had deleted their copies

FA11. An independent test of the moves, by a model, found it.

## Symptom

A move was abandoned because one of its five targets was down. The other four finished their copies, reported them, and deleted them 15 s
later. The next attempt switched at once, and the range did not serve for 13 to 17 s.

## Cause

A learner's report counted until a link reset or the next epoch. It belonged to no attempt and no copy.

## Fix

A plan with a new ID clears the reports. A report expires after 10 s, which is before the learner deletes its copy. A learner that does not
follow a donor answers an offer as not ready, which withdraws its report; a slow node drops its copy within one attempt. No format changes.

## Tests

`abandoned_moves::move_waits_for_a_new_copy_of_a_learner_that_was_ready_in_an_abandoned_attempt` in the simulator's regressions fails
without the fix. A unit test in `range/ready_learners.rs` covers the expiry and the withdrawal.

## Cost

One more message per second and unfinished copy. A move waits while its coordinator visits the range less often than every 10 s.

## Record

- Class: A
- State: Fixed
- Test: `move_waits_for_a_new_copy_of_a_learner_that_was_ready_in_an_abandoned_attempt`
- Cost of the fix: One more message per second and unfinished copy
- ID in the customer's list: FA11
