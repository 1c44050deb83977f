# A resumed import undid deletes and writes

FA26 (K15). The manual admitted it, and an independent test by a model scripted it: interrupt an import, delete an imported key, run the
import again, and the key is back. With `--overwrite`, a newer value was replaced.

**Cause.** The checkpoint had only a count of leading records, and the second run used new request IDs for all later ones. An unreadable
or torn checkpoint counted as 0.

**Fix.** The import writes one block at a time. Before a block's first put, the checkpoint gets the block's size and one request ID for all of its
keys, atomically, durably and with a checksum. A resumed run repeats the block with that ID. If the ID has expired, it reads the keys, and stops at a record
whose fate they do not show, until `--uncertain-records` decides. A checkpoint that is damaged or cannot be advanced stops the import. One that
cannot be deleted after the last record gives a note; it gave status 1.

**Rejected.** Saving each key's version and resuming with conditional puts needs no lifetime. But it cannot tell whether a counter that changed
meanwhile was overwritten first, and an absent key's version rises without a write.

**Tests.** `resumed_import_does_not_undo_a_delete` and `import_that_resumes_after_its_id_has_expired_stops_at_an_uncertain_record` in `cli`.
`interrupted_import_resumes_without_overwriting_again` now waits for a checkpoint with finished records, as the file exists before the first write.
The failed deletion has no test in CI; a sweep of failing system calls covered it.

**Cost.** Request records of an import stay for 10 minutes instead of 1. The pipeline drains between blocks; the loss of speed was not measured.

**Second fix.** An import of standard input, or in a directory that is not writable, had no checkpoint, so its rerun still undid deletes. Its checkpoint is now in the user's state
directory, under a name from the cluster, the records' hash and the mode. An import that can save no checkpoint is refused before its first write.
`import_without_a_checkpoint_beside_its_input_resumes_from_the_state_directory` fails without that.

**Limits.** A rerun without the checkpoint, as on another machine, or after the first run has finished, is a new import: it is the same input as a deliberate second import.
So the test's script also shows the symptom if SIGINT is ignored, as in a background job of a shell script, because the first run then finishes. A checkpoint of
an earlier release has no ID, so the import [reads the keys](import-resumes-old-checkpoint.md). The checkpoint's file has mode 0600.

## Record

- Class: A
- State: Fixed
- Test: `resumed_import_does_not_undo_a_delete`
- Cost of the fix: Request records of an import stay for 10 minutes instead of 1
- ID in the customer's list: FA26
