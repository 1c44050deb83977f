# A verification waited for one paced snapshot per range

Found by timing the stages of the booking benchmark, by a model. It was caused by [the shared digest jobs](digest-job-per-range.md).

**Symptom.** On 45 nodes with 900 ranges, the comparison of the replicas after the load took 20 s in three runs, against 1 to 2 s at `2370959`.

**Cause.** A node started its next digest job only when the previous one had ended. The worker runs jobs in order, so during a checkpoint each digest waited for a snapshot, which is paced on purpose.

**Fix.** A node starts the jobs for all waiting states together, once the previous round has ended. It still holds at most two states per range.

**Test.** `round_starts_all_waiting_states_once_the_previous_round_has_ended`. It fails with one job per round.

**Cost.** A checkpoint waits for a whole round, as at `2370959`.

## Record

- Class: C
- State: Fixed
- Test: `round_starts_all_waiting_states_once_the_previous_round_has_ended`
- Cost of the fix: A checkpoint waits for a whole round, as at `2370959`
