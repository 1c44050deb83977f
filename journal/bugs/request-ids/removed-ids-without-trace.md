# IDs with a lifetime executed again after a removal

FA37, and `core-mixed-case-future-id` of FA20. Found by independent tests of the upgrade and of the core, by models.

**Symptom.** An ID that was removed under cluster version 2 executed again after the upgrade, and `resolve` called its write cancelled. So did an ID
with a lifetime of 100 years. A UUIDv7 of next month executed if its letters had mixed case.

**Cause.** Version 2 kept no trace of a removal, and a later removal that selected nothing added none. An expiry after 2106 does not fit in 32 bits, so
the ID was silently permanent. The check of an ID's time parsed only one letter case.

**Fix.** Every range of a removal adopts its interval and cutoff, whatever it selects ([later](empty-removal-expired-ids.md) only with `--repeat-version-2`). Nodes and `request-id create` refuse a lifetime that ends after 2106;
a duplicate of such an ID that has a record still gets its result. The check parses any letter case.

**Second fix.** An independent check of this file, by a model, pointed out that such a removal raised `complete_since_s`. If no purge, reopening or later removal can explain that value
(`Store::has_untraced_removal`), the coordinator at version 4 proposes `AdoptRemovedIds` for the whole range, as `--repeat-version-2` does. The test is
`id_that_the_second_release_removed_is_not_cancelled_after_an_upgrade` in `upgrade/stored_data.rs`. The removal's prefix is unknown, so all keys of that range lose the answer *cancelled*.

**Failed attempt.** Each node stored the time of its rise from version 2, and every `complete_since_s` from before it counted as a removal. That covers a removal behind a purge. But clusters that had only purged
tombstones then answered *expired* for unused permanent IDs: 10 of 637 seeds of the family `oldest-upgrade` failed the check that no ID expires early. It could pass only with an exemption in that
check, so it was withdrawn. It would also miss clusters that are at version 3 already.

**Limit.** The operator must still repeat the removal in these cases:

- The range has purged a tombstone at some time, and has had a compaction over 10 minutes after the removal or a purge for memory after it.
- The range was reopened, or has the trace of a later removal.
- A node of an earlier release gives the answer.

Two executions under version 2 show that no exact rule covers the first case. In the first, `booking-1` sets a key and is removed. In the second, an ID that has since expired made the same write, and `booking-1` was never sent. The
removal also sets `complete_since_s`, but so does a purge of tombstones. With a purge in both, the stores are equal. So `resolve` of `booking-1` says *cancelled* in both, which is wrong in the first,
or in neither. Only the operator knows which it was, and `--repeat-version-2` states it.

**Tests.** `removal_without_a_selected_record_leaves_its_trace` and `lifetime_that_ends_after_2106_is_refused` in `crates/epochkv/tests/request_ids/removal.rs`;
`lifetime_that_would_make_an_id_permanent_is_refused` and `validation_names_the_parameter_and_its_value` in `crates/kv/tests/examples.rs`.

**Cost.** A removal switches every range of its prefix once, and `resolve` of an unknown permanent ID there then answers *expired* instead of *cancelled*.

## Gaps of the automatic trace

An independent test of that fix, by a model, found these.

**Symptom.** A retry of a removed ID executed twice on an idle range in the 60 s before its sweep, and after a downtime of three days. Clocks that were briefly fast at the upgrade made new IDs with
lifetimes above an hour expire. A backup or a salvage from before the adoption lacked the trace.

**Cause.** The range served while it lacked the trace. Its cutoff came from unsettled clocks, capped at a day after the expiry time, which is too early after a downtime and too late under fast clocks.

**Fix.** A range refuses what it cannot answer yet. While the trace is missing, a replica refuses a `resolve` of a permanent ID and every command with a long-lived ID, unless the ID has a
record, and proposes the trace itself. The cutoff is set only by clocks that have settled, or that are within 120 s of the expiry time. Until then the trace has an *open* cutoff, which a purge cannot hide, and
long-lived IDs stay refused. Backups and salvages carry an open trace, which the restored cluster closes [during the restore](../backups/restore-returned-before-cutoff.md).

**Rejected.** To treat every range that might have had a removal in the same way, as in the failed attempt above. Every upgraded cluster that has deleted a key could then never cancel a permanent ID again,
and would expire its unsent long-lived IDs. That breaks a promise for clusters that have never run a removal, so it is the worse bug.

**Tests.** `crates/epochkv/tests/upgrade/removed_ids.rs`, and `id_that_the_second_release_removed_is_not_cancelled_after_a_salvage` in `upgrade/stored_data.rs`.
The finder's script for the downtime ends with that refusal, because it waits for less than `clock_settling_ms`; the first of those tests replaces it.

**Cost.** Once, in a range that had such a removal and was idle or down, new IDs with a lifetime of over an hour are refused for up to `clock_settling_ms` of steady clocks. Those that were created before the end of that time are then expired.

The expected failure for a removal that a later one hides is `id_that_the_second_release_removed_is_not_cancelled_after_another_removal` in `upgrade/stored_data.rs`.

**Mixed case.** A further independent test, by a model, found that a removed ID in mixed letter case still executed twice before the trace was complete. The refusal took that spelling for a permanent ID, and the
execution used the lowercase one. Both now use the ID's slot. The test is `long_lived_id_needs_the_complete_trace_in_any_letter_case` in `crates/kv/tests/removal_trace.rs`.

**Before the rise.** An independent review, by a model, pointed out that the refusal needs no cluster version. Upgraded nodes now make it before the rise too, at the cost of those IDs until the upgrade is finished. The test is
`id_that_the_second_release_removed_is_not_cancelled_before_the_rise` in `upgrade/stored_data.rs`.

## While an earlier release runs

An independent test, by a model, showed that a client retries an upgraded node's refusal at a node of the earlier release, which executes the removed ID again. A final refusal would not end that, because a client
can also try that node first, and its code cannot change. The expected failure for that retry is `removed_id_does_not_execute_while_a_node_of_the_second_release_runs` in `upgrade/removed_ids.rs`, and that for a `resolve` is
`id_that_the_second_release_removed_is_not_cancelled_by_that_release` in `upgrade/stored_data.rs`. The refusal has one text for a missing majority and for an ID that cannot be checked yet.

## Record

- Class: A
- State: Fixed, with an upgrade step
- State at 0.3.0: Partly fixed. [Row 18](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `id_that_the_second_release_removed_is_not_cancelled_after_an_upgrade`
- Cost of the fix: A removal switches every range of its prefix once, and `resolve` of an unknown permanent ID there then answers *expired* instead of *cancelled*
- ID in the customer's list: FA20, FA37
