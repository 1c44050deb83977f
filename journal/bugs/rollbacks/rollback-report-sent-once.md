# A link reset erased the evidence of a rollback

**Row.** The first lead of part E. An independent test of the core, by a model, reproduced it.

**Symptom.** A node was reverted with its marker. The only running node that had seen its later log position could not send to it for
35 s, or until it restarted once more. The reverted node stayed trusted, and closed an epoch with a stale member, which lost a write.

**Cause.** A peer queued one `PreviousPosition` at the first frame of a new boot, and every reset of the link dropped it. The receiver
also compared the report with the log's end at the running boot's start, which later boots can have taken past the reported position.

**Fix.** A node keeps the positions of a peer's earlier boots, and sends them first on each new link. It forgets them when the peer has
acknowledged them and has then synced two batches, so that a crash cannot undo the verdict. From cluster version 4 the metadata holds
the position at which each of the last 64 boots ended, and a report is compared with that of its boot.

**Test.** The script `report_of_a_rollback_is_repeated_after_a_link_reset`. Its partition fails without the repetition, and its restart
without the recorded positions.

**Not changed.** The lead also notes that a replica whose rollback is found at run time is not quarantined. By reading, that gives no wrong
answer: its files passed the checks of the start, so its state is an earlier true one, like that of any lagging donor, and the receiver's
trust level does not depend on the donor's. A quarantine during a transfer would also take a requested delta for a full image.

**Cost.** Up to 1 KB per metadata record. A node that restarts right after the report of an emptied directory can get it again, and then counts as rebooted.

## Below cluster version 4

An independent review of the known issues, by a model, found that this case had a fix left to try.

**Symptom.** The metadata of those versions has no field for the end positions. So a further restart, after the log had passed the reported position again, still hid the rollback.

**Fix.** Before its first batch, each start durably creates the empty file `boot-start-<boot>-<position>`. The position is the end of the previous boot, and later starts restore the list from the names.

| Risk for an intact directory | Answer |
|---|---|
| A crash before the first batch, or a file that another copy of the directory has left | The log does not list that boot, so the file is ignored and removed. |
| A start of an earlier release, a full disk, or a copy without the files | The position of a later start takes the place of the missing one. It is at least as high, so it can only miss a rollback. |
| A rebuilt log with lower positions | Its earlier boots are unusable already. |
| A downgrade, or `salvage` | All releases select the files of a data directory by name, and call it empty by its log. |
| The rise to version 4 | Its metadata record holds the restored list, and the next start removes the files. |

**Tests.** `report_of_a_rollback_counts_after_a_restart_at_cluster_version_3` in the simulator's regressions fails without the fix. The tests in `boot_start_files.rs` cover a power loss at each file operation, foreign and missing files, and their removal.

**Limit.** A start of an earlier release records nothing, and a peer of an earlier release sends its report only once. Their code cannot change.

**Cost.** Below version 4, one directory sync per start and up to 64 empty files.

## Record

- Class: A
- State: Fixed
- Test: `report_of_a_rollback_is_repeated_after_a_link_reset`
- Cost of the fix: Up to 1 KB per metadata record
