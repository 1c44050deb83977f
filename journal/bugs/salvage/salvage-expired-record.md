# A salvage dropped skipped writes whose request records had expired

Found by an independent test of the [fix](salvage-skipped-writes.md), by a model.

**Symptom.** Writes with IDs of 60 s took 20 counters from 500 to 0. After 100 s more, a salvage of an intact and a damaged directory gave 500.

**Cause.** A key was copied only if the intact replica had the skipped write's request record, which it deletes at the expiry.

**Fix.** The key is copied from a [committed prefix](salvage-uncommitted-attempt.md) by the write's position in the log. No other fix was tried.

**Test.** `skipped_write_is_copied_after_its_request_record_has_expired` (`crates/epochkv/tests/request_ids/skipped_writes.rs`) fails without the fix.

**Cost.** None beyond that of the prefix.

**Superseded** by [a replay that stops keys, and a merge by version](../../salvage-merges-by-version.md).

## Record

- Class: A
- State: Fixed
- Test: `skipped_write_is_copied_after_its_request_record_has_expired`
