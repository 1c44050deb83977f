# A removed ID executed again after a restore into a target with slow clocks

Found by reading the code, by a model, and then reproduced on processes.

**Symptom.** A backup by `9e211bb` was restored while the target's clocks were 10 minutes or a day behind. A removed ID with a long lifetime then applied a second time.

**Cause.** For a backup [without expired IDs](bug-backup-expired-ids.md), or a salvage that may lack records, the target expires the IDs that were created before a cutoff. That was the earlier of the backup's end and the target's time.

**Fix.** The cutoff is the backup's end, unless that is over an hour ahead of the clocks of both the target and the command line. It is then the later of those.

**Limit.** If both are over an hour behind, the ID still executes again. The restore sees the same times as for a backup that ended under fast clocks. To take the end there too would expire every ID from
a right clock until that time, possibly for years, and keep the records of generated IDs for as long. To refuse would make that backup unusable.

**Cost.** After the restore of such a backup from clocks that were up to an hour ahead, IDs from right clocks are expired until its end has come. Generated IDs work.

**Tests.** In `crates/epochkv/tests/upgrade/restores.rs`: `removed_id_does_not_execute_after_a_restore_into_a_target_with_slow_clocks` and `removed_id_does_not_execute_after_a_restore_while_every_clock_is_minutes_behind`.
The expected failure is `removed_id_does_not_execute_after_a_restore_while_every_clock_is_a_day_behind`.
