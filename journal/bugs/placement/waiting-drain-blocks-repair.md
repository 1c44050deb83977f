# A waiting drain blocked the repair that it waited for

An independent test of `0f6696c`, by a model, found two cases on real processes. That commit makes the drain of a range with a bare majority
[wait for its repair](balancing-a-degraded-range.md). In both cases the range kept 2 of 3 members beside a spare node with room.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `moves12-drain-livelock-after-refusal`, a regression | A running and a dead member were drained together. After one refusal by the dead member's successor, the drain never ended. | `select_move_after_refusal` chose the replacement of the running member. The range abandons that move without a refusal, so it was planned again every 10 s. | With a bare majority, only the unnamed members are candidates, if the move replaces any. They take a fallback node, or the refusals are cleared and the whole move is tried again. |
| `moves12-drain-reserves-spare-of-unreachable` | A member died, and another was drained before `replacement_timeout_ms`. The only spare node replaced neither. | `reassign_spare_to_lost_member` counted only lost members. | It also counts unreachable ones, and gives them a spare node of their own region. |

Both rules apply only from cluster version 4, and change no encoding.

Rejected by reasoning:

- Clearing the refusals when a move is abandoned without one. The planner would then never try a fallback node for a successor that stays full.
- Giving an unreachable member a spare node of another region. A region's outage would then reduce the spread over regions. Such a drain still waits for the member's return,
  a node in its region, or `declare-lost`.

## Tests

`refused_drain_of_a_bare_majority_replaces_the_unnamed_member_first` and `only_spare_node_replaces_an_unreachable_member_of_its_region_before_a_draining_one`,
in `crates/control/tests/state/moves.rs`. Both fail without the fix.

## Cost

If the only spare node replaces an unreachable member, the drain continues only when that member returns or a further node joins. While every candidate refuses the
replica of a slow, unnamed member of a bare majority, the range's other replacements wait too.

## Record

- Class: B
- State: Fixed
- Test: `refused_drain_of_a_bare_majority_replaces_the_unnamed_member_first`
- Cost of the fix: If the only spare node replaces an unreachable member, the drain continues only when that member returns or a further node joins
