# After a brief backward step of the clocks, earlier locks outlive their TTL

Found by an independent test of [the fix for a second step](second-step-expires-keys.md), by a model. That fix caused it, and stays, because the earlier bug expired keys early.

**Symptom.** All clocks are 300 s slow for 5 s. Keys from before that step then stay for 300 s more, and `PTTL` and `GT` use that time.

**Cause.** `detect_step` takes the return for a forward step. The earlier time that it records has the slow offset, and covers also the durations that started before the backward step.

**Fix.** A node remembers the latest backward step until it has settled. A forward step that does not pass the earlier time covers only the starts between the two steps, so a record now has a first start too.
That earlier time is the lowest of all unsettled ones. Otherwise a wrong forward step, its revert and its repetition would end keys early.

**Limits.** The earlier rule still applies if the return passes the earlier time by over 500 ms, or if a node has restarted or lost its readings between the two steps. It also applies to an older key whose start equals one of the slow clocks, because the records are identical.

## Record

- Class: B
- State: Partly fixed
- Test: `duration_from_before_a_reverted_backward_step_ends_on_time`, `duration_from_within_a_reverted_backward_step_ends_on_time`, `repeated_forward_step_keeps_the_time_from_before_the_first_one`, and the expected failure `duration_from_before_an_exceeded_backward_step_ends_on_time`
- Cost of the fix: One more field in each step of an answer, of the log and of `AfterClockSteps`, all of version 6.
