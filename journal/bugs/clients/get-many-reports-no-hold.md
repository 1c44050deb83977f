# `get_many` reports a hold as a plain key

A lead from an independent test of the clients, by a model.

**Symptom.** For the key of a hold, Python's `get` has `is_hold` true, and `get_many` has it false. The Rust client's `get_many` has no lifetimes either.

**Cause.** `get_many` is a transaction, and the result of an operation has no lifetime in the gRPC protocol. Only the missing deadline was documented.

**Fix.** At cluster version 6, the replica marks the result of a get that has read a hold in a read-only transaction. No record stores such a result, so the disk format is unchanged. gRPC reports the marker as `OperationResult.is_hold`, which Python's `get_many` returns.

| Option | Outcome |
|---|---|
| A second operation per key, which reads its lifetime | Rejected: it doubles the operations of every `get_many`, its results count toward the limit of 8 MiB, and an uncertain clock would refuse reads of expiring keys. |
| The Rust client reads each marked key once more, for its deadline | Removed: it [gave wrong deadlines](get-many-reports-wrong-hold-deadline.md). |
| The client recognizes the value of a hold | Rejected: a plain key can have the same bytes. |
| `None` for "unknown" | Rejected: each result of `get_many` would be unequal to that of `get`, which programs can compare. |

**Remaining.** A `Lifetime::Hold` needs a deadline, which the marker lacks. So the Rust client's `get_many` reports no hold, and neither does the command line's `get` of several keys.
Below cluster version 6 no result has the marker, because an origin of release 0.4.0 would pass it on as a counter.

## Record

- Class: C
- State: Partly fixed: for Python and gRPC at cluster version 6
- Test: `test_get_many_reports_a_hold`, `read_only_transaction_marks_a_hold`; `get_many_reports_a_hold` and `get_many_at_version_5_reports_a_hold` are the expected failures
- Cost of the fix: One field in the protocol. The Rust client's raw result of such a get has a `counter`
