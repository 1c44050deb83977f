# Two releases with one request ID collide on a shared counter

Found by an independent test of the core, by a model.

**Symptom.** The second release gets `id_mismatch`, although it names another hold. Its units stay taken until a release with another ID, or the expiry.

**Cause.** A release is a transaction, and each part stores the client's ID.

**Fix.** Not tried. The legs would need an ID that is derived from the hold's key and keeps the lifetime, and recovery assumes one ID per transaction. The guide now says to give each release its own ID.

**Cost.** None.

## Record

- Class: C
- State: Open
- Test: `two_holds_on_one_counter_are_released_with_one_request_id`, an expected failure
