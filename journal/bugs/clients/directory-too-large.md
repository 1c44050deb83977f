# A large directory locked out the Rust client and the command line

A test of other systems' bug reports, by a model, found it (FB29). With 8,400 ranges whose boundaries have 4,000 bytes, `get`, `cluster
status` and `backup` failed with `message length too large`.

**Cause.** The directory and the range list are single messages, and the client accepted at most 256 MiB.

**Fix.** The client accepts the 4 GiB that gRPC permits. Its memory grows with the answer.

**Left open.** The lists are still not paged, so each command fetches the whole directory, and many simultaneous commands time out with
190,000 ranges (K20).

**Test.** `directory_above_256_mib_is_accepted`.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `directory_above_256_mib_is_accepted`
- Cost of the fix: See the entry
- ID in the customer's list: FB29
