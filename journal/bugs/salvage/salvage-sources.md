# `salvage` used a foreign file, ignored intact ones, and stopped at a file's error

FA17. Found by an independent sweep of injected file faults and by a test of review leads, both by models.

**Symptom.** One snapshot of another cluster outranked four intact directories. Keys were reported as missing although their intact
snapshot was in the directory, set aside after one read error. `EUCLEAN`, or `EIO` on an open, ended the command without a backup.

**Cause.** The replay kept the records of every rejected file, and the plan ranked them by an epoch number of another cluster. The survey
listed only files with their original names. Only `EIO` and `EBADMSG` of a read counted as damage.

**Fix.** The salvage reads a directory through a view. In it, a file that cannot be opened and a snapshot of another cluster fail as damage.
A `.salvaged` file is skipped if a set-aside snapshot of its range is foreign. For each start that has set files aside, the directory is
replayed again with those files under their original names, and the results are remnants: they never make a range complete. A
`damage` line lists the files.

**Tests.** In `durability/damaged_files.rs`: `salvage_reads_intact_files_that_a_start_has_set_aside`,
`salvage_takes_nothing_from_a_snapshot_of_another_cluster` and `salvage_continues_after_a_file_that_cannot_be_opened`.

**Cost.** One more replay, and its memory, per start that has set files aside. A snapshot of cluster version 1 names no cluster, so a foreign one is not
recognized.

## Record

- Class: A
- State: Fixed
- Test: `salvage_reads_intact_files_that_a_start_has_set_aside`
- Cost of the fix: One more replay, and its memory, per start that has set files aside
- ID in the customer's list: FA17
