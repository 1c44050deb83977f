# Small transactions that read a new large value bypassed every memory limit

Found by an independent test of transactions, by a model.

**Symptom.** A transaction put 1 MiB on a new key, and 2,000 transactions of 40 bytes read it at once. All replicas passed 2,000 MiB, with a bound of 1,000 MiB. The request records kept the copies across restarts.

**Cause.** The proposer charged a part for the value in its store, which lacks queued writes and those in flight. Nothing counted the records before the drain had written them, and nothing counted parts in flight.

**Fix.** [Reserved bytes](../../reserved-bytes.md): a command that would copy more than its proposer has charged has no effect, and is repeated. Below cluster version 6 only the estimate is better.

**Cost.** One byte per command, and cluster version 6. A request whose value grows concurrently takes another attempt.

**Test.** `crates/epochkv/tests/memory/copied_values.rs` has the put in the same batch as the reads. `crates/kv/tests/transactions/reservations.rs` has the rules, and `crates/simulator/tests/regressions/reservations.rs` the repeated attempts.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `transactions_that_read_a_value_of_their_own_batch_stay_within_the_bound`
