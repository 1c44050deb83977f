# An interrupted restore looks healthy, and is backed up

**Found by** an independent test of backups, by a model.

**Symptom.** After `restore` was killed, `cluster status` exited with 0, and a scan found 38,400 of 400,000 keys. The timer then backed up that cluster, and the next `restore` of the series loaded 25,442 keys with status 0.

**Cause.** Only a restored deadline marked a restore, and no backup looked at that mark.

**Fix.** `restore` marks every range with `StartRestore` before its first other write, and always ends with `ResumeExpiry`. A node refuses a backup's copy of a marked range, also for the command of an earlier release.
`salvage` calls such a range incomplete. A backup also fails if a whole restore has run between two of its copies, which the rise of the version floor shows. A series [refuses the replacement cluster](copy-takes-over-series.md) too.

**Cost.** Two more commands per range and restore. The mark needs cluster version 6, so `restore` refuses an earlier target unless it has `--accept-earlier-version`. That option keeps the way back to release 0.4.0.
A mark through a restored deadline, which version 5 has, was rejected: its nodes would still give a backup. Reads and `export` still answer on a marked cluster: they are the only way to get its data out.

## Record

- Class: A
- State: Fixed
- Test: `cli::histories::restore_without_deadlines_is_reported_and_gives_no_backup_until_it_has_finished`, `cli::histories::backup_that_spans_a_restore_fails`, `upgrade::histories::restore_into_version_5_is_refused_before_any_write_unless_it_is_accepted`; `unfinished_restore_into_version_5_gives_no_backup` is the expected failure below cluster version 6
