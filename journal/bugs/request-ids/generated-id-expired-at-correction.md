# A generated ID was answered as expired just after slow clocks were corrected

Found by an independent test of the core, by a model.

**Symptom.** All clocks were 400 s behind for 6 s. Plain Redis writes that were sent up to 0.9 s after the correction got `IDEXPIRED`, a final answer with an unknown outcome.

**Cause.** The frontend dates an ID by the peers' readings, which show a correction up to a second late. The proposer already had the new time.

**Fix.** The origin answers with a refusal, which clients retry, if the ID has a time that the node announced just before the request, and that its own clock or a later time of the cluster
contradicts. That extends the [rule for a starting node](generated-ids-expired.md).

**Rejected.** Dating IDs by the own clock after its step: one clock that jumps a year ahead would then fail its node's writes.

A node whose own clock was corrected after the others' had no such evidence until its next readings. So it now refuses every expired ID that has its present time.

**Test.** `id_that_was_generated_during_a_correction_of_slow_clocks_is_not_answered_as_expired` in the simulator's regressions.

**Cost.** None measured. Those writes still need a retry.

## Record

- Class: C
- State: Partly fixed at 0.3.0
- Test: `id_that_was_generated_during_a_correction_of_slow_clocks_is_not_answered_as_expired`
- Cost of the fix: None measured
