# An abandoned move ran after its targets were removed

FA8. An independent test of the moves, by a model, found it.

## Symptom

Five full nodes refused a move, and `cluster remove` retired them. After a later restart of the coordinator, the range moved onto those
five nodes and the active nodes deleted it. Deleting the removed nodes' directories then lost 51 acknowledged keys.

## Cause

Every member stored the plan, and only the coordinator dropped it. The configuration log forgot an abandoned move at once, although
nothing had made the move impossible. That second defect needs no stale plan: a late `AbandonChange` can meet a move whose switch
another coordinator has started.

## Fix

| Part | Change |
|---|---|
| Configuration log, from version 4 | It keeps the nodes of an abandoned move until a recorded epoch has a `last_change_id` at or above the move's. They count as replicas for a drain and a removal. For a node that is not active, it plans a verification to get that epoch. This alone keeps the promise. |
| Members, at every version | Only the coordinator stores a move. It ignores plans below the highest ID that it has seen, answers a repeated abandoned plan by abandoning it again, and never moves to a node that its directory lists as removed. |

Below version 4 the log cannot keep the move, because all releases must execute it alike. There `cluster remove` requests a verification of every range after the drain,
and waits until all changes are recorded. Their IDs are above that of any abandoned move. A refusal until the upgrade has finished was rejected, because removing a
node that is down is one way to finish it.

A removal of only lost nodes needs no verification. They stay `lost` and fenced, so it changes nothing that an abandoned move could meet.

A move that was abandoned before the rise stays forgotten after it. So the rise to version 4 (`RaiseVersionAndTrackMoves`) stores the last change ID that was approved until then. Each range whose
recorded `last_change_id` is lower counts as a replica of every draining node, and a drain queues its verification. That holds for every command line. The rise is a new command, so that
a log that already has the former one replays to the same state.

The command line of an earlier release removes a node without a verification. A new replica of the log that refused the command would diverge from the earlier ones, but a review of that argument, by a model,
found that the node which receives the call can refuse it before it proposes. Below version 4 an upgraded node does so, unless the call has the header `epochkv-verified-removal`, which
`cluster remove` sends after the verification, or the node's directory lists the target as lost or removed.

Still open: that command line through a node of an earlier release. No fix is possible there, because both programs are unchanged.

Rejected: an expiry of stored plans, and a refusal by the removed node. Both depend on timing or on a current directory, and neither covers
a closing that is already accepted. Making every abandonment a switch needs no new state, but costs a switch per refused range every 10 s.

## Tests

- `abandoned_moves::next_coordinator_does_not_run_an_abandoned_move_to_a_removed_node` in the simulator's regressions
- `moves::target_of_an_abandoned_move_is_removed_only_after_a_later_change_is_recorded` and
  `moves::abandoned_move_that_is_recorded_during_the_drain_of_its_target_is_reversed` in `crates/control/tests/state`

All three fail without the fix, and so does `removal_below_version_4_first_records_a_later_change_of_every_range` in the upgrade suite.
`moves::target_of_a_move_that_was_abandoned_below_version_4_is_removed_only_after_a_later_change` covers the rise, and
`upgraded_node_refuses_an_unverified_removal_below_version_4` in the upgrade suite covers the refusal.

The simulator had missed this (FD4), because it never removed a node. It now fails any run in which a removed node is a member of a current epoch. The
family `abandoned-moves` refuses and interrupts moves, abandons them late, and removes their targets. Of its first 300 seeds, 45 fail with the mutant
`stale-move-runs-onto-a-removed-node`, which removes the fix, and 14 with `abandoned-move-is-forgotten`, which removes only the log's part. The script
`target_is_not_removed_while_the_closing_of_an_abandoned_move_can_be_chosen` fails with both.

## Cost

A drain waits for one verification of each range that has abandoned a move to the node, and so for that range's majority. A new
coordinator continues a move up to 2 s later. Below cluster version 4, a removal switches every range once, and needs the majority of each. So does the first drain after the rise.
Until the rise, an earlier `cluster remove` fails at an upgraded node after its drain, and the new one finishes the removal.

The expected failure for the open case is `moves::target_of_an_abandoned_move_is_not_removed_below_cluster_version_4` in the simulator's regressions.

## Record

- Class: A
- State: Fixed, with an upgrade step
- State at 0.3.0: Partly fixed. [Row 3](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `next_coordinator_does_not_run_an_abandoned_move_to_a_removed_node`
- Cost of the fix: A drain waits for one verification of each range that has abandoned a move to the node, and so for that range's majority
- ID in the customer's list: FA8
