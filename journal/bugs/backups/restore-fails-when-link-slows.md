# A restore fails on a link that slows down

**Found by** an independent test of the fixes to backups, by a model.

**Symptom.** When the link dropped from 400 to 5 Mbit/s, the restore of 160 MB ended after 33 s with status 4, and its target was used up.

**Cause.** The [window](restore-fails-on-slow-link.md) shrinks only with results, so up to 64 MiB that were submitted at the old rate waited for longer than their timeout.

**Fix.** A restore's records are idempotent, and have no timeout of their own. The restore fails if none has a result for 30 s, or for `--timeout` if that is longer.
Sending a record again after its timeout would have added copies behind the same queue.

**Cost.** That error does not name the last refusal, and always has status 4. An import keeps its timeouts, which its request IDs need, and resumes from its checkpoint.

**Remaining.** With three nodes, the original case no longer failed, but had not finished after about 400 s, although its values need 256 s. The probable cause is that keepalives time out
behind the queue: the records are then sent again, and a duplicate makes the restore read everything back. A steady 2 Mbit/s is untested.
The restore also fails on a link that still carries bytes, if no record passes it in 30 s. The loader sees only results, so a fix needs the client to report the progress of its uploads; that was not built.

## Record

- Class: B
- State: Partly fixed
- Test: `cli::slow_link::restore_finishes_although_its_records_wait_behind_a_link_that_has_slowed_down`, and the expected failure `restore_finishes_although_each_record_needs_longer_than_its_timeout`
