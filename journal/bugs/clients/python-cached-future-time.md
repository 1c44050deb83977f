# Python's writes were refused after a clock correction

An independent test of the clients, by a model, found it. After the nodes' clocks had been two hours ahead, writes were refused as invalid
for 10 s.

**Cause.** The client kept its reading of the cluster's time whatever the nodes answered.

**Fix.** The refusal of a future ID expires the reading. A write with a generated ID, of which no attempt had an effect, is repeated once
with a new ID. The Rust client renews its reading every second, and is unchanged.

**Test.** `test_reading_from_before_a_clock_correction_fails_no_write`.

## Record

- Class: C
- State: Fixed
- Test: `test_reading_from_before_a_clock_correction_fails_no_write`
- Cost of the fix: See the entry
