# A removal that selected nothing expired new IDs

`ids3-empty-removal-expires-future-ids` and `ids3-many-prefixes-expire-other-keys`, regressions of [an earlier fix](removed-ids-without-trace.md). Found by an independent test of the request ID fixes, by a model.

**Symptom.** After an empty removal under clocks a year ahead, every new ID with a lifetime of a day was answered as expired. After 65 empty removals with different
prefixes, so were unused IDs on keys between the prefixes.

**Cause.** Every removal left a trace of its whole interval and cutoff, to make up for removals of cluster version 2. A range joins its traces above 64.

**Fix.** The trace again comes only from deleted records. The operator, who had to repeat a removal of version 2 anyway, now says so with `--repeat-version-2`.

**Rejected.** Deciding it from the cluster's history: neither a cluster nor a backup records that its data once had version 2.

**Limit.** As in release 0.2.0, the traces of over 64 prefixes with deleted records in one range are joined.

**Test.** `removal_without_a_selected_record_expires_no_id` in `crates/epochkv/tests/request_ids/removal.rs`. `removal_without_a_selected_record_leaves_its_trace` now gives the flag.

The expected failure for over 64 prefixes is `removals_of_long_lived_ids_under_many_prefixes_expire_no_unused_id` in `crates/kv/tests/id_removal.rs`.

## Record

- Class: B
- State: Fixed
- Test: `removal_without_a_selected_record_expires_no_id`
- Cost of the fix: See the entry
