# One wrong clock in a bare majority refuses new deadlines

A known issue that had no entry. A model wrote its test from the description.

**Symptom.** Two of five nodes are down, and the clock of a third is 20 s behind. A write with a duration gets no result. With an error of 10 s it applies.

**Cause.** Every majority includes the wrong clock, so the passed time and the present time are over 15 s apart. The node then refuses deadlines, which could be late by that error.

**Fix.** None was tried.

## Record

- Class: B
- State: Open
- Test: `bare_majority_sets_a_deadline_beside_a_clock_that_is_20_s_behind`, an expected failure
