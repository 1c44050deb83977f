# The files of failed backups ended a series for good

**Found by** an independent test of the backups, by a model. A review, by a model, found the unit without a timeout.

**Symptom.** One full backup failed for lack of space. Its files stayed, so every later run failed too, and added more. A failed `backup DIRECTORY` could not be repeated. A run that hung stopped the timer without a failed unit.

**Cause.** Only a later successful full backup removed an unfinished chain, and only after days. A oneshot service has no default timeout.

**Fix.**

- A backup or salvage that fails removes its range files and the directories that it has created. In S3 it does so only before its request for the manifest, which can take effect late.
- A writer locks its file `unfinished`. A series first removes the unfinished backups whose lock is free. It renames each before, so a writer behind another machine's locks fails.
- A series also removes surplus chains before a full backup. A run that was killed between its manifest and its removal would otherwise leave no room for the next one.
- Before it saves the manifest, a backup checks that its files exist and have their sizes.
- The unit has `TimeoutStartSec=4h`.

**Failed attempt.** The first version left files: the thread that synced a file outlived the failed round, and renamed the file after the removal. That thread now only syncs.

**Rejected.** Removing every directory without a manifest would destroy a backup that has lost only that file, or is being copied. A heartbeat would work in S3 too, but depends on clocks.

**Cost.** One listing per backup, and one per kept chain and full backup. The objects of a killed run stay in S3 until their chain is old. The failed runs of 0.4.0 have no file `unfinished` or [an empty one](series-removes-running-backup.md), and stay as long.

## Record

- Class: B
- State: Fixed
- Test: `failed_backup_removes_its_files_and_directories`, `series_removes_the_files_of_a_killed_run_and_not_those_of_a_running_one`, `series_removes_surplus_chains_before_a_full_backup_needs_their_space`, `backup_that_lacks_an_uploaded_file_fails_and_can_be_repeated`, `timer_unit_ends_a_run_that_hangs`
