# `get_many` reports a hold as a plain key

A lead from an independent test of the clients, by a model.

**Symptom.** For the key of a hold, Python's `get` has `is_hold` true, and `get_many` has it false. The Rust client's `get_many` has no lifetimes either.

**Cause.** `get_many` is a transaction, and the result of an operation has no lifetime in the gRPC protocol. Only the missing deadline was documented.

**Fix.** At cluster version 6, the replica marks the result of a get that has read a hold in a read-only transaction. No record stores such a result, so the disk format is unchanged. gRPC reports the marker as `OperationResult.is_hold`, which Python's `get_many` returns.
A `Lifetime::Hold` needs a deadline, so the Rust client reads each marked key once more. The deadline is 0 if the hold has ended by then. The command line's `get` of several keys uses that client.

| Option | Outcome |
|---|---|
| A second operation per key, which reads its lifetime | Rejected: it doubles the operations of every `get_many`, its results count toward the limit of 8 MiB, and an uncertain clock would refuse reads of expiring keys. |
| The client recognizes the value of a hold | Rejected: a plain key can have the same bytes. |
| `None` for "unknown" | Rejected: each result of `get_many` would be unequal to that of `get`, which programs can compare. |

**Remaining.** Below cluster version 6 no result has the marker, because an origin of release 0.4.0 would pass it on as a counter.

## Record

- Class: C
- State: Fixed at cluster version 6
- Test: `test_get_many_reports_a_hold`, `get_many_reports_a_hold`
- Cost of the fix: One field in the protocol. The Rust client needs a second round trip if a key is a hold, and its raw result of such a get has a `counter`
