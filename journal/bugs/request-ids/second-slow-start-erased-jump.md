# A second start with slow clocks erased a stored correction

`ids3-second-slow-start-erases-clock-jump`. Found by an independent test of the request ID fixes, by a model.

**Symptom.** Nodes started twice with clocks a day behind. A removal then took a permanent ID that was 29 s old, and its retry booked twice.

**Cause.** The first reading of a process dates every stored jump no later than itself. Under slow clocks that moved the first correction a day back, and the second
correction was not stored, because that process had given no stamp.

**Fix.** Dating a jump earlier counts like a stamp: unless the clocks settle, the next start stores its difference as a jump.

**Test.** `second_start_with_slow_clocks_does_not_age_an_id` in `crates/epochkv/tests/request_ids/removal.rs`.

**Cost.** After such starts, removals keep IDs for longer by the size of both corrections.

## Record

- Class: A
- State: Fixed
- Test: `second_start_with_slow_clocks_does_not_age_an_id`
- Cost of the fix: After such starts, removals keep IDs for longer by the size of both corrections
