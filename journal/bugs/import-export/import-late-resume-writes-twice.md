# An import that resumed after its request ID had expired wrote records twice

Found by an independent test of the tools, by a model.

**Symptom.** An import resumed after over 10 minutes, and was interrupted again while its node was paused or cut off. A third run finished, and clients deleted or changed
the keys. The node then executed the second run's puts, which undid those writes. With `--uncertain-records write`, a rerun wrote the second run's records again without any fault.

**Cause.** The puts for the rest of a block with an expired ID had generated IDs, and the checkpoint kept the expired one. The next run could not repeat them as duplicates.

**Fix.** The remaining records now start the next ordinary block, so every put of an import has an ID that is in the checkpoint. The checkpoint also lists the records
that the expired block has finished, because the new ID has no result for them.

**Rejected.** One new ID for the whole block repeats its finished records, and can expire in turn under a lower `--max-rate`.

**Tests.** `import_that_resumes_after_its_id_has_expired_writes_each_record_once` and `import_resumes_after_two_expired_ids` in `cli`. Both fail without the fix.

**Cost.** Until the import has passed the expired block, its checkpoint is larger by about 8 bytes for each finished record of that block.

## Record

- Class: A
- State: Fixed
- Test: `import_that_resumes_after_its_id_has_expired_writes_each_record_once`
- Cost of the fix: The checkpoint lists the finished records of the expired block
