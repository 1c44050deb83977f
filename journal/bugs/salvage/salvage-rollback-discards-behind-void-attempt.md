# A salvage's rollback discards writes behind an attempt that had no effect

**Found by** an independent test of salvage, by a model. It is a regression of commit 44cb95fd, which no release has.

**Symptom.** An attempt was queued on one key, and its other key never admitted it. An unrelated partial transaction started the rollback, which discarded 501 writes behind that attempt. They were acknowledged 10 s before the first copy.

**Cause.** `find_cutoffs` cut the keys of every attempt that lacked a part, unless its logged outcome was void. `resolve_queues` voids one without an outcome, and an aborted one has changed no key.

**Fix.** Neither kind cuts a key. `find_cutoffs` evaluates the queues without the voided attempts, and cuts at a later applied part only if that then fails. The checksum still verifies the result.
The property test demanded a strict prefix of each key's history, which was this bug. It now permits the absence of an unsettled transaction that another key lacks, and takes each request's status from its record.

**Cost.** A rollback evaluates the queues once more. If an older copy lacks the part of an attempt that was applied, and no directory has the outcome, the later writes are evaluated without it, as in a salvage without a rollback.
That [can apply an aborted transaction](salvage-applies-aborted-transaction.md), so those keys are listed as ambiguous.

## Record

- Class: A
- State: Fixed
- Test: `rollback_keeps_writes_after_an_attempt_that_lacks_a_part_and_an_outcome`, `rollback_keeps_writes_after_an_aborted_attempt_that_lacks_a_part`
