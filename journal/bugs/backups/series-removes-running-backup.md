# A series run removed a running backup

**Found by** an independent test of the latest fixes, by a model.

**Symptom.** A run of this release removed the directory of a running `backup --series` of 0.4.0, which then failed with `No such file or directory`. `--keep-chains 1` did the same to a concurrent full backup of any release.

**Cause.** The [removal of killed runs](failed-runs-fill-the-volume.md) took a free lock for a dead writer, but 0.4.0 creates `unfinished` without a lock. The removal of old chains looked for no writer at all.

**Fix.** A writer puts a line into `unfinished` once it has the lock, and only such a file shows that its writer has died. A chain stays while a writer holds a lock in it.
Where no lock shows the state, as in S3, with 0.4.0, or on a volume without locks, a run protects its chain for 24 hours from its start.

**Rejected.** Keeping such chains for good would let killed runs fill the destination. `--full-every` as the limit would protect nothing when it is shorter than a backup.

## Record

- Class: C
- State: Fixed
- Test: `series_keeps_a_recent_run_of_a_release_that_takes_no_lock`, `keep_chains_removes_no_chain_while_its_writer_runs`
- Cost of the fix: One sync per backup, and one listing per removed chain. A killed run without a lock delays the removal of its chain until a full backup after those 24 hours.
