# A command after an unknown transaction cancels its ID

A known issue that had no entry. A model wrote its test from the description.

**Symptom.** A transaction under `ONCE` gets `UNKNOWN`, and the connection reads one of its keys. The node resolves the ID first, so a retry gets `CANCELLED` unless the attempt had applied.

**Cause.** The failed attempt must not execute after the later command. Only a single write has a guard that ensures this and keeps the ID usable.

**Fix.** None was tried.

## Record

- Class: C
- State: Open
- Test: `read_after_an_unknown_transaction_under_once_keeps_its_id_usable`, an expected failure
