# One start of the damaged node made a salvage drop all skipped writes

Found by an independent test of the [fix](salvage-skipped-writes.md), by a model.

**Symptom.** A node with a damaged snapshot started once without a majority. A salvage with an intact directory then had 0 of 200 acknowledged puts.

**Cause.** The start had saved the remnant. That file took precedence over the equal replay of the set-aside snapshot, and does not show which writes were skipped.

**Fix.** A replay with the same digest replaces the file. Without one, the file's expired request records stand for the skipped writes, and a key is copied if its state in a [committed prefix](salvage-uncommitted-attempt.md) is the result of one.

**Limit.** Without the replay, a skipped write stays lost if its record has expired, if the second source has not logged its execution, or if versions and stamps do not prove it to be the later one.
A full fix needs the positions and closings in the file, which is a new format, and was not tried.
The expected failure is `skipped_write_is_copied_into_a_saved_remnant_after_a_skipped_write_that_had_failed`.

**Test.** `skipped_write_is_copied_into_a_saved_remnant` (`crates/epochkv/tests/request_ids/skipped_writes.rs`) fails without the fix.
`skipped_writes_are_copied_unless_a_later_write_has_replaced_them` again expects the write in a saved remnant.

**Cost.** A salvage computes the digests of a saved remnant and its replay.

**Superseded** by [a replay that stops keys, and a merge by version](../../salvage-merges-by-version.md).

## Record

- Class: A
- State: Fixed
- State at 0.3.0: Partly fixed. [Row 24](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `skipped_write_is_copied_into_a_saved_remnant`
- Cost of the fix: Two digests per saved remnant
