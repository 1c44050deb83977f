# Transactions on common keys starved under a strict `leaderless` pin

Found by an independent test of transactions, by a model.

**Symptom.** At 50 transactions per second on two keys, a third timed out without any fault, all from three of five regions.

**Cause.** Dependency order ignores stamps, so a key rejected each part that a later one from another lane had overtaken. The retries lost in the same way.

**Fix.** Once a key has rejected two parts within 2 s, its range takes parts only at its coordinator for 30 s. One lane keeps their order. No format changes, and no safety rule: any proposer may still be used.

A backoff would keep one success per round trip and key. Sorting a component by stamps changes the execution of existing logs, and does not order different components. One lane for all parts would delay uncontended transactions.
A first version waited for the second rejection of one transaction, and still failed 2 of 600 in one of three runs.

**Cost.** On such a range, transactions take the latency of Multi-Paxos. Each 30 s of contention start with one round of rejections, in which the simulator's slowest transaction took 1.9 s.

**Test.** `bookings_on_common_keys_do_not_starve_in_dependency_order`, which was an expected failure with 566 failed bookings.

## Record

- Class: C
- State: Fixed after 0.4.0
- Test: `bookings_on_common_keys_do_not_starve_in_dependency_order`
