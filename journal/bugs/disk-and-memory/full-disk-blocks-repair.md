# A repair or a drain waited for a full disk, although another node had room

Found by an independent test of the fixes, by a model. It follows from the [fix of moves onto a full disk](moves-fill-full-disk.md). The second case is a lead of part E.

| Symptom | Cause |
|---|---|
| With three nodes in a region, one lost and one below `min_free_disk_bytes`, 10 of 20 ranges were still degraded after 70 s. | An abandoned move did not name the node that refused it, so the planner offered the same target every 10 s. |
| By reading: two nearly full targets each reserve their room for a range that the other refuses, and no move ends. | A move is abandoned as a whole, and its retry renews the other target's reservation. |

**Fix.** From cluster version 4 the coordinator reports a refusal with `AbandonRefusedMove`, and the configuration log keeps the refusing nodes of each range until it moves.
After a refusal, a move has one replacement, by a node that has not refused. A repair or a drain may take any available node that keeps the spread over regions, of the same region if
possible. When all candidates have refused, the planner starts over.

**Tests.** `repair_and_drain_use_another_node_if_the_target_is_full` and `refused_move_to_two_nodes_is_planned_for_one_node_at_a_time` (`crates/control/tests/state/moves.rs`) fail
without the planner's change.

**Cost.** Each refusal delays the repair by 10 s. The range stays assigned to the full node, so its move there is retried as balancing until that node has room or is drained.

## Record

- Class: B
- State: Fixed
- Test: `repair_and_drain_use_another_node_if_the_target_is_full`
- Cost of the fix: Each refusal delays the repair by 10 s
