# A past `fast_clocks_from_s` used up the repair of a range

A lead of an independent test of the request ID fixes, by a model.

**Symptom.** With the setting at or before the present, the repair reopened no time, and a corrected setting then had no effect. The manual advised an earlier time.

**Cause.** A range reopens only once, and keeps every time from the setting on closed.

**Fix.** A range treats a setting that leaves no time for a generated ID like a missing one, and logs its warning.

**Test.** `past_time_of_fast_clocks_does_not_prevent_a_later_repair` in `crates/epochkv/tests/upgrade/future_horizon.rs`.

## Record

- Class: C
- State: Fixed
- Test: `past_time_of_fast_clocks_does_not_prevent_a_later_repair`
- Cost of the fix: See the entry
