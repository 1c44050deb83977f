# The retry of a pipeline with large stored results never executed on a busy key

Found by an independent test of the [reservations](../../reserved-bytes.md), by a model. No release had it.

**Symptom.** 300 `ONCE id GETEX` of a 64 KiB value were retried while transactions used the key. The retries timed out.

**Cause.** A batch that joins a queue copied the stored result of every step, and had to reserve that. The largest reservation is 16 MiB.

**Fix.** A batch ends once it has returned 1 MiB, so the later steps never execute. At cluster version 6 their results are neither copied nor reserved.

**Cost.** None.

**Test.** `queued_batch_reserves_only_the_stored_results_before_its_end`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `queued_batch_reserves_only_the_stored_results_before_its_end`
