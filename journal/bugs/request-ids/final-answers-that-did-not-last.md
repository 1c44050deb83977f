# *Expired* and *cancelled* did not last

FA24, FA36, and `record-expired-id-result-in-switch` and `tools-removal-imminent-after-downtime` of FC9. Found by independent tests of the upgrade, of
the known limits, of the clients' record and of the tools, by models.

**Symptom.** A write executed after `resolve` had answered *expired*: on a full node, or after a second removal. During a switch, an expired ID got
its result again. After a downtime, a removal took IDs that expired within the hour.

**Cause.** For a permanent ID, only a record keeps a write from executing. A full node answered from a read, which stores none, and a removal selected
that record like any other. The read ignored the time, and the removal measured the hour from the range's expiry time, which a downtime leaves behind.

**Fix.** `Store::find_result` answers only what lasts without a new record, so a full node refuses that `resolve`, and it takes the command's time. The
step `RemoveUnlessExempt` of cluster version 4 keeps the permanent IDs that were answered as cancelled or expired, and those that expire within an
hour of the command's time. `--include-cancelled` removes the former, so that they cannot fill a cluster permanently.

An independent test of the core, by a model, then found the same for an ID with a short lifetime that had been answered as expired: after its removal, a node with a
slow clock executed it. Those records now stay too (`short_lived_id_that_was_answered_as_expired_never_executes_after_a_removal`).

**Not changed.** A client's plain retry of a removed permanent ID executes again. It cannot be told from a new ID without the record, whose removal is
the command's purpose, and no answer has promised otherwise. The first step of the reproduction of FA24 expects the opposite.

**Tests.** In `crates/kv/tests/id_removal.rs`: `cancelled_or_expired_permanent_id_never_executes_after_a_removal`, `read_calls_no_id_expired_that_can_still_execute`,
`read_gives_no_result_after_the_lifetime` and `removal_keeps_ids_of_uncertain_age_and_those_that_expire_within_an_hour`. On processes:
`cancelled_id_stays_cancelled_unless_the_operator_includes_it`.

**Cost.** Cancelled permanent IDs stay in memory by default.

## Record

- Class: A
- State: Fixed
- Test: `short_lived_id_that_was_answered_as_expired_never_executes_after_a_removal`
- Cost of the fix: Cancelled permanent IDs stay in memory by default
- ID in the customer's list: FA24, FA36, FC9
