# A stalled key admitted reads of several keys

Found by an independent test of transactions, by a model.

**Symptom.** While one range had no majority, 5,300 reads joined the queue of a stalled key of 500 kB. They held their origin's window, so transactions on other keys failed. At the end of the outage the replicas reported all values in one flush, and passed 2,000 MiB.

**Cause.** `check_part` returned for a read part before `check_queue`, and reports had no budget.

**Fix.** Read parts pass `check_queue`. The reads of the first 2 s still join, so all reports go through `views/reports.rs`, which sends only the vote once the flush or the link has no room.

**Cost.** A result without room arrives after an inquiry, at least 350 ms later.

**Test.** `stalled_key_refuses_reads_of_several_keys_at_once`, and `reports_of_one_flush_end_with_the_attempt_that_fills_their_budget`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `stalled_key_refuses_reads_of_several_keys_at_once`
