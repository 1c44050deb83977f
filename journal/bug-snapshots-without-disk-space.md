# Snapshots needed more disk space than necessary, and errors restarted a checkpoint

FB2, FB4 and a lead of part E. An independent test of the disks, by a model, found the first two.

| Symptom | Cause | Fix |
|---|---|---|
| After one damaged frame, a node whose disk was over half full never started. | The start wrote up to 256 snapshots before it renamed the first. | A group ends at 1 MiB, as in a checkpoint, so the start needs room for one range beyond the growth of its files. |
| On a disk without room for one snapshot, the log never shrank, although most of it was unused files. | Only a finished checkpoint lowered the spare space. | A snapshot that fails for lack of space lowers it to 32 MiB with the next batch. |
| If one in a few snapshot jobs failed, no checkpoint ever ended, and the log grew without limit. | A failure made every file outdated, and restarted the checkpoint. | The checkpoint continues after 5 s. It repeats only the job's files, and writes those of ranges that have none, such as the parts of a split. |

A start that discards a replica still needs room for that replica's remnant, and exits without it: the remnant may be the last copy of the log's commands.

**Tests.** `start_with_a_damaged_log_needs_no_room_for_a_second_copy_of_all_snapshots`, `unused_segments_give_their_space_to_a_snapshot_on_a_full_disk` and
`checkpoint_ends_although_snapshot_errors_recur` (`crates/node/tests/durability/damaged_files.rs`). Each fails without its fix.

**Cost.** A start with a damaged log syncs the directory more often.
