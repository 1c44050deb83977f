# A short forward jump of the clocks filled a node permanently

FB6. Found by an independent test of the core, by a model.

**Symptom.** After 7 s with clocks a year ahead, an empty store refused writes, also after a restart.

**Cause.** Generated IDs follow a jump at once, so their records expire a year later, and no expired interval reached them.

**Fix.** A node stores the times that the clocks showed during a forward jump that was stepped back. Once the clocks have settled, which a full node waits for
at most a minute, the coordinator of a full range adds those times to its expired intervals (`ExpiryChange::Abandon`, cluster version 4). That deletes the records,
and their IDs never execute.

**Rejected.** Generating IDs from the trusted time removes the cause. But when a forward jump is the correction, nodes follow it at different moments, up to ten minutes
apart after a restart, and would answer each other's generated IDs as expired.

**Limit.** The coordinator must have seen the jump and its end in one process. A [later fix](future-records-other-lifetimes.md) covers nodes that start with fast clocks.

**Tests.** `records_from_a_forward_jump_do_not_keep_a_node_full` in `crates/epochkv/tests/request_ids/clock_jumps.rs`, and
`abandoned_times_lose_their_records_and_stay_expired` in `crates/kv/tests/retention.rs`.

**Cost.** In a range that was full, other IDs that expire within 30 s of those records are answered as expired.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `records_from_a_forward_jump_do_not_keep_a_node_full`
- Cost of the fix: In a range that was full, other IDs that expire within 30 s of those records are answered as expired
- ID in the customer's list: FB6
