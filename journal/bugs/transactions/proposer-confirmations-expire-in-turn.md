# A transaction on many distant ranges never started

Found by an independent test of the waits of transactions, by a model. The fix of [another bug](new-transaction-blocks-healthy-key.md) caused it, and no release has it.

**Symptom.** On a healthy, idle cluster of 75 nodes with three replicas in five regions, some origins refused 29 of 30 transactions on 64 ranges after 4 s.

**Cause.** The origin queried one range's proposers after another, and each confirmation expired after `failure_timeout_ms`. Once the round trips summed to more than that,
the first had expired before the last arrived.

**Fix.** The origin queries all unavailable ranges of a transaction at once, and measures the age of a confirmation at the transaction's arrival. A transaction that
arrives long after a range has lost its majority still waits without an attempt.

Each half alone was too slow in the simulator, with 45 nodes and 32 ranges. With sequential queries, a transaction still timed out although no confirmation since its arrival
expired. With concurrent queries, older confirmations still expired in turn, and one transaction took 1,468 ms.

**Cost.** A transaction that has to wait looks up the routes of all its keys each time. If a range loses its majority while a transaction awaits another range, that
transaction counts as in flight, and can block its other keys.

**Test.** `idle_origin_queries_many_distant_ranges_at_once` and `confirmations_do_not_expire_while_a_transaction_awaits_others`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `idle_origin_queries_many_distant_ranges_at_once`
