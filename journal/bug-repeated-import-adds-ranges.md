# Repeated imports of the same keys added nearly empty ranges

Found by an independent test of the fix, by a model.

**Symptom.** Four runs of `import --overwrite` with the same 360,000 keys and new values left 36, 39, 40 and 42 ranges. 6 of them had under 1,000 keys instead of 10,000.

**Cause.** The [quantiles of the bytes](bug-restore-fills-one-copyset.md) shift with the values' sizes. A load split every range that held two quantiles, even a few keys from its end.

**Fix.** A load splits only a range that gets more than 1.5 parts of its sampled bytes.

**Cost.** One route lookup for each of at most 32,768 sampled keys. A range with up to 1.5 parts stays whole. A large change in the distribution of sizes still adds ranges.

**Test.** `repeated_load_splits_only_ranges_that_far_exceed_a_part` in `crates/bulk_data/src/load/pre_split.rs`, which fails without the fix.
