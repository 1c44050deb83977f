# A mismatched transaction with a hold's UUID exceeds `request_timeout_ms`

**Found by** an independent test of the answers, by a model. It is a regression of [the retry with other letter cases](retry-with-other-case-of-hold-id.md).

**Symptom.** A transaction confirms a hold, and reuses the request ID of another one. With a round trip of 1.6 s, `id_mismatch` takes 3.2 s, or 4.8 s for a UUID in mixed case, although `request_timeout_ms` is 4,000. It took 1.6 s before. The answer is right.

**Cause.** The node submits the request once per letter case, and `resubmit_request` resets `arrived_at_us` each time.

**Fix.** None. Keeping `arrived_at_us` was suggested, and not tried.

## Record

- Class: C
- State: Open
- Test: `mismatch_with_the_uuid_of_a_hold_is_answered_within_the_request_timeout`, an expected failure
