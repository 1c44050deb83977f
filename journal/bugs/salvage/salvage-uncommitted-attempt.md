# A salvage replaced an acknowledged write by uncommitted attempts

Found by an independent test of the [fix](salvage-skipped-writes.md), by a model.

**Symptom.** Only the leader logged two decrements of 500. The next epoch acknowledged a put of 0, and rejected the retries of both. A salvage of the old leader and a damaged directory gave 498.

**Cause.** The second source had executed its log's tail, which the epoch's closing had dropped. Its writes were matched with the skipped ones by request ID, which all attempts share.

**Fix.** A replay with lost request records retains each closing with its log, and for each key the epoch and instance of the first skipped write since the last executed one.
The second source executes that closing, or without it nothing more, so its state is a committed prefix. A key is copied if the prefix has that instance.
Only in the remnant's last epoch, which has no chosen closing, do all logged commands count, as they do for the remnant itself.

**Failed attempts.** The [two earlier rules](salvage-skipped-writes.md), by version and by request record.

**Test.** `uncommitted_attempt_of_a_skipped_write_is_not_copied` (`crates/epochkv/tests/request_ids/skipped_writes.rs`) fails without the fix.
`crates/kv/tests/lost_records.rs` covers a lost version floor, and a key that a later image has replaced.

**Cost.** Such a replay keeps those logs in memory. A leaderless source that cannot execute the closing, because it is too far behind, contributes only the commands whose execution it has logged.
A second source that exists only as a `.salvaged` file contributes nothing unless its command count proves it to be a prefix. No earlier source is then tried.

**Superseded** by [a replay that stops keys, and a merge by version](../../salvage-merges-by-version.md).

## Record

- Class: A
- State: Fixed
- Test: `uncommitted_attempt_of_a_skipped_write_is_not_copied`
- Cost of the fix: Closed logs stay in memory
