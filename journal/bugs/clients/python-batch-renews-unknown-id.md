# A Python batch replaced an ID after an unknown outcome

An independent test of earlier leads, by a model, found it. After a clock correction, one node refused an add's ID as a future one, and the
connection broke. A node whose clock was still fast executed the same ID and answered unknown. The client then sent a new ID, and the
counter rose by 2.

**Cause.** The refusal only marked the request. The ID was replaced after the next fully answered attempt, whatever had happened in between.

**Fix.** The replacement skips every request that an attempt may have executed. `Client._write` is the only other renewal, and makes it only
if all attempts were refused. The Rust client never replaces an ID.

**Test.** `test_batch_keeps_an_id_that_a_later_attempt_may_have_executed`.

## Record

- Class: A
- State: Fixed
- Test: `test_batch_keeps_an_id_that_a_later_attempt_may_have_executed`
- Cost of the fix: None
