# An overwriting import left the checkpoint of the interrupted one that it had finished

**Found by** a review, by a model.

**Symptom.** An import was interrupted, and finished with `--overwrite`. A later import of that file resumed from the old checkpoint, so it skipped records or stopped.

**Cause.** Only other records superseded a checkpoint.

**Fix.** An overwriting import also supersedes the checkpoint of the same records without `--overwrite`.

**Rejected.** The reverse direction. An import without `--overwrite` leaves the existing values that the interrupted one must still replace. Without its checkpoint, that one would start again and undo later writes.

**Cost.** None.

## Record

- Class: C
- State: Fixed
- Test: `overwriting_import_supersedes_an_interrupted_one_that_keeps_values`
