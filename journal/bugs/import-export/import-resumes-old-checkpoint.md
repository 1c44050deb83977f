# An import that resumed from a checkpoint of 0.2.0 undid deletes

Found by an independent test of the operator's tools, by a model.

**Symptom.** An import by release 0.2.0 was interrupted, and a client deleted 1,076 imported keys. The new executable resumed the import with status 0, and 256 of those keys existed again.

**Cause.** That release wrote beyond its checkpoint, and recorded neither how far nor with which request ID. The [earlier fix](import-resume-repeats-writes.md) accepted such a checkpoint,
and wrote every later record with a new ID.

**Fix.** Before its first write, the import reads the keys of all records after such a checkpoint, and treats them like those of a block whose ID has expired. An uncertain record stops it with status 4
until `--uncertain-records` is given. The first new checkpoint lists the records that were found finished, so that run can be interrupted too.

**Failed attempts.** None. Checking each block just before its puts was rejected: the first new checkpoint would hide that the later blocks are unchecked.

**Cost.** Only after such a checkpoint: one read per unfinished record, a third pass over the file, and 8 bytes of memory per record. With `--overwrite`, every key that has another value is uncertain.

**Limit.** An import by 0.2.0 that was interrupted before its first checkpoint leaves nothing to resume, so its rerun is a new import.
`rerun_of_a_previous_import_without_a_checkpoint_undoes_no_delete` is its expected failure.

**Test.** `import_that_resumes_an_earlier_release_stops_at_an_uncertain_record` in `crates/epochkv/tests/cli/import_export.rs`, which fails without the fix.

## Record

- Class: A
- State: Upgrade step
- State at 0.3.0: Partly fixed. [Row 27](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `import_that_resumes_an_earlier_release_stops_at_an_uncertain_record`
- Cost of the fix: One read per unfinished record after such a checkpoint
