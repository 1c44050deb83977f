# Retries of removed IDs exhausted a full node's reserve permanently

Found by an independent test of a fix, by a model.

**Symptom.** With `max_data_bytes` of 1 MiB, 2,230 retries of removed permanent IDs left a full node refusing adds, deletes and `resolve`, also after every expiring record had gone.

**Cause.** [An earlier fix](full-node-expiry-from-fingerprint.md) admitted those retries within the reserve, and each stored a permanent *expired* record.

**Fix.** A full node refuses such a retry as unavailable, also that of a delete, and stores nothing.

**Rejected.** To admit them within a part of the reserve. Peers do not report how much of it they have used.

**Cost.** On a full node only `resolve` answers those IDs. Like any `resolve` or delete with a new permanent ID, it takes a permanent record from the reserve.

**Test.** `id_that_a_full_node_answered_as_expired_never_executes_without_its_fingerprint` in `crates/epochkv/tests/request_ids/outcomes.rs`.

## Record

- Class: B
- State: Fixed
- Test: `id_that_a_full_node_answered_as_expired_never_executes_without_its_fingerprint`
- Cost of the fix: They are refused as unavailable
