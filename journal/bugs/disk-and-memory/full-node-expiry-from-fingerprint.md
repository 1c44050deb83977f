# A full node answered *expired* from a fingerprint, and the ID executed later

Found by an independent test of the tools, by a model.

**Symptom.** A full node answered a retry or a `resolve` of a removed permanent ID as expired. After `request-id remove --drop-fingerprints`, a late duplicate applied again.

**Cause.** A full node [answers from a read](../request-ids/final-answers-that-did-not-last.md), which stores no record, and the fingerprint was all that kept the ID from executing. A check of the other
answers of that read found one more: a future horizon of cluster version 1 expires every new ID, and its reopening keeps only the rejections of executed commands.

**Fix.** `Store::has_provisional_expiry` recognizes both. A full node refuses such a write as unavailable. Within the reserve, a `resolve` stores the *expired* record.

**Rejected.** To refuse it as full: clients take that for proof that no attempt was applied. To store a record for each retry: that [exhausted the reserve](retries-exhausted-reserve.md).

**Cost.** On a full node only `resolve` answers those IDs, and nothing does while the reserve is exhausted.

**Tests.** `id_that_a_full_node_answered_as_expired_never_executes_without_its_fingerprint` in `crates/epochkv/tests/request_ids/outcomes.rs`, and `expiry_is_provisional_until_the_reopening` in `crates/kv/tests/retention.rs`.

## Record

- Class: A
- State: Fixed
- Test: `id_that_a_full_node_answered_as_expired_never_executes_without_its_fingerprint`
- Cost of the fix: On a full node only `resolve` answers those IDs
