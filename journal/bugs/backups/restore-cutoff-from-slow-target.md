# A removed ID executed again after a restore into a target with slow clocks

Found by reading the code, by a model, and then reproduced on processes.

**Symptom.** A backup by `9e211bb` was restored while the target's clocks were 10 minutes or a day behind. A removed ID with a long lifetime then applied a second time.

**Cause.** For a backup [without expired IDs](backup-expired-ids.md), or a salvage that may lack records, the target expires the IDs that were created before a cutoff. That was the earlier of the backup's end and the target's time.

**Fix.** The restore refuses if the backup's end is ahead of the target's time. See [the cutoff's present rule](restore-cutoff-from-wrong-command-line.md).

**Failed attempt.** To take the backup's end unless it was over an hour ahead of both the target and the command line. If both were over an hour behind, the ID still executed again, and a fast command line expired new IDs.

**Tests.** In `crates/epochkv/tests/upgrade/restores.rs`: `removed_id_does_not_execute_after_a_restore_into_a_target_with_slow_clocks` and `removed_id_does_not_execute_after_a_restore_while_every_clock_is_minutes_behind`.
The case of the failed attempt is `removed_id_does_not_execute_after_a_restore_while_every_clock_is_a_day_behind`.

**The remaining limit has ended** with [a refusal](../../restore-refuses-what-it-cannot-know.md).

## Record

- Class: A
- State: Fixed
- Test: `removed_id_does_not_execute_after_a_restore_into_a_target_with_slow_clocks`
- Cost of the fix: The restore is refused until the clocks agree
