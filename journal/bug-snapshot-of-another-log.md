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

**Limit.** The checkpoint of an earlier version has no boots. Until its first checkpoint at version 4, a node accepts a wrong file of its own, or a version 1 file of a peer, that has exactly the listed position.
An earlier release's checkpoint holds only that position, so it is the same for both files. Rejecting a file whose boot the metadata does not list was considered. It would also discard the sound files that a start
keeps after damage to the log, whose boots are lost, and it misses a copy that was taken while its boot ran. A separate file with the boots would cover only this release's checkpoints below version 4, and was not built.
