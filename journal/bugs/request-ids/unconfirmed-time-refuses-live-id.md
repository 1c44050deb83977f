# A node without a confirmed time refused live IDs as being in the future

Found by an independent test of the clock fixes, by a model.

**Symptom.** A node started with its wall clock over an hour behind, beside a paused peer. It refused valid IDs with a lifetime as being in the future, an error that clients do not retry.

**Cause.** While no time has a majority and the two times are over an hour apart, the node's time for new IDs is the earlier one, and `check_write` validated against it.
The simulator showed the same refusal for `resolve`, and on a running node whose clock stepped back while it had no recent readings.

**Fix.** In both states, a command that is invalid by the node's time, and valid by the time that a majority of the clocks has not passed, goes to another replica or waits.
That includes a restored expiry floor. The validation itself is unchanged, so no replica accepts a command that it refused before.

**Rejected.** Validating against the later time, by reading: one fast clock beside a stopped node would make a node accept a future ID. No attempt failed.

**Tests.** `node_that_starts_with_a_slow_clock_refuses_no_live_id` and `node_whose_clock_steps_back_during_its_pause_refuses_no_live_id` in the simulator's regressions. Both fail without the fix.
`future_id_is_refused_beside_a_wrong_clock_and_paused_nodes` passes with and without it. The case was not run again on real processes.

**Cost.** Such a write takes a further hop. While no replica has a confirmed time it times out, also if it is a duplicate or its ID is in fact in the future.

## Record

- Class: B
- State: Fixed
- Test: `node_that_starts_with_a_slow_clock_refuses_no_live_id`
- Cost of the fix: A further hop, or a timeout while no replica has a confirmed time
