# A skipped write that had failed made a salvage drop a later one

Found by an independent test of the [fix](salvage-skipped-writes.md), by a model.

**Symptom.** A conditional put failed, a put of `free` applied, and a conditional put of `bob` applied. The replay skipped the first and the last. With an intact directory that had `bob`, the salvage gave `free`.

**Cause.** The remnant raises a key's version over its skipped writes, also the failed ones. A key was copied only if its version in the second source was higher.

**Fix.** The key is copied from a [committed prefix](salvage-uncommitted-attempt.md), without a comparison of versions. No other fix was tried.

**Test.** `skipped_write_is_copied_after_a_skipped_write_that_had_failed` (`crates/epochkv/tests/request_ids/skipped_writes.rs`) fails without the fix.

**Cost.** None beyond that of the prefix.

**Superseded** by [a replay that stops keys, and a merge by version](../../salvage-merges-by-version.md).

## Record

- Class: A
- State: Fixed
- Test: `skipped_write_is_copied_after_a_skipped_write_that_had_failed`
