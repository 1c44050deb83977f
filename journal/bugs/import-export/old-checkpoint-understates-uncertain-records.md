# An import that resumed a checkpoint of 0.2.0 understated its uncertain records

Found by an independent test of the fix, by a model.

**Symptom.** On a restored cluster, release 0.2.0 was killed after about 18,000 of 300,000 records. The resumed import reported "at least 15360" uncertain records.
With `--uncertain-records skip` it exited with status 0, and 281,568 records were absent.

**Cause.** The [earlier fix](import-resumes-old-checkpoint.md) reads the keys of all unfinished records, and after a restore or a purge every absent key is uncertain.
The error counted only the first block, while `skip` applied to all blocks.

**Fix.** The import reads all blocks first. The error, and the single note of `skip`, give the total, the count of absent keys, and the first and last line. The error also says what each action does.

**Limit.** The whole remaining file stays uncertain. A bound on the writes of 0.2.0 was rejected, because it could undo a delete: after a failed save, that release kept its old checkpoint and wrote on to the end of the file.

**Cost.** The error follows one read per unfinished record.

**Test.** `import_that_resumes_an_earlier_release_counts_the_uncertain_records_of_all_blocks` in `crates/epochkv/tests/cli/import_export.rs`, which fails without the fix.

## Record

- Class: C
- State: Partly fixed at 0.3.0
- Test: `import_that_resumes_an_earlier_release_counts_the_uncertain_records_of_all_blocks`
