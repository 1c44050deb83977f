# A late resumed import treats keys that never had a value as uncertain

Found by an independent test of the tools, by a model.

**Symptom.** On a restored cluster, an import that resumed after its request ID had expired stopped at keys that no client had touched. `--uncertain-records skip` left them out without a count.

**Cause.** Only version 0 proves that a key never had a value. An absent key has its range's version floor, which a restore or a purge raises.

**Fix.** A restore leaves no version below its floor, so a key that still has exactly that floor has not been written since. A copy's header now has the floor of the latest finished restore, and the import
writes such keys. That does not hold for an import that started in the restore's source, because a backup has no tombstones.
Rounding the floor to a recognizable number would need no new field, but two restores of one backup would then reuse versions.

**Cost.** One more read at a late resume, which needs a token for all keys.

**Remaining.** After a purge the import still stops, which is safe, and prints the count of uncertain records.

**Not built.** One floor in the checkpoint is wrong, because floors differ between ranges: a key that was written and deleted in a range with a lower floor would be written again. The floor of each
range is wrong too: a key's version can be below its range's floor, so a put, a delete and a purge can leave the key at that floor again. That holds too if every purge raises the floor, because a tombstone can reach it. A fix needs a read of every key before its block.

**Test.** `import_that_resumes_after_its_id_has_expired_stops_at_an_uncertain_record` checks the count. `import_that_resumes_late_on_a_restored_cluster_writes_the_absent_keys` was an expected failure.
`inherited_import_that_resumes_late_does_not_undo_a_delete_in_the_source` checks the limit of the fix.

## Record

- Class: C
- State: Partly fixed
- Test: `import_that_resumes_late_on_a_restored_cluster_writes_the_absent_keys`, `import_that_resumes_late_after_a_purge_writes_the_absent_keys` (expected to fail)
