# A release that would overflow its counter was answered as applied

Found by an independent test of earlier leads, by a model.

**Symptom.** With the counter at 2^63 − 1, no unit returned.

**Cause.** The additions of a return are optional, so that a deleted counter does not keep the others' units. That covered every cause of failure.

**Fix.** From cluster version 6 a release has a required operation on each leg, `ReturnUnits`, which fails only with `Overflow`. The hold then stays. An expiry still skips such a counter: it answers nobody, and failing it would keep the other legs' units for good. Waiting for exact results instead would have cost every release a wait on hot legs.

**Cost.** A return votes at once only while the counter's bounds are known, so it now waits behind an undecided put. Not timed.

## Record

- Class: A
- State: Fixed for a release; an expiry skips that counter
- Test: `release_that_would_overflow_a_counter_fails_and_keeps_the_hold`
