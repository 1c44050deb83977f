# A move to a slow node never ended, and blocked its range's repair

An independent test of the core, by a model, found it.

## How it showed

Parts of a split were assigned to a slow node. A member in another region then died, and 90 s later four ranges still listed it, beside a healthy spare. A pin did not end either.

## Cause

The slow node accepted the replica, and then postponed its copy. The coordinator had no timeout for a reachable learner, and a range has only one planned change.

## Fix

- A learner no longer postpones its copy because it is slow. So a slow spare node completes a repair or a drain.
- A slow node refuses an offer unless it may be a repair or a drain (`may_need_replacement`). Balancing would replace a voter by a node that does not vote.
- A move times out if its learners do not catch up, whatever the cause (`check_move_timeout`). A [repair is exempt](move-timeout-discards-repair.md). Each expiry doubles the range's timeout, so a long copy still ends.

Rejected by reasoning: refusing every offer, which never repairs onto a slow only spare; and abandoning each move of a range that needs a repair, which repeats forever if that repair has no spare.

## Tests

These scripts of `slow_nodes_in_moves.rs` fail without the fix:

- `balancing_move_to_a_slow_node_blocks_no_repair`
- `slow_spare_node_replaces_an_unreachable_member`
- `move_with_a_long_copy_times_out_for_a_waiting_change_and_ends_later`

The expected failure `repair_with_a_stalled_target_blocks_no_second_repair` shows that a repair, which is exempt, can still block another.

On real processes, the ranges are now repaired 8 s after the kill, with `replacement_timeout_ms = 5000`.

## Cost

- Balancing to a slow node is offered and refused every 10 s, and counts as unfinished until the node recovers.
- An offer does not say which member it replaces. So a slow node accepts balancing of a range with a lost or unreachable member that has no spare.
- A slow node does not count its own stalls as a member's silence, so it accepts a repair later than a healthy node.

## Record

- Class: B
- State: Fixed
- Test: `balancing_move_to_a_slow_node_blocks_no_repair`
- Cost of the fix: Balancing to a slow node is retried every 10 s
