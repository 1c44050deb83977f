# One clock just ahead of the old time shortened a step by up to 1 s

Found by [generated schedules of the clock](../../uncertain-clock-steps.md), in 2 of 150,000. It was not shown on real processes.

**Symptom.** A machine resumed 35 s behind as all clocks stepped by 36 s. Four of five nodes would have confirmed the expiry of earlier keys 1 s early.

**Cause.** That clock was the median for a moment. A change of up to 1 s counts as jitter at once, so the step began at the raised offset.

**Fix.** A forward step within 5 s after such a rise of over 50 ms begins at the offset before it. Delaying the rise instead would have made gaps in the readings out of ordinary jitter.

## Record

- Class: A
- State: Fixed
- Test: `clock_just_ahead_of_the_old_time_does_not_shorten_a_step`
- Cost of the fix: If the rise was jitter or a real drift, earlier keys have up to 1 s more until the step has settled.
