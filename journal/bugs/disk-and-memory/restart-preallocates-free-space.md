# After a restart on a full disk, the log preallocates the last free space

Found by an independent test of capacity, by a model. It was a regression of [the fix for deletes on a full disk](deletes-leave-disk-full.md), and is in no release.

**Symptom.** A node with 9 to 13 MiB free was restarted, and created a second segment file of 4 to 10 MiB for a log of under 250 kB. In one of seven runs no space was left, and the log waited until space was freed.

**Probable cause.** The log receives its spare space with the first checkpoint after a start. Until then it prepares a file as large as its segments, and only unused files count as surplus, not that one.

**Failed attempt.** Removing an oversized new file at an urgent truncation passed the test below. But in two of two runs on real processes the second file stayed, once with no space left. Probably a segment had already started in it. The change was withdrawn.

**Not tried.** Setting an urgent spare space before the first sync of a start on a full disk.

**Tests.** The expected failure `log_of_a_full_disk_releases_an_oversized_new_file` (`crates/storage/tests/log.rs`) shows only that the log keeps such a file. A fix also needs a restart of a real process with 12 MiB free.

## Record

- Class: C
- State: Open
- Test: `log_of_a_full_disk_releases_an_oversized_new_file`
