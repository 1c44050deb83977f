# Two running nodes execute no ID that expires between their clocks

It is the cost of [the fix for one slightly slow clock](small-clock-step-beside-stopped-node.md).

**Symptom.** One of three nodes is down, and another's clock is 12 s ahead. A new ID with a lifetime of 5 s is refused as unavailable through either node. With a difference of 2 s it executes.

**Cause.** The two nodes have the same readings as if the earlier clock were slow, and the ID had expired. So [no rule](../../request-id-promise.md#one-slightly-slow-clock-beside-stopped-nodes) can execute this ID and no expired one.

**Tests.** `crates/simulator/tests/regressions/clock_jumps.rs`.

## Record

- Class: C
- State: Open
- Test: `two_nodes_execute_a_live_id_that_has_expired_by_the_faster_clock`, an expected failure
