# With a node down, one clock that is under 15 s behind makes expired IDs execute

Found by an independent test of the clock fixes, by a model. Since [fixed by waiting](../../request-id-promise.md#one-slightly-slow-clock-beside-stopped-nodes).

**Symptom.** One of three nodes was killed, and another's clock stepped back by 12 s. An ID that had expired 5 s earlier executed, also through the node with the right clock.

**Cause.** The trusted time is the one that a majority of the clocks has reached, which is then the slow clock's. A node keeps its earlier time only against a difference of over 15 s.

**Rejected.** Both by reading; neither was built.

- Disputing the times between the two clocks. One clock that is 12 s ahead gives the same difference, and every node would then stall the IDs with shorter lifetimes.
- Keeping the earlier time against smaller differences. The peers' readings vary by their delay, and right clocks that are corrected by a few seconds would leave the time ahead, which expires IDs early.

**Tests.** In the simulator's regressions, `slightly_slow_clock_beside_stopped_nodes_executes_no_expired_id` is the expected failure, and `slightly_fast_clock_beside_stopped_nodes_executes_a_short_lived_id` guards against the stall.

## Record

- Class: A
- State: Fixed for one slow clock
- State at 0.3.0: Open. [Row 16](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `slightly_slow_clock_beside_stopped_nodes_executes_no_expired_id`
