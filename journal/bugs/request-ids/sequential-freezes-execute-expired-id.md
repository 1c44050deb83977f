# After freezes of all nodes, one after the other, every node executed expired IDs

Found by an independent test of the clock fixes, by a model. Fixed, apart from the cases below. A gap of [the detection of a stopped monotonic clock](frozen-node-executes-expired-id.md).

**Symptom.** Each of three nodes was frozen for 20 s with a stopped monotonic clock, in turn. An ID that had expired 10 s earlier then executed through every node.

**Cause.** A node derived its pause at each tick from its peers' monotonic clocks. A peer's own freeze took that lead back.

**Fix.** A node keeps the longest detected pause of over 15 s until its trusted time changes. A delayed heartbeat only lowers the result, so keeping the maximum adds no false pause.

**Test.** `sequential_freezes_execute_a_live_id_and_no_expired_one` in the simulator's regressions. It fails without the fix.

**Cost.** Once every node has been frozen, a write whose ID expired within the pause's length before can time out instead of being answered as expired, until the clocks have settled.

**Open.** A node that takes a write at the end of its freeze, before the first heartbeat, cannot tell the pause from a jump of its own wall clock. Disputing every such step was rejected by reading, and not built:
a node without running peers would stall live IDs after a wrong jump. `frozen_node_executes_no_expired_id_before_the_first_heartbeat` is the expected failure.
By reading, a second round of freezes before the clocks settle is detected only in part.

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `sequential_freezes_execute_a_live_id_and_no_expired_one`
- Cost of the fix: An expired ID can then time out
