# A restore filled one copyset of a cluster that had room

Found by an independent test of the operator's tools, by a model.

**Symptom.** 9 nodes with 3 replicas and a `max_data_bytes` of 256 MiB held 200,000 counters, and 6,000 values of 64 KiB under another prefix. They were half full. Every restore into an identical
cluster exited with status 4, because one copyset was full while another held 0.5 MiB.

**Cause.** The split before a load took its part count from the bytes, but its keys from the quantiles of the key count. So all large values went to one range, which grew faster than
it could split and move. An import used the same sample. A restore also left request records, fingerprints and tombstones out of it.

**Fix.** An item is sampled with a probability proportional to its size, and the split keys are the quantiles of the bytes. A restore samples every item that it writes.

**Failed attempts.** None. Retrying `FULL` was rejected: placement balances range counts, so waiting need not free a node, and a load that does not fit would fail only after a further timeout.

**Cost.** Many small records beside large ones start in fewer ranges, until those split by load. The effect on a load's duration was not measured.

**Limits.** Copysets can differ by one part of about 32 MiB, or by the request records of one key, which no split divides. A load still starts if its split fails or has not settled in 20 s, and stops at the first `FULL`.
Refusing it instead would also refuse the loads that fit, such as most beside a dead node. Smaller parts would need each node's limit, which the directory lacks.

**Tests.** `import_and_restore_split_a_prefix_with_few_large_values` and `restore_splits_a_prefix_with_large_request_records` in `crates/epochkv/tests/cli/` fail without the fix.
The unit tests of `pre_split.rs` cover each kind of item, and keys that exceed a range.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `import_and_restore_split_a_prefix_with_few_large_values`, and the expected failure `import_uses_the_room_of_both_nodes`
- Cost of the fix: Small records beside large ones start in fewer ranges
