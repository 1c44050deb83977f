# Transactions with a common key take one round trip each on one connection

A consequence of [the design of Redis transactions](../../redis-transactions.md).

**Symptom.** Of 100 concurrent bookings on one leg through a shared ioredis client, about a quarter succeed, and the others get `UNKNOWN`.

**Cause.** A connection's commands on one key take effect in the order sent, so a transaction waits for the result of the previous one.

**Fix.** None. These designs were judged by reading the code, and not built:

| Design | Why not |
|---|---|
| Submit them together | The node retries a void attempt with a later timestamp, so a later transaction could take effect first. |
| Do so only for additions | Their replies have the counters' values, and a bound fails the later one. Both show the order. |
| Merge them into one transaction | It has one request ID, and aborts as a whole. |

## Record

- Class: B
- State: Open
- Test: `concurrent_transactions_of_one_connection_share_a_round_trip`, an expected failure
