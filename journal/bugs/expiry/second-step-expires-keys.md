# A second step of the clocks expired all earlier keys

Found by an independent test of deadlines, by a model. After a short error of -20 s, a step of +3600 s deleted 12 of 12 keys with a duration of 1800 s.

**Cause.** The time from before a forward step covered only the durations that had started since the previous step.

**Fix.** It covers all earlier starts. A ninth unsettled step is merged with the eighth instead of being dropped.

**Cost.** A key from before a backward step and its correction expires late by that step, until the correction has settled.

## Record

- Class: A
- State: Fixed after 0.4.0
- Test: `duration_keeps_its_time_through_a_forward_step_after_earlier_steps`
- Cost of the fix: A key from before a backward step and its correction expires late by that step, until the correction has settled.
