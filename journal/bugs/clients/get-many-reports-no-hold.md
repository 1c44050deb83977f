# `get_many` reports a hold as a plain key

A lead from an independent test of the clients, by a model.

**Symptom.** For the key of a hold, Python's `get` has `is_hold` true, and `get_many` has it false. The Rust client's `get_many` has no lifetimes either.

**Cause.** `get_many` is a transaction, and the result of an operation has no lifetime in the gRPC protocol. Only the missing deadline was documented.

**Fix.** None. A true value needs a new field in the protocol, and a second operation per key. `None` for "unknown" would make each result of `get_many` unequal to that of `get`, which programs can compare.

## Record

- Class: C
- State: Open
- Test: `test_get_many_reports_a_hold`, an expected failure
