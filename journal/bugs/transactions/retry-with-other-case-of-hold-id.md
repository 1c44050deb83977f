# A retry with the hold's UUID in another case gets `id_mismatch`

A lead from an independent test of the clients, by a model.

**Symptom.** `confirm` succeeds. A retry has the same request ID, and the hold's ID in upper case. It gets `id_mismatch` instead of the stored result. Nothing executes twice.

**Cause.** The request's fingerprint has the hold's ID as it was given, although the operation ignores its case. The code of `extend` and `release` is the same.

**Fix.** A node whose client's request gets `id_mismatch` submits it again with the hold's UUID in lower case, and then in upper case. That covers `confirm`, `extend`, `release` and a confirmation in a transaction.
Each submission is a retry that the client could have sent, so no replica, record or message changes, and a record of release 0.4.0 matches too.

| Option | Outcome |
|---|---|
| The node converts the ID to lower case | Rejected: an unchanged retry in upper case would no longer match its record from release 0.4.0. |
| The replica compares the fingerprints of all cases | Rejected: the origin computes that of a transaction, and replicas of two releases would vote differently. |

**Remaining.** If the first attempt had a UUID in mixed case, only the same spelling matches. The same holds for a transaction whose hold IDs had different cases.

## Record

- Class: C
- State: Fixed unless the first attempt had a mixed case
- Test: `change_of_a_hold_is_retried_with_its_uuid_in_another_case`; `confirmation_with_a_uuid_in_mixed_case_is_retried_in_lower_case` is the expected failure
- Cost of the fix: A true mismatch on a hold takes up to two further submissions, each with [its own request timeout](hold-mismatch-exceeds-request-timeout.md) in a transaction
