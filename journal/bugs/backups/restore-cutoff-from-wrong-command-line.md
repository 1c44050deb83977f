# A wrong clock of the command line set a restore's cutoff

Found by an independent test of a fix, by a model.

**Symptom.** A machine whose clock was a day ahead took a backup with `9e211bb` and restored it. Every new UUIDv7 was then expired, and the records of generated IDs filled the node. After a backup under a slow clock,
the retry of a removed ID applied again.

**Cause.** The cutoff was the backup's end, which that release and `salvage` take from the command line's clock. [An earlier fix](restore-cutoff-from-slow-target.md) let the same clock confirm it.

**Fix.** The cutoff is the later of the target's time and the backup's end. The restore refuses before any write if the target's time is over 30 s before that end, or over 30 s from the command line's.
`--expire-ids-before` replaces the cutoff, since no correction of a clock changes a backup's end.

**Rejected.** To detect a slow backup by the times of its request records. It may have none, and nothing else tells it from an old backup.

**Cost.** With such a backup, the retry of a write from after it is expired instead of executed, unless the option gives the true end. A backup that ends up to 30 s ahead expires new IDs for that long.

An independent test of this fix, by a model, found that a starting endpoint reported no time, so the command line compared its clock with itself. The restore now waits for that time, and
`restore_through_a_starting_node_waits_for_the_time_of_the_cluster` fails without the wait.

**Limit.** With one of three nodes down, the endpoint's wrong clock can pass for the cluster's, so one machine can supply both times. No fix was attempted for that. If the clocks of the backup, the target and the command line are all behind and agree, or the option is too early, an ID can execute again. If the last two are equally far ahead, IDs from right clocks are expired until that time.

**Tests.** In `crates/epochkv/tests/upgrade/restores.rs`: `backup_by_a_fast_command_line_expires_no_new_id`, `removed_id_does_not_execute_after_a_backup_by_a_slow_command_line` and
`restore_of_an_earlier_backup_into_a_target_with_fast_clocks_is_refused`.
`removed_id_does_not_execute_after_a_backup_and_a_restore_under_equally_slow_clocks` is the expected failure for three clocks that are equally behind.

**The remaining limit has ended** with [a refusal](../../restore-refuses-what-it-cannot-know.md).

## Record

- Class: A
- State: Fixed
- State at 0.3.0: Partly fixed. [Row 20](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `backup_by_a_fast_command_line_expires_no_new_id`
- Cost of the fix: Retries of writes after the backup are expired
