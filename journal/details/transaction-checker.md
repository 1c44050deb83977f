# The transaction checker

`crates/history_checker` checks histories of transactions, holds and snapshots, from what clients sent and got. It shares no logic with the
store. With the feature `kv`, `TransactionEvent::from_transaction`, `from_hold` and `from_command` convert the store's requests.

| To record | Call |
|---|---|
| A transaction, each retry, or a read of several keys | `History::record_transaction`. Each step's result is unreported, succeeded, failed, or *exact*: the single-key result. |
| A resolve of a transaction | The same, with `Call::Resolve` and the transaction's steps. |
| A hold | The actions `CreateHold`, `ExtendHold`, `ConfirmHold` and `ReleaseHold`. A read of its key gives `Value::Hold`. Expiries and returned units are not recorded. |
| A write with a deadline | The action `WithExpiry`. `CheckDeadline` reads whether a key has one. Expiries are not recorded. |
| A snapshot | `History::record_snapshot`, with every key that the test uses. |

`check_history` then checks the keys of those events together, with their single-key events. Other keys keep the
[per-key check](benchmarking.md#the-check). Set `max_expiry_delay_us` to require that abandoned holds expire. Without it, make the final
reads of holds before those of counters, or an expiry can fall between them.

## The definition

All answers for one request ID must agree. Then one serial order of the operations must give every result, with each request ID at most once:

1. Two operations with a common key are in real-time order. Others need to be only in a search with `is_strict`.
2. If an exact result follows a transaction's change of one key, everything invoked after that result follows the transaction on every key that it changed.
3. A snapshot reads each key at some time during its call, and has each transaction on all keys that it changed or on none.

A transaction without an answer may execute at any time after its invocation, or never. An expiry is such a release, invoked at the hold's earliest
deadline. That of a key is such a delete, which needs the key to have that deadline still; only the search checks this need. A transaction raises the version of each key that it changes by 1, its conditions see the version before it, and an absent key's version may rise at any time.

## The two methods

Neither rejects a correct history.

`TransactionMethod::Search` looks for that order. It suits up to about 10 concurrent transactions without values on common keys. At `step_limit` it reports `Undecided`, which counts as a failure.

`TransactionMethod::Constraints`, the default, checks necessary conditions in near-linear time:

| Condition | Violation |
|---|---|
| Versions agree with real time. Each write has a version, and each version a write. | `RealTimeOrder`, `DuplicateVersion`, `UnexplainedVersion` |
| Some write that can be the last one gives each result. | `WrongResult` |
| A counter equals its initial value plus its adds. Transfers keep the total in each read of all their counters. | `Conservation` |
| Applied adds stay within their bounds, and a failed one can have met a value that fails it. | `Oversold`, `FalseSoldOut` |
| No key misses a transaction after another has shown it. The status agrees with the results. | `Atomicity` |
| The known orders on all keys have no cycle. | `Serializability` |
| A hold has at most one applied confirmation or release. | `Hold` |
| All keys of a snapshot, its counters' values included, agree on the transactions in it. | `Snapshot` |

On 73,345 small incorrect histories, the constraints rejected 97.0% of those that the search rejected
(`SEED_COUNT=300000 cargo test -p epochkv-history-checker comparison -- --nocapture`).
Component benchmarks has their speed.

## What stays undecided

The constraints can miss these:

- **The order of concurrent adds.** A value that is read among them need only lie between the sums of the lowest and the highest candidates. A "sold out"
  passes if all concurrent bookings together could have caused it. A read with no concurrent or unknown add is checked exactly.
- **Unknown outcomes** that no value or version reveals. Each key may assume either outcome. The report counts them.
- **Results that follow no known value:** adds beside a concurrent or unknown put, counters near an overflow, and results among more than 256 concurrent
  writes. The report counts them as unchecked. Their versions are still checked.
- **Conclusions that need more than three steps** from one key of a transaction to another.

Both methods accept these:

- A result without a value or version does not count as having seen a transaction in rule 2, because it can be known before that transaction's outcome.
- A failed version condition does not exclude that version later, while no result has reported the key's version.
- A hold may expire before the deadline of an extension with an unknown outcome. With an unknown extension or ending it need not expire.
- Different requests with one ID and unknown outcomes may all have executed. A transaction and a single-key write with one ID are not compared.
- With `has_unknown_initial_state`, any result passes until a value is known.
