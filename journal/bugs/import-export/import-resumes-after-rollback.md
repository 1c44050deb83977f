# A resumed import omitted its first records after a return to older copies

Found by an independent test of the operator's tools, by a model.

**Symptom.** An import was interrupted, and the whole cluster was returned to older copies of its data directories by the documented steps. The rerun resumed after 16,384 records and
exited with 0. The cluster had 43,616 of 60,000 keys.

**Cause.** A checkpoint applied to any cluster with its ID and name, and both survive that rollback. A restore and an export never resume, so they lack this mistake.

**Fix.** A key's version never decreases: a delete raises it, and a purge raises the version floor to at least the tombstone's. The key of a finished record had a version above 0, whether its put was applied,
was a duplicate, failed its condition or was skipped as uncertain. Before its first write, a resumed import now reads about 512 evenly spaced finished keys and the last, and is refused with status 3 if one has version 0. It never rewrites a finished record.

That alone misses overwritten keys, and ranges with a version floor above 0. So the import reads each block's last key before the next block, and saves its version in the checkpoint as `observed_version`.
A lower version is refused too. The checksum excludes that field, so the checksums of existing checkpoints stay valid.

**Failed attempts.** Reading every finished key outlasted the started block's request ID, as an independent test by a model showed: across five regions, a rerun after 3.65 million records stopped after 798 s with 346,368 uncertain ones.
`resumed_import_reads_only_a_sample_of_its_finished_keys` covers that. A comparison of values was rejected, because clients may change them.

**Cost.** One read per block. A resumed import also needs the sample's reads, a further pass over the finished records, and 8 bytes of memory per record. The loss of speed was not measured.

**Limits.** A rollback is missed if every sampled key still has a version above 0, and `observed_version` shows nothing: the checkpoint is from release 0.2.0, the import left that key unchanged,
or it was written again after the rollback. Where 99% of the keys existed before, an independent test by a model so missed 164 records, which reading every key had found. The checkpoint has no other version that distinguishes the loss from a client's write. The documented steps therefore include the deletion of checkpoints.

**Tests.** In `crates/epochkv/tests/cli/import_rollback.rs`, these fail without the fix: `import_is_refused_after_a_rollback_of_overwritten_keys`, `import_is_refused_after_a_rollback_of_a_restored_cluster` and
`import_with_a_checkpoint_of_an_earlier_release_is_refused_after_a_rollback`. `import_resumes_after_deletes_of_finished_keys` checks that deletes cause no refusal; no test purges their tombstones.
The expected failures are `import_with_a_checkpoint_of_an_earlier_release_detects_a_rollback_of_a_restored_cluster` and `overwriting_import_detects_a_rollback_after_a_write_to_the_observed_key`.

## Record

- Class: A
- State: Fixed; the rest is in the fault model
- State at 0.3.0: Partly fixed. [Row 28](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `import_is_refused_after_a_rollback_of_overwritten_keys`
- Cost of the fix: One read per block, and about 512 when resuming
