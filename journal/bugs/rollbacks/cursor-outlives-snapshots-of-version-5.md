# A cursor of version 6 outlives a return to disk snapshots from before the upgrade

**Found by** an independent test of the fixes to backups, by a model.

**Symptom.** A cluster returned to its disks of 0.4.0, and was upgraded again. A cursor of the discarded time was accepted after 18 s, and 4 keys of the watcher stayed wrong.

**Cause.** Both histories restart at version 5, which lists no restart, and a rolling upgrade adds none. So the cursor names none, or one that the new history has not tracked.

**Options.** None has been built.

| Option | Obstacle |
|---|---|
| Each replica lists its first tracked epoch | Replicas adopt version 6 on different sides of a switch, so valid cursors would expire at each change of the source. |
| It lists its first few epochs, and cursors name a middle one | A lagging source cannot check the cursor, and every snapshot needs the list. |
| The configuration log records an ID at the rise, and cursors include it | It seems sound, but needs a command, a field of the directory, and watches that wait for it. |

## Record

- Class: A
- State: Open
- Test: `upgrade::histories::cursor_expires_at_a_return_to_disk_snapshots_from_before_the_upgrade`, an expected failure
