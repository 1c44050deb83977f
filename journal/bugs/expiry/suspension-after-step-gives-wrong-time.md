# A suspension during an unsettled clock step added its length to remaining times

Found by an independent test of the clients, by a model.

**Symptom.** All clocks stepped by 60 s, and one machine was then suspended with its clocks for 12 s. Its `PTTL` of an earlier key was 12 s too high. After a rolling restart all nodes had that error, and `PEXPIRE GT` dropped an extension.

**Cause.** The earlier time is an offset from the monotonic clock, which had stopped. The record still counted as observed, so it overruled the correct ones.

**Fix.** A suspension or a [gap in the readings](step-seen-late-gives-wrong-time.md) lowers a node's records to the origin `Suspended` or `Interrupted`, so those of any uninterrupted peer replace them.
Adding the measured pause instead would let one peer's monotonic clock end a duration.

That alone failed in generated schedules, because a resumed node answers probes before it knows of its suspension. So records also count as interrupted if their sender's wall clock is behind, or has stepped since its last readings.

**The second fix.** 10 of 6,000 generated schedules still failed. [An exhaustive check](../../uncertain-clock-steps.md) found more, and these causes:

| Cause | Fix |
|---|---|
| After a suspension, the old readings and the lagging own clock split a step in two (seed 87) | The node gives no time until new readings agree. |
| A backward step hid the suspension from both checks of the wall clock (seed 373) | A peer's first answer after a silence counts as `Suspended`. |
| An isolated node measured no suspension, and took it for a step | An old reading shows a pause too, beyond a tenth of its age. |
| Restarted peers answered first, and could not show the pause | The step waits for another peer. Without one, it is `Suspended`. |
| The log kept the monotonic offset from before the suspension, so a restart brought the error back | A changed offset is logged. |

A node refuses the replies that depend on a `Suspended` record.

**What remains.** A suspension that no clock shows still makes the remaining times of earlier keys too high, until the step has settled:

- No peer runs throughout it, and the clocks step back by its length, or the process restarts before it reaches a peer. Refusing whenever all peers have restarted would cover the first case, but also follow every reboot of a majority.
- The only peer that answers was suspended for as long, while the node was isolated.

The finder also measured an error of 0.7 s after 24 restarts and reboots at round trips of 100 ms. No fix was attempted.

## Record

- Class: A
- State: Partly fixed
- Test: `remaining_times_are_true_after_generated_steps_and_interruptions`, `no_short_schedule_ends_a_duration_early_or_reports_a_wrong_remaining_time`, and the expected failure `suspension_of_the_only_running_node_and_an_equal_backward_step_give_no_wrong_remaining_time`
- Cost of the fix: Three more origins in the answers and the log of version 6. A resumed node can refuse deadlines and remaining times for up to 8 s, and those of earlier keys until the step has settled if all its peers have restarted.
