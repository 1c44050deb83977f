# The Rust client panicked with a huge timeout

An independent test of the clients, by a model, found it (FB28). `Duration::MAX` as `timeout` or `hedge_delay`, or a huge `--timeout`,
panicked in `connect`.

**Cause.** The sum with an `Instant` overflowed.

**Fix.** `Connector::new` bounds `timeout`, `hedge_delay` and `linger` at a year.

**Test.** `largest_durations_are_accepted`.

## Record

- Class: B
- State: Fixed
- Test: `largest_durations_are_accepted`
- Cost of the fix: See the entry
- ID in the customer's list: FB28
