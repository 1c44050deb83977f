# A late import skips keys with a deadline

**Found by** an independent test of backups, by a model.

**Symptom.** `import --overwrite` resumed after 620 s, printed `imported 0 records`, and exited with 0. 298 of 300 keys kept their deadlines, and expired.

**Cause.** Once the request ID of a block had expired, a key with the file's value counted as written, whatever its lifetime.

**Fix.** With `--overwrite`, such a key counts as written only without a lifetime. Otherwise it is uncertain, so the import stops until the operator passes `--uncertain-records`.

**Cost.** The import also stops if a client has given a deadline to a key that was written.

## Record

- Class: A
- State: Fixed
- Test: `cli::import_export::late_overwriting_import_does_not_take_a_key_with_a_deadline_for_written`
