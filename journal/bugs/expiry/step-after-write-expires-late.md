# Keys from just before a forward step expired late by that step

Found by an independent test of the clocks, by a model. It was a regression of the logged measurements, and release 0.4.0 expired these keys on time.

**How it showed.** All clocks stepped forward by 60 s within 2 s of a write with a duration of 30 s. Two of three nodes then restarted in turn, and the key expired 60 s late. A member that got the write only after the step had the same effect, through the copies from it.

**Cause.** The comparison converted a measurement's end with the present time, which had the step, while the deadline kept the earlier time. After a restart or a copy only that Unix time remained. Backups got it too.
The majority's measurements did not replace it, because no correction runs during a step.

**Fix.** The comparison, the logged estimate and the summaries use the time of the deadline. A member also replaces its late measurement during a step, if those of a majority show that the deadline needs no correction.

A step is not subtracted where that could make an end early:

| Case | Why | What remains |
|---|---|---|
| The duration ends after the step has settled | The deadline has the present time by then | A majority restarts, and the step is reverted afterwards: the key is late by it |
| Only an upper bound of the step's length is known | The end would be early by that error | The key can be late after a restart or a copy |
| A backup is taken before the comparison, within about 2 s of the write | The target can have the stepped clocks | On a target with the earlier time, the key is late by the step |

Deferring the comparison until the step has settled was rejected without a build. It keeps every measurement for ten minutes, and copies would restart their durations with each boot.

**Reruns on processes.** The restart after the step passed in 2 of 2 runs, and so did the restart after an isolation. In the variant with an isolation, a pause and a kill, one run passed, and one had 1 of 8 keys late by the step.
Only the second build excluded uncertain steps. So the isolated node probably had only a bound when it compared its measurement, and a copy spread that end. I did not trace it, and it has no test.

**A lead that did not repeat.** In one run of that test, a majority was paused for 12 s right after an acknowledged write, and `PTTL` was 12 s too high on all nodes. In 54 simulated runs, a majority of five was paused 1 to 200 ms after
the write was sent. All 39 writes with a response ended on time. Of the other 15, 6 ended late, as a write does that reaches most replicas late. The cause of that one run is unknown.

## Record

- Class: B
- State: Partly fixed
- Test: `duration_from_just_before_a_forward_step_ends_on_time_after_a_rolling_restart`, `late_measurement_during_a_forward_step_delays_no_expiry_after_copies`, `end_of_a_duration_from_before_a_step_has_the_earlier_time`, and the expected failure `long_duration_from_just_before_a_reverted_step_ends_on_time_after_a_restart`
- Cost of the fix: 8 bytes per measurement, and a lookup of the unsettled steps per deadline.
