# A series removes old chains before the new one is durable

**Found by** a review of the code, by a model.

**Symptom.** `strace` showed no `fsync` of the series' directory before the first `unlinkat`. A power loss could have kept the removal and lost the new chain.

**Cause.** A full backup of a series creates two levels of directories, and only the entry of the lower one was synced.

**Fix.** A backup or salvage syncs the entry of every directory that it creates.

**Cost.** Two more syncs per chain.

## Record

- Class: A
- State: Fixed
- Test: `cli::backup_chains::series_syncs_the_entries_of_a_new_chain_before_it_removes_an_old_one`
