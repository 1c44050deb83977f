# A float lifetime made permanent request IDs

An independent test of the clients, by a model, found it (FC8). `create_request_id(2.0)` gave `<uuid>/2.0`, which never expires.

**Cause.** The Python client formatted any number, and nodes take only a 32-bit integer for a lifetime.

**Fix.** It rounds up, and rejects a lifetime above that limit.

**Test.** `test_float_lifetime_is_rounded_up_and_an_excessive_one_is_rejected`.

## Record

- Class: C
- State: Fixed
- Test: `test_float_lifetime_is_rounded_up_and_an_excessive_one_is_rejected`
- Cost of the fix: See the entry
- ID in the customer's list: FC8
