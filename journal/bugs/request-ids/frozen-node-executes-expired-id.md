# A node whose monotonic clock had stopped executed expired IDs

Found by an independent test of the core, by a model.

**Symptom.** One of three nodes was paused for 70 s with a stopped monotonic clock, as in a suspended virtual machine. Every wall clock was right, but an ID executed through that node 51 s after its lifetime.

**Cause.** A node keeps each wall clock as an offset from its own monotonic clock. The pause raised all offsets, which looked like a forward jump of a majority, so the node kept its old time for `clock_settling_ms`.

**Fix.** Heartbeats already carry the sender's monotonic time, so a node also keeps the trusted time as an offset from each peer's monotonic clock. If one of those has run on by over 7.5 s without its own,
the times in between are [disputed](slow-clock-executes-expired-id.md): a write whose ID expires at them goes to another replica. A peer that has restarted during the pause cannot show it.
With such a peer, the times are disputed unless another peer's wall clock has stepped against its own monotonic clock. No message or format changes.

**Failed attempts.** With restarted peers, two versions still executed the ID. Gossip that was retransmitted after the pause gave an offset that was too low, and the next gossip looked like a step. An offset now counts only once two frames agree on it.
That stalled IDs from right clocks after a wrong jump at the start of all nodes, so the rule for restarted peers begins a few seconds after a node's own start
(`id_from_a_right_clock_executes_after_a_wrong_forward_jump_at_the_start`).

**Test.** `node_whose_monotonic_clock_was_stopped_executes_a_live_id_and_no_expired_one` in the simulator's regressions, with and without restarts of the peers. It fails without the fix. The tester's script passes.

**Cost.** Until the clocks have settled, an expired ID takes a further hop from that node.

**Limit.** If the monotonic clocks of a node and of all its running peers stop together, their inputs equal those after a correction of slow clocks, for which no fix exists. A pause in the first seconds after a start is not recognized either.

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `node_whose_monotonic_clock_was_stopped_executes_a_live_id_and_no_expired_one`
- Cost of the fix: Such an ID takes a further hop
