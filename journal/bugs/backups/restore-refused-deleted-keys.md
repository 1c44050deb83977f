# A deleted key of the target made the restore of an old backup refuse

Found by an independent test of a fix, by a model.

**Symptom.** After a `put` and a `del` on the target, `restore` refused a later backup by `9e211bb`, although the manual says that deleted keys do no harm.

**Cause.** Such a backup implies that any ID from before the cutoff may have executed, and [the check of the target](restore-ignored-removed-ids.md) refused every record of such an ID.

**Fix.** The record of an applied write conflicts only with the IDs that the backup has or lists. It denies no execution in the source, and keeps a retry from executing. Every other record is checked as before.

**Cost.** If both clusters applied an ID that the backup neither has nor lists, a retry gets the target's result instead of *expired*.

**Test.** `restore_of_an_earlier_backup_accepts_deleted_keys_but_no_cancelled_id` in `crates/epochkv/tests/upgrade/restores.rs`.

## Record

- Class: C
- State: Fixed
- Test: `restore_of_an_earlier_backup_accepts_deleted_keys_but_no_cancelled_id`
- Cost of the fix: A retry can get the target's result
