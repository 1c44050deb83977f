# A snapshot that the log did not vouch for was trusted

FA5. An independent test that exchanged files between directories, by a model, found both cases. Each needs an operator's wrong copy.

**Symptom.** A trusted node served the values of an abandoned continuation of its log. In an upgrade from version 1, a peer's snapshot hid acknowledged writes, and the replicas diverged
in a cluster that was `healthy`.

**Causes.** A checkpoint identified each file by its log position alone, and positions repeat after a rollback. The check of the file's boot needed the batch at that position, which the checkpoint truncates. A
version 1 header names no writer, and any position after the checkpoint passed.

**Fix.** Since cluster version 4 a checkpoint also logs the boot of each file, and a file of another boot is set aside. A version 1 file that the checkpoint does not list at its position makes
the directory unverified, like a possible rollback, so it cannot prove that a write is absent. Discarding such a file was rejected: an interrupted checkpoint of the first release leaves them too, and must open whole.

**Tests.** `snapshot_of_another_boot_at_the_position_of_the_checkpoint_is_not_used` and `version_1_snapshot_that_the_checkpoint_does_not_list_is_not_trusted`
(`crates/node/tests/durability/damaged_files.rs`). Each fails without its fix.

**Cost.** About 11 bytes per file in each checkpoint. A version 1 node that was stopped during a checkpoint starts as after a reboot.

## Checkpoints below version 4

The first fix left every directory open until its first checkpoint at version 4.

| Checkpoint | Fix | Test |
|---|---|---|
| Of this release, below version 4 | Its record lists each range twice, first with the boot. Earlier releases collect the entries in a map, and so keep the second. | `snapshot_of_another_boot_is_not_used_below_cluster_version_4` |
| Of an earlier release, after this one has started | The first start requests a checkpoint, which also rewrites every file of version 1. | `first_start_logs_the_boots_of_the_snapshots_of_an_earlier_release` |
| Of an earlier release, at that first start | A file whose boot the checkpoint's metadata does not list is set aside. | `checkpoint_without_boots_rejects_the_file_of_a_boot_that_has_not_run_on_the_log` |

The last rule must not discard the sound files that a start keeps after damage to the log, whose boots may be lost. So it skips files of removed or unusable
replicas, a log with a checkpoint record after a gap, and a list of 1,024 boots. A separate file with the boots was rejected, because it cannot change atomically with the checkpoint.

**Cost.** One checkpoint per node at the upgrade.

**No fix is possible** for two kinds of file that replace one of an earlier release's checkpoint, have exactly its position, and arrive before this release's first checkpoint has ended.
In each row the two directories have the same log, and headers with the same position and writer. The log has no digest of the file, so refusing the first would refuse every upgrade of the second.

| Wrong file | Sound file |
|---|---|
| A peer's file of version 1, which names no writer | The node's own file of version 1 |
| A file that boot X wrote after the directory was copied, while X ran | A file that X wrote before it stopped; the log no longer shows where X ended |

**Failed attempt.** A trial build made a directory unverified if it had any version 1 snapshot, also one that the checkpoint lists. Three intact nodes of the first release were stopped, and two
were upgraded and started. They answered no read within 60 s; without the rule the whole test takes 4 s. The rule thus stalls an ordinary upgrade with one node down. It also still loads the wrong file, because
it cannot discard the sound one. It was not kept, and `bare_majority_with_snapshots_of_the_first_release_serves_after_the_upgrade` in the upgrade suite guards that upgrade.

The expected failure is `version_1_snapshot_at_the_position_of_a_checkpoint_without_boots_is_not_used`.

## Record

- Class: A
- State: Upgrade step
- State at 0.3.0: Partly fixed. [Row 2](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `snapshot_of_another_boot_at_the_position_of_the_checkpoint_is_not_used`
- Cost of the fix: About 11 bytes per file in each checkpoint
- ID in the customer's list: FA5
