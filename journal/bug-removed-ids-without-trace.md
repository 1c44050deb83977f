# IDs with a lifetime executed again after a removal

FA37, and `core-mixed-case-future-id` of FA20. Found by independent tests of the upgrade and of the core, by models.

**Symptom.** An ID that was removed under cluster version 2 executed again after the upgrade, and `resolve` called its write cancelled. So did an ID
with a lifetime of 100 years. A UUIDv7 of next month executed if its letters had mixed case.

**Cause.** Version 2 kept no trace of a removal, and a later removal that selected nothing added none. An expiry after 2106 does not fit in 32 bits, so
the ID was silently permanent. The check of an ID's time parsed only one letter case.

**Fix.** Every range of a removal adopts its interval and cutoff, whatever it selects ([later](bug-empty-removal-expired-ids.md) only with `--repeat-version-2`). Nodes and `request-id create` refuse a lifetime that ends after 2106;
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
- The answer, a backup or a salvage precedes the adoption, which follows the rise to version 4 by a switch.

Two executions under version 2 show that no exact rule covers the first case. In the first, `booking-1` sets a key and is removed. In the second, an ID that has since expired made the same write, and `booking-1` was never sent. The
removal also sets `complete_since_s`, but so does a purge of tombstones. With a purge in both, the stores are equal. So `resolve` of `booking-1` says *cancelled* in both, which is wrong in the first,
or in neither. Only the operator knows which it was, and `--repeat-version-2` states it.

**Tests.** `removal_without_a_selected_record_leaves_its_trace` and `lifetime_that_ends_after_2106_is_refused` in `crates/epochkv/tests/request_ids/removal.rs`;
`lifetime_that_would_make_an_id_permanent_is_refused` and `validation_names_the_parameter_and_its_value` in `crates/kv/tests/examples.rs`.

**Cost.** A removal switches every range of its prefix once, and `resolve` of an unknown permanent ID there then answers *expired* instead of *cancelled*.

## Open cases of the automatic trace

An independent test of that fix, by a model, found these. Neither has an expected failure, because both need the executable of `9e211bb`.

- A retry of a removed ID still executes twice after a downtime of three days, because the cutoff is capped, and on an idle range in the 60 s before its sweep.
- Clocks that are briefly fast at the upgrade set a cutoff in the future, so new IDs with lifetimes above an hour are answered as expired until then. The fix stays, because
  the wrong *cancelled* and the second execution that it prevents are worse.
