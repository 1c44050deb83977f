# Records from a forward jump still filled a node in two cases

`ids3-import-ids-keep-node-full` and `ids3-two-forward-steps-keep-node-full`. Found by an independent test of the request ID fixes, by a model.

**Symptom.** Writes got `OOM` long after a short forward jump, if an import had run during it, or if the clocks had stepped further ahead before their correction.

**Cause.** [The first fix](future-records-filled-node.md) abandoned only the expiries of IDs that live for 60 s, and stored a jump's times only if a backward step ended them.

**Fix.** A full range finds each lifetime of up to an hour among the records that were created at those times, and abandons its expiries. A node stores the times however they end;
those that are not in the future have no effect.

**Rejected.** Abandoning the whole hour after the jump would expire far more IDs of other writes.

**Tests.** `records_with_other_lifetimes_from_a_forward_jump_do_not_keep_a_node_full` and `records_from_before_a_second_forward_jump_do_not_keep_a_node_full` in
`crates/epochkv/tests/request_ids/clock_jumps.rs`.

**Cost.** One expired interval per lifetime. A full range reads the records that expire in the hour after a jump's times.

## Record

- Class: B
- State: Fixed
- Test: `records_with_other_lifetimes_from_a_forward_jump_do_not_keep_a_node_full`
- Cost of the fix: One expired interval per lifetime
