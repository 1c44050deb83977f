# `restore` exited with 0 although the target had answered a removed ID

Found by an independent test of the tools, by a model.

**Symptom.** The source had applied an ID and replaced its record with a fingerprint. If the empty target had cancelled that ID, the restore succeeded, and `resolve` kept
answering *cancelled* for a write that the restored value contains. A retry during the restore, after its key had arrived, applied twice. The same held for the removed and the
expired IDs of the manifest, and for a record of cluster version 1 whose UUID is in upper case.

**Cause.** The restore compared the target's records only with the backup's records, byte for byte. A fingerprint or an adopted set replaces no record, so its command reported no conflict.

**Fix.** The first check also refuses a record that a fingerprint or a set includes, unless its answer is *expired*, and ignores the letter case of a UUID. The fingerprints are now written before every
key. The restore then reads the target again and repeats the check, and from then on the target answers those IDs as expired itself. A backup with an upper-case UUID is always verified at the end.

**Rejected.** To verify at the end only. That reports a double execution, which the new order prevents.

**Cost.** A backup with fingerprints is read once more, and the target, which has no keys yet, is too. After a removal without fingerprints, or with a backup by release 0.2.0, any permanent ID that the target has
used on an affected key makes the restore refuse. With such an old backup, so does any unexpired ID from before the cutoff. [Applied writes are exempt](restore-refused-deleted-keys.md) from what an old backup only implies.

**Tests.** `crates/epochkv/tests/request_ids/restore_conflicts.rs`.

## Record

- Class: A
- State: Fixed
- Test: `restore_fails_if_the_target_has_cancelled_an_id_with_a_fingerprint`
- Cost of the fix: A backup with fingerprints is read once more
