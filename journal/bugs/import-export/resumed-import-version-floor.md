# A late resumed import treats keys that never had a value as uncertain

**Open.** Found by an independent test of the tools, by a model.

**Symptom.** On a restored cluster, an import that resumed after its request ID had expired stopped at keys that no client had touched. `--uncertain-records skip` left them out without a count.

**Cause.** Only version 0 proves that a key never had a value. An absent key has its range's version floor, which a restore or a purge raises.

**Change.** The import now prints how many records it has skipped, and the manual states the case. It still stops, which is safe.

**Not built.** One floor in the checkpoint is wrong, because floors differ between ranges: a key that was written and deleted in a range with a lower floor would be written again. The floor of each
range is wrong too: a key's version can be below its range's floor, so a put, a delete and a purge can leave the key at that floor again. A fix needs a read of every key before its block.

**Test.** `import_that_resumes_after_its_id_has_expired_stops_at_an_uncertain_record` checks the count. The expected failure is
`import_that_resumes_late_on_a_restored_cluster_writes_the_absent_keys`.

## Record

- Class: C
- State: Open at 0.3.0
- Test: `import_that_resumes_late_on_a_restored_cluster_writes_the_absent_keys`
