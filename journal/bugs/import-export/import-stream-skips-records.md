# An abandoned import of a stream made a later one skip records

Found by an independent test of the tools, by a model.

**Symptom.** `import - --overwrite` of content A was interrupted, content B was imported completely, and A was imported again. The status was 0, but 21,184 of 60,000 keys kept B's values.

**Cause.** A stream has no path, so no import superseded its checkpoint. The last run skipped the finished blocks, and its puts of the started block were duplicates.

**Fix.** Before and after each block, an import marks the cluster's checkpoints in the state directory that have no path, other records and `--overwrite`. A marked checkpoint is not resumed. The error
names the file to delete for a restart, and the one for a resume. The mark is a file of its own, so it also reaches an import that still runs.

**Rejected.** Removing those checkpoints makes the retry of an unrelated stream undo clients' writes.

**Test.** `overwriting_import_of_a_stream_does_not_resume_after_another_import` in `cli`, which fails without the fix.

**Cost.** The retry is also refused if the other import had unrelated keys.

**Limits.** An import of another user or machine counts as a client's writes, which a resumed import keeps. For an interrupted import of a file, so does one of another path or of a stream.

## Record

- Class: A
- State: Fixed
- Test: `overwriting_import_of_a_stream_does_not_resume_after_another_import`
- Cost of the fix: The retry is refused after any import of other records
