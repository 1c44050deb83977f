# A Python client with a prefix token never returned to its first endpoint

An independent test of the clients, by a model, found it. After one restart of the first endpoint, all writes stayed at the second.

**Cause.** The probe read a fixed key, which the token did not cover.

**Fix.** It reads the key of the latest request or scan that had a result. The token covers that key, and its range serves. A refusal cannot
count as a recovery, because an isolated node gives it too.

**Test.** `test_client_with_a_prefix_token_returns_to_its_first_endpoint`.

## Record

- Class: C
- State: Fixed
- Test: `test_client_with_a_prefix_token_returns_to_its_first_endpoint`
- Cost of the fix: None
