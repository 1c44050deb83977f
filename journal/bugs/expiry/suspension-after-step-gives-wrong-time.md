# A suspension during an unsettled clock step added its length to remaining times

Found by an independent test of the clients, by a model.

**Symptom.** All clocks stepped by 60 s, and one machine was then suspended with its clocks for 12 s. Its `PTTL` of an earlier key was 12 s too high. After a rolling restart all nodes had that error, and `PEXPIRE GT` dropped an extension.

**Cause.** The earlier time is an offset from the monotonic clock, which had stopped. The record still counted as observed, so it overruled the correct ones.

**Fix.** A suspension or a [gap in the readings](step-seen-late-gives-wrong-time.md) lowers a node's records to the origin `Interrupted`, so those of any uninterrupted peer replace them.
Adding the measured pause instead would let one peer's monotonic clock end a duration.

That alone failed in generated schedules, because a resumed node answers probes before it knows of its suspension. So records also count as interrupted if their sender's wall clock is behind, or has stepped since its last readings.

**What remains.** 10 of 6,000 generated schedules fail, each with too long a remaining time. Two of them are expected failures in the test.

- After a step during a suspension of over 15 s, the node's uncorrected wall clock can be the median, and it records a second step. Ignoring a change of the pause's length would hide a real step of that length, and end keys early.
- A backward step as long as the suspension hides it from both checks of the wall clock.
- By reasoning, not by a test: an isolated node cannot measure a suspension, and takes one of over 15 s for a step.

The finder also measured an error of 0.7 s after 24 restarts and reboots at round trips of 100 ms. No fix was attempted.

## Record

- Class: A
- State: Partly fixed
- Test: `remaining_times_are_true_after_generated_steps_and_interruptions`, `remaining_times_are_true_after_a_step_during_a_long_suspension`, `remaining_times_are_true_after_a_backward_step_as_long_as_a_suspension`
- Cost of the fix: One more origin in the answers and the log of version 6
