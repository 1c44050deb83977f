# One uncommitted command made a salvage drop the skipped writes of its key

Found by an independent test of the [fix](salvage-skipped-writes.md), by a model.

**Symptom.** 400 acknowledged decrements took a counter from 500 to 100, and only the leader logged one more. A salvage of that leader and a damaged directory gave 500.

**Cause.** The second source had executed the uncommitted command, so its state was the result of no skipped write.

**Fix.** The key is copied from a [committed prefix](salvage-uncommitted-attempt.md). No other fix was tried.

**Test.** `skipped_write_is_copied_without_the_uncommitted_write_that_follows_it` (`crates/epochkv/tests/request_ids/skipped_writes.rs`) fails without the fix.

**Cost.** None beyond that of the prefix.

**Superseded** by [a replay that stops keys, and a merge by version](../../salvage-merges-by-version.md).

## Record

- Class: A
- State: Fixed
- Test: `skipped_write_is_copied_without_the_uncommitted_write_that_follows_it`
