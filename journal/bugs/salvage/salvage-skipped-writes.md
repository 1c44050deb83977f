# A salvage dropped skipped writes that an intact directory had

Found by an independent test of the [earlier fix](salvage-replays-retry.md), by a model.

**Symptom.** A directory with a damaged chunk of request records had reached the next epoch. Beside an intact directory that had not, the salvage had 0 of 200 acknowledged puts. The intact one alone gave all.

**Cause.** Each key came from one source. Skipped writes lowered a remnant's rank only within its last epoch.

**Fix.** A key with a skipped write takes its state from the latest source without lost request records, if a [committed prefix](salvage-uncommitted-attempt.md) of that source has a write that was skipped after the key's last executed one.
Ranking by the first skipped write was rejected: it would drop every later write that only the remnant has.

**Failed attempts.** The first version took any state with a higher version. An independent test of it, by a model, found that this restored a write that was never committed, and older values if the version floor was lost.
`higher_version_that_is_not_the_result_of_a_skipped_write_is_not_copied` fails with it.
The second version required a request record of the skipped write. It copied [uncommitted attempts](salvage-uncommitted-attempt.md), and dropped writes with an
[uncommitted successor](salvage-uncommitted-tail.md), an [expired record](salvage-expired-record.md) or a [failed predecessor](salvage-inflated-version.md).

**Limit.** A `.salvaged` file does not show which writes were skipped, so it gets [only some](salvage-saved-remnant.md) back. Request records are not merged, so the retry of a permanent ID whose record was lost [still executes](salvage-lost-request-records.md).
Within one epoch, an intact replica that outranks the remnant by its skipped writes gets none of the remnant's later writes.

**Tests.** `skipped_write_is_taken_from_an_intact_directory_of_an_earlier_epoch` and `skipped_writes_are_copied_unless_a_later_write_has_replaced_them` fail without the fix.
`lost_request_record_is_taken_from_an_intact_directory_of_an_earlier_epoch` (`crates/epochkv/tests/request_ids/salvages.rs`) is the expected failure for the unmerged request records.

**Cost.** A salvage keeps such remnants and their second sources in memory until it has read every directory.

**Superseded** by [a replay that stops keys, and a merge by version](../../salvage-merges-by-version.md).

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `skipped_write_is_taken_from_an_intact_directory_of_an_earlier_epoch`
- Cost of the fix: Both ranges stay in memory
