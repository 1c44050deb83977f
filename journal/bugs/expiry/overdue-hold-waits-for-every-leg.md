# An overdue hold keeps all its units while one leg has no majority

A known issue that had no entry. A model wrote its test from the description.

**Symptom.** A hold has legs in two ranges, and the members of one are paused. The other counter still lacks its unit 5 s after the deadline.

**Cause.** One transaction ends the hold and returns the units of all legs.

**Fix.** None was tried.

## Record

- Class: B
- State: Open
- Test: `overdue_hold_returns_the_unit_of_an_available_leg_beside_a_stalled_one`, an expected failure
