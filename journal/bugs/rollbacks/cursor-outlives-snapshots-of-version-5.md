# A cursor of version 6 outlives a return to disk snapshots from before the upgrade

**Found by** an independent test of the fixes to backups, by a model.

**Symptom.** A cluster returned to its disks of 0.4.0, and was upgraded again. A cursor of the discarded time was accepted after 18 s, and 4 keys of the watcher stayed wrong.

**Cause.** A cursor named the range's latest restart. Both histories restart at version 5, which lists no restart, and a rolling upgrade adds none. So the cursor named none, or one that the new history had
not tracked, and both were accepted.

**Fix.** A cursor names the boot of the source of its first key, and expires unless the range has named that boot. Every boot of the discarded time began after the copies were taken, so the new history
has never named it, whenever it was upgraded. What is unknown is refused.

| Option | Result |
|---|---|
| Each replica lists its first tracked epoch | Replicas adopt version 6 on different sides of a switch, so valid cursors would expire at each change of the source. |
| It lists its first few epochs, and cursors name a middle one | A lagging source cannot check the cursor, and every snapshot needs the list. |
| The configuration log records an ID at the rise, and cursors include it | It seems sound, but needs a command, a field of the directory, and watches that wait for it. |
| **The cursor names a boot, and each replica lists the boots that its epochs have named** | Chosen. A boot outlasts switches, so replicas need not agree on where the list starts. It needs no command and no wait. |

**Two further gaps** had the same effect, or would have expired valid cursors:

- A call that was opened below version 6 kept issuing cursors that name nothing. Its source now sends its boot at the rise.
- A checkpoint logs the cluster version at its end. A start therefore replayed a closing from the middle of a checkpoint as one of version 1, and did not list it. The replay now uses the log's last version.
  One of 114 scripted schedules showed that, and none of 700 seeds.

**Cost.** Four bytes per former boot in each replica and snapshot, at most 1,280, and the same in one item per call. A cursor has no epoch number any more, and expires after 320 further boots of its range.
A valid one expires if its source leaves the range before another replica has heard of version 6. Cursors that were issued below version 6 still name nothing: one of the discarded time has the same
bytes as a valid one, and refusing all would expire every watch at the upgrade.

## Record

- Class: A
- State: Fixed
- Test: `upgrade::histories::cursor_expires_at_a_return_to_disk_snapshots_from_before_the_upgrade`, `call_from_below_version_6_names_a_boot_after_the_rise`, `cursor_outlasts_a_switch_during_a_checkpoint_and_a_restart`, and the expected failure `cursor_of_version_5_expires_at_a_return_to_disk_snapshots`
