# A retry with the hold's UUID in another case gets `id_mismatch`

A lead from an independent test of the clients, by a model.

**Symptom.** `confirm` succeeds. A retry has the same request ID, and the hold's ID in upper case. It gets `id_mismatch` instead of the stored result. Nothing executes twice.

**Cause.** The request's fingerprint has the hold's ID as it was given, although the operation ignores its case. The code of `extend` and `release` is the same.

**Fix.** None. Fingerprints are part of the disk format. If the node converted the ID to lower case, an unchanged retry in upper case would no longer match its record from release 0.4.0, which is the more likely request.

## Record

- Class: C
- State: Open
- Test: `confirmation_is_retried_with_the_uuid_of_its_hold_in_another_case`, an expected failure
