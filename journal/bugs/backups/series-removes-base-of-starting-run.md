# A series run failed because another one had removed its chain

**Found by** an independent test of the latest fixes, by a model.

**Symptom.** Two of 201 overlapping runs with `--keep-chains 1` failed with `failed to canonicalize path`. The series stayed whole.

**Cause.** A run chooses its base before it claims its directory. Another run finished a full backup in between, found no writer in the old chain, and removed it. In S3 nothing looked at the base again, so by the code
the increment would have been saved without it.

**Fix.** An increment reads its base's manifest again before it saves its own. A run whose write fails on a file starts again if a later chain has a finished backup, because only the writer of that can have removed its chain.

**Rejected.** An earlier claim shortens the window, but the other run's check and its removal are not atomic either. A lock on the series would let a paused run block all others, and S3 has none.

**Cost.** One further read per increment.

## Record

- Class: C
- State: Fixed
- Test: `increment_whose_chain_a_concurrent_run_removes_continues_the_new_chain`
