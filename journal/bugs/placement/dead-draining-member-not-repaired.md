# A dead member was not replaced beside a reachable spare node

An independent test of [an earlier fix](waiting-drain-blocks-repair.md), by a model, found the first case on real processes. An enumeration of layouts in a unit test found the others.

**Symptom.** A range stayed at 2 of 3 members, although a spare node ran and had room. In each case the dead member's own successor was unreachable too.

| Case | Cause | Fix |
|---|---|---|
| The dead member and a running one are drained together | `classify_departure` returned `Drain` for an unreachable draining node. So the spare went to the running member, and the range abandoned that move every 10 s. | An unreachable member needs a repair in every state. If its region has no active node, it takes a spare of any region, like a lost one. |
| Balancing gives the spare to a running member | `reassign_spare_to_lost_member` took the spare only from a drain. | It takes it from any replacement that is no repair. |
| The dead member has left its copyset, for an unreachable node of another region | `find_target` looked for a substitute only in the successor's region. | It then looks in the member's region. |

All three apply only from cluster version 4, and change no encoding.

**Unchanged.** The log knows that a node is dead only after `replacement_timeout_ms`. A spare of a third region that no move targets replaces nobody, because the outage of the successor's region
moves nothing. Declaring the successor lost gives the range another one. The expected failure is
`spare_node_of_a_third_region_replaces_a_lost_member_whose_successor_is_unreachable` (`crates/control/tests/state/moves.rs`).

**Tests.** `dead_member_that_is_drained_with_a_running_one_gets_the_only_reachable_spare_node` is a simulator script. `only_reachable_spare_node_replaces_a_dead_member_whose_successor_is_unreachable`
(`crates/control/tests/state/moves.rs`) tries 243 layouts with six pairs of states. Both fail without the fix. The case was not repeated on real processes.

**Cost.** Draining a dead and a running member takes two switches instead of one. A replica that went to a substitute moves again when the successor returns, and may share a region with another until then.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `dead_member_that_is_drained_with_a_running_one_gets_the_only_reachable_spare_node`
- Cost of the fix: One more switch; a substitute may share a region until the successor returns
