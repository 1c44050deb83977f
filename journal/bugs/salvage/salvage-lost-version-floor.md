# A salvage evaluated version conditions without the version floor

Found by an independent test of the [earlier fix](salvage-replays-retry.md), by a model.

**Symptom.** The first chunk of a restored cluster's snapshot was damaged. The salvage applied a conditional write that had been rejected, and stored the acknowledged one as failed.

**Cause.** That chunk holds the version floor, so the replay gave a new key version 1.

**Fix.** Without that chunk, the replay skips a version condition on a key that had no record, and stores the ID of every write to such a key as expired.

**Test.** `version_condition_is_skipped_if_it_depends_on_a_lost_version_floor` fails without the fix.

**Cost.** Unless another directory has them, such an incomplete range lacks those conditional writes and their dependent writes, even if the floor was 0.

**Superseded** by [a replay that stops keys, and a merge by version](../../salvage-merges-by-version.md).

## Record

- Class: A
- State: Fixed
- Test: `version_condition_is_skipped_if_it_depends_on_a_lost_version_floor`
- Cost of the fix: Those writes are skipped, even if the floor was 0
