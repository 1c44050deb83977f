# After a forward jump of skewed clocks, no node executed IDs with short lifetimes

Found by an independent test of the clock fixes, by a model. A regression of [the detection of a stopped monotonic clock](frozen-node-executes-expired-id.md).

**Symptom.** Two of five clocks were 9 s ahead, and then all were 300 s ahead. Writes with IDs from a right clock and lifetimes of 5 to 20 s timed out through every node.

**Cause.** A node took a peer's wall clock as the reference for that peer's monotonic clock if it was within 15 s of the trusted time, and took a lead of 7.5 s for a pause of its own.

**Fix.** A reference excludes the peer's lead over the trusted time. It also follows backward steps of the trusted time, which gave the same lead to the reference of a stopped peer.

**Rejected.** The trusted time minus the monotonic time of the latest heartbeat. After a real pause the heartbeats arrive before the next readings, and would erase the evidence.

**Tests.** `short_lived_id_executes_after_a_wrong_forward_jump_of_skewed_clocks` and `short_lived_id_executes_after_a_backward_step_and_a_wrong_forward_jump` in the simulator's regressions. Each fails without its part of the fix.

**Cost.** Before the clocks have settled, pauses of under 15 s each no longer add up to a detected one.

## Record

- Class: B
- State: Fixed
- Test: `short_lived_id_executes_after_a_wrong_forward_jump_of_skewed_clocks`
- Cost of the fix: Short pauses no longer add up before the clocks settle
