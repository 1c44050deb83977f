# One caller's oversized key failed other callers' writes

An independent test of the clients, by a model, found it (FB28). While nodes were paused, a read with a 9 MiB key made valid writes end as
invalid.

**Cause.** The Rust client probes a suspected node with a request's key before the size check, and the node ended the stream.

**Fix.** A probe's key is cut to `MAX_KEY_SIZE`. It costs nothing.

**Test.** `probe_with_an_oversized_key_is_a_valid_request`.

## Record

- Class: B
- State: Fixed
- Test: `probe_with_an_oversized_key_is_a_valid_request`
- Cost of the fix: See the entry
- ID in the customer's list: FB28
