# After a brief backward step of the clocks, earlier locks outlive their TTL

Found by an independent test of [the fix for a second step](second-step-expires-keys.md), by a model. That fix caused it, and stays, because the earlier bug expired keys early.

**Symptom.** All clocks are 300 s slow for 5 s. Keys from before that step then stay for 300 s more, and `PTTL` and `GT` use that time.

**Cause.** `detect_step` takes the return for a forward step. The earlier time that it records has the slow offset, and covers also the durations that started before the backward step.

**Fix.** Not tried. A lead: remember the offset from before a backward step, and give those durations the higher of the two.

## Record

- Class: B
- State: Open
- Test: `duration_from_before_a_reverted_backward_step_ends_on_time`, an expected failure
