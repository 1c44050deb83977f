# `salvage` exits with 0 on an older copy of a directory

**Open; no fix is possible from the directories.** Part of FA31 (K16). The manual admitted it, and `salvage_older_copy.py` among the known issues shows it.

**Symptom.** Of a bare majority of directories, one is an older copy and the other belongs to a node that was down for the later writes. `salvage` exits with 0 without those writes.

**Two histories with the same input.** Three nodes stop, and node 2's directory is copied.

| History | Afterwards | `salvage` of the copy and of node 3's directory |
|---|---|---|
| 1 | Nothing runs. | The copy equals node 2's directory. This is an intact majority, for which the manual promises status 0. |
| 2 | Nodes 1 and 2 start, and acknowledge a write. | The same bytes, but the write is missing. |

| Other evidence | Why it does not decide |
|---|---|
| File times, or a record of a clean stop | They are equal in both histories. |
| The marker | It is on node 2's machine until its next reboot, and `salvage` reads directories that were collected from several machines. |
| Every member's directory | An operator who had them would give them. Requiring them, or an option that states that none is a copy, ends the promise for history 1, and adds no knowledge. |

**What `salvage` claims.** With status 0 it prints, also in its JSON, that the backup is complete "provided that the directories are the nodes' latest ones". A directory that a start has found
rolled back does not count. Neither does one that lacks the boot that a later epoch names for it, or one whose segments are older than its [synced position](../storage/damaged-last-frame.md).
A range is incomplete if [another directory has logged a commit](salvage-ignores-lost-replica.md) that the majority lacks.

**The remaining limit has ended** with [a refusal](../../restore-refuses-what-it-cannot-know.md).

## Record

- Class: A
- State: Fixed
- State at 0.3.0: Open. [Row 4](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `tools/salvage_older_copy.py`
- ID in the customer's list: FA31
