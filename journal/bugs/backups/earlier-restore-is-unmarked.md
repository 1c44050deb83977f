# An interrupted `restore` of 0.4.0 into upgraded nodes looks healthy

**Found by** an independent test of the fixes to backups, by a model.

**Symptom.** After the command was killed, `cluster status` and `backup` exited with 0, and the series then restored 43,008 of 200,000 keys.

**Cause.** The client marks a restore as unfinished, and 0.4.0 does not.

**Fix.** Every restore first reads the target's request records, which nodes at cluster version 6 [refuse to an earlier client](earlier-command-line-drops-transactions.md). So it ends before any write.

**Cost.** A target of version 6 needs the new executable. A target below that version has no mark, so `restore` [refuses it by default](interrupted-restore-is-healthy.md).

## Record

- Class: A
- State: Fixed
- Test: `upgrade::earlier_command_line::restore_of_release_0_4_0_is_refused_at_version_6_before_any_write`
