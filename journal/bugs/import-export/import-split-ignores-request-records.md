# An import filled one node, because its split ignored its request records

Found by an independent test of the fix, by a model.

**Symptom.** 9 nodes with 1 replica and a `max_data_bytes` of 140 MiB imported 800,000 values of 1,200 bytes, and 800,000 counters under another prefix.
The import exited with status 4: one node had 141 MiB, and the others at most 117 MiB.

**Cause.** The [split by bytes](../backups/restore-fills-one-copyset.md) left out the request record that each put keeps for 10 minutes. A part of counters had 2.6 times its estimated size.

**Fix.** An import's quantiles count that record: 40 bytes plus the key. The part count is unchanged, because ranges never merge.

**Cost.** Once the request records have expired, parts of small records are smaller than parts of large ones.

**Test.** `import_splits_counters_by_their_size_with_request_records` in `crates/epochkv/tests/cli/import_export.rs`, which fails without the fix.

## Record

- Class: B
- State: Fixed
- Test: `import_splits_counters_by_their_size_with_request_records`
