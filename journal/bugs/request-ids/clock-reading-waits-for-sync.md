# Slow disks let expired request IDs execute

Found by an independent test of [an earlier fix](delayed-clock-readings.md#a-lasting-delay), by a model.

**Symptom.** With syncs of 700 ms on a majority, about 150 of 320 IDs executed for the first time 1 to 3 s after their lifetime. All clocks were right.

**Cause.** Gossip was encoded with its clock reading and then waited for up to two syncs. The receiver dates a reading by its arrival, and the round trips do not include that wait.

**Fix.** Gossip still waits, but gets its reading when it leaves.

**Failed attempt.** Sending gossip ahead of the sync also passed the new test. It changed the timing of every run, after which eight scripted schedules failed, so it was not kept.

**Test.** `slow_syncs_execute_a_live_id_and_no_expired_one`, which fails without the fix. In two runs of the finder's script, none of the 320 IDs executed.

**Limit.** Until a boot's first sync has ended, all its frames wait for that sync, and so does its first reading.

**Cost.** None measured.

## Record

- Class: A
- State: Fixed
- Test: `slow_syncs_execute_a_live_id_and_no_expired_one`
- Cost of the fix: None measured
