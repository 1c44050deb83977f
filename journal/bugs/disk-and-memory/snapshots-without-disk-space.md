# Snapshots needed more disk space than necessary, and errors restarted a checkpoint

FB2, FB4 and a lead of part E. An independent test of the disks, by a model, found the first two.

| Symptom | Cause | Fix |
|---|---|---|
| After one damaged frame, a node whose disk was over half full never started. | The start wrote up to 256 snapshots before it renamed the first. | A group ends at 1 MiB, as in a checkpoint, so the start needs room for one range beyond the growth of its files. |
| On a disk without room for one snapshot, the log never shrank, although most of it was unused files. | Only a finished checkpoint lowered the spare space. | A snapshot that fails for lack of space lowers it to 32 MiB with the next batch. |
| If one in a few snapshot jobs failed, no checkpoint ever ended, and the log grew without limit. | A failure made every file outdated, and restarted the checkpoint. | The checkpoint continues after 5 s. It repeats only the job's files, and writes those of ranges that have none, such as the parts of a split. |

**Remaining case.** A start still exits if it has no room for a remnant, or for the snapshots that replace a damaged log. The error now names the damage and the two remedies.
Running on would not restore the replica:

1. The damaged files may be the last copy of an acknowledged write, which the node cannot know before it has a peer's complete image. So it may delete neither them nor their remnant.
2. That image is about as large as the remnant that did not fit, and needs its size twice. So the replica could never be rebuilt, and the damaged files never be removed.
3. After damage to the log, every replica needs such an image. After damage to one snapshot, the other replicas could run, but the log could never be truncated, because it holds the
   lost replica's commands. Its log would then stop at the end of the same free space.

| Option | Why not |
|---|---|
| Set every file aside, which needs no space, and start empty | `salvage` can read such files, but the running cluster cannot. If they hold a range's last copy, it is then out of reach also after the disk has grown. The node could not be rebuilt either (2). |
| Remove each segment once its records are in snapshot files | Every segment mixes all replicas, so none is free before the last file is written. The frames after the damage are in no file. |
| Wait for space in the start | The node serves nothing meanwhile, as with the restarts of a supervisor, and the error with its remedies would be less visible. |

The start therefore refuses, and keeps every record. The same directory starts once the disk has room.

A disk of the [documented size](../../../docs/internals/storage.md#disk-space) has room for a damaged log, and for the remnants of `min_free_disk_bytes` of damaged snapshots.
`start_with_a_damaged_log_names_the_lack_of_disk_space_and_succeeds_with_more` checks the error, and `tests/known_issues/tools/remnants_need_disk_space.py` shows the exit.

**Tests.** `start_with_a_damaged_log_needs_no_room_for_a_second_copy_of_all_snapshots`, `unused_segments_give_their_space_to_a_snapshot_on_a_full_disk` and
`checkpoint_ends_although_snapshot_errors_recur` (`crates/node/tests/durability/damaged_files.rs`). Each fails without its fix.

**Cost.** A start with a damaged log syncs the directory more often.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `start_with_a_damaged_log_names_the_lack_of_disk_space_and_succeeds_with_more`
- Cost of the fix: A start with a damaged log syncs the directory more often
- ID in the customer's list: FB2, FB4
