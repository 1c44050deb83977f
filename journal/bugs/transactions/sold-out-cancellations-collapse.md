# Sold-out counters with cancellations collapsed at half of the capacity

Found by an independent test of the limits, by a model.

**Symptom.** With 4,000 bookings and 1,600 cancellations per second on six sold-out counters, most requests failed, and reads of the counters timed out.

**Cause.** Each group of returns started a chain of waits that outlasted the fixed alignment of 50 ms. A backlog then took the early votes from the parts near the cursor, so the key slowed down further.

**Fix.** Passes restart near the cursor, applied additions move the bounds, and the alignment follows the reported wait. Conditional transactions have a limit per key. [Sold-out chains](../../sold-out-chains.md) has each change's gain.

**Cost.** One more message per vote on a contended key, under cluster version 6. Returns start up to 400 ms late. A burst of conditional transactions on one key starts slowly.

**Test.** `sold_out_counters_with_cancellations_fail_no_request`, `sold_out_counters_with_plain_returns_fail_no_request`, `conditional_puts_beyond_the_capacity_of_their_keys_keep_its_goodput`, and `kv/tests/transactions/early_votes.rs`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `sold_out_counters_with_cancellations_fail_no_request`
