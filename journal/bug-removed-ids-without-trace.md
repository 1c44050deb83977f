# IDs with a lifetime executed again after a removal

FA37, and `core-mixed-case-future-id` of FA20. Found by independent tests of the upgrade and of the core, by models.

**Symptom.** An ID that was removed under cluster version 2 executed again after the upgrade, and `resolve` called its write cancelled. So did an ID
with a lifetime of 100 years. A UUIDv7 of next month executed if its letters had mixed case.

**Cause.** Version 2 kept no trace of a removal, and a later removal that selected nothing added none. An expiry after 2106 does not fit in 32 bits, so
the ID was silently permanent. The check of an ID's time parsed only one letter case.

**Fix.** Every range of a removal adopts its interval and cutoff, whatever it selects ([later](bug-empty-removal-expired-ids.md) only with `--repeat-version-2`). Nodes and `request-id create` refuse a lifetime that ends after 2106;
a duplicate of such an ID that has a record still gets its result. The check parses any letter case.

**Limit.** A range cannot know that a removal of version 2 happened, so the operator must repeat it once. Assuming one in every upgraded cluster would end the
answer *cancelled* for all their permanent IDs.

Two executions under version 2 show it. In the first, `booking-1` sets a key and is removed. In the second, an ID that has since expired made the same write, and `booking-1` was never sent. The
removal also sets `complete_since_s`, but so does a purge of tombstones. With a purge in both, the stores are equal. So `resolve` of `booking-1` says *cancelled* in both, which is wrong in the first,
or in neither. Only the operator knows which it was, and `--repeat-version-2` states it.

**Tests.** `removal_without_a_selected_record_leaves_its_trace` and `lifetime_that_ends_after_2106_is_refused` in `crates/epochkv/tests/request_ids/removal.rs`;
`lifetime_that_would_make_an_id_permanent_is_refused` and `validation_names_the_parameter_and_its_value` in `crates/kv/tests/examples.rs`.

**Cost.** A removal switches every range of its prefix once, and `resolve` of an unknown permanent ID there then answers *expired* instead of *cancelled*.
