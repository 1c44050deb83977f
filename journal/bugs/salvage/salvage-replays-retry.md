# `salvage` applied a logged retry a second time

Found by an independent test of the [earlier fix](salvage-lost-request-records.md), by a model.

**Symptom.** A client retried a write after a checkpoint, and the snapshot's chunk of request records was then damaged. The salvage had the write twice, or an overwritten value again.
A logged `resolve` of an applied ID became a cancellation.

**Cause.** A duplicate is logged like a first attempt. The replay executed it on a store without its record.

**Fix.** The sound chunks bound the lost interval of the request table. The replay skips a command without a record in that interval, unless its ID is later than the snapshot, and stores the ID as expired.
A write that had failed could succeed after a skipped one, so only unconditional puts and deletes follow on that key. Skipped writes do not count toward the remnant's rank.

**Open.** An ID's time may be an hour ahead. If such an ID's first retry after the snapshot arrives within about 2 s of that time, it equals a new ID from a right clock, and executes again.
Skipping those too would drop up to an hour of all acknowledged writes whenever the last chunk is damaged. The expected failure is `id_of_a_fast_clock_is_skipped_if_its_first_retry_arrives_at_its_embedded_time`.

**Tests.** `logged_retry_is_not_applied_to_a_snapshot_that_has_lost_its_record` fails without the fix. `crates/kv/tests/lost_records.rs` covers the rules.

**Cost.** Such an incomplete range also lacks the first attempts that cannot be told from retries, and the dependent writes of their keys.

**Superseded** by [a replay that stops keys, and a merge by version](../../salvage-merges-by-version.md).

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `logged_retry_is_not_applied_to_a_snapshot_that_has_lost_its_record`
- Cost of the fix: Ambiguous writes are skipped
