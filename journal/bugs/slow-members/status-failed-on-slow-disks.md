# The status and scrapes failed on slow disks while writes succeeded

Found by an independent test of the core, by a model. It was caused by the second sync of each batch.

**Symptom.** With syncs of 850 ms, every `cluster status` and about a third of the scrapes failed, and `/readyz` answered 503. All writes succeeded.

**Cause.** A read of the status waited for the running batch and for its own. That is four syncs, against a timeout of 3 s.

**Fix.** A read for a status, a listing, the readiness or the metrics waits for its own batch for at most 1 s. Calls that confirm a change still wait for their sync.

**Failed attempt.** `51a8e63` ran a scrape's reads concurrently, which still left two batches.

**Test.** `status_waits_for_a_fast_sync_and_not_for_a_slow_one`, a unit test of the wait; it fails without the timeout. The tester's script, at 850 ms, had no failure in 4 status commands and 24 scrapes.

**Cost.** On a slow disk, a status can show a state that a crash then undoes. From about 1.5 s per sync the status still fails, as at `2370959`.

## Record

- Class: C
- State: Fixed
- Test: `status_waits_for_a_fast_sync_and_not_for_a_slow_one`
- Cost of the fix: On a slow disk, a status can show a state that a crash then undoes
