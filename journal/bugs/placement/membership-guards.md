# The guards of `remove`, `declare-lost` and `can-stop` took doubt for safety

FB10. Found by an independent test of the operator's tools, by a model.

## How it showed

`cluster remove ADDRESS` retired the healthy node whose ID a process at that address had copied. `declare-lost` fenced a voter whose gRPC
port was full. `can-stop` counted a node that was shutting down.

## Cause

Each trusted one answer, or the lack of one: the ID that a process claims, a failed call, and a replica's state.

## Fix

An address must lead to the listed process, for `add`, `drain` and `remove`. `declare-lost` also refuses a node that a peer reaches, after waiting up
to `--timeout` for that to end, one none of whose range peers answers, and one with a trusted replica. A later reading by a model found that this first missed a replica that was catching up.
A node reports `is_leaving`, which `can-stop` and the status use. A node of
an earlier release counts as leaving while it is not ready.

## Test

`crates/epochkv/tests/cli/membership_guards.rs`.

## Cost

`declare-lost` of a node that has just died waits for the peers' failure timeout.

## Record

- Class: B
- State: Fixed
- Test: `tests/cli/membership_guards.rs`
- Cost of the fix: `declare-lost` of a node that has just died waits for the peers' failure timeout
- ID in the customer's list: FB10
