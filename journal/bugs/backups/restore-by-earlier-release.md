# A removed ID executed again after a restore by an earlier release

Found by an independent test of the tools, by a model.

**Symptom.** A cluster of version 2 removed a long-lived ID and was backed up. The executable of `9e211bb` or 0.2.0 restored the backup into a cluster of version 4, and a retry of the ID applied again.

**Cause.** Such a backup does not list the removed IDs. The command line makes up for that: it tells the target that every earlier ID without a record is expired. Earlier releases do not, and the nodes accepted their records.

**Fix.** `RestoreRequest` has the field `restores_id_sets`, and a node refuses every record of a backup without it. That includes the version floor, which is a restore's first write, so the target stays unchanged.

**Rejected.** To make the node assume the IDs. It sees neither the manifest nor the end of a restore, and the first release does not even send the backup's time.

**Cost.** Upgraded nodes refuse every earlier release's `restore`, also of a backup without removals, and also before the rise.

**Limit.** An earlier release that restores into its own cluster leaves no trace for a later upgrade. The operator repeats the removal with `--repeat-version-2`, as for any [hidden removal](../request-ids/removed-ids-without-trace.md).

**Test.** `restore_by_an_earlier_command_line_is_refused` in `crates/epochkv/tests/upgrade/restores.rs`.

## Record

- Class: A
- State: Upgrade step
- State at 0.3.0: Partly fixed. [Row 19](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `restore_by_an_earlier_command_line_is_refused`
- Cost of the fix: Upgraded nodes refuse an earlier release's `restore`
