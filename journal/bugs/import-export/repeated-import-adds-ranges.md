# Repeated imports of the same keys add nearly empty ranges

Found by an independent test of the fix, by a model. **Open.**

**Symptom.** Four runs of `import --overwrite` with the same 360,000 keys and new values left 36, 39, 40 and 42 ranges. 6 of them had under 1,000 keys instead of 10,000.

**Cause.** The [quantiles of the bytes](../backups/restore-fills-one-copyset.md) shift with the values' sizes. A load split every range that held two quantiles, even a few keys from its end.

**Failed attempt.** A load split only a range that got more than 1.5 parts of its sampled bytes. An independent test, by a model, found that an overwrite with 1.4 times larger values then split nothing,
and stopped as `FULL`. That is worse than small ranges, so it was undone.

**Test.** `repeated_load_splits_only_ranges_that_far_exceed_a_part` in `crates/bulk_data/src/load/pre_split.rs` is an expected failure.

## Record

- Class: C
- State: Open at 0.3.0
- Test: `repeated_load_splits_only_ranges_that_far_exceed_a_part`
