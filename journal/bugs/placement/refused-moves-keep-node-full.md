# Placement repeated refused moves for ever, and chose no other range

Found by an independent test of membership changes, by a model. The case of one large range was a known issue.

**Symptom.** After a burst of writes, node 2 stayed at 100 to 104%, and 42 of 60 ranges had a bare majority. Its moves went to two nodes at 90%, which refused them, while a third was at 23%. A move of one range that was too large for its target never ended either.

**Cause.** The ranges were assigned by reports up to 2 s old, and by the mean size. A target refuses above 90%, but lost an assignment only above 95%. The assignments counted node 2 as offloaded.

**Fix.** From cluster version 6, a move that has no candidate left at its retry is reverted: the range is assigned to the member that it has. Placement then chooses by the current reports, and skips the reverted ranges until 30 s after the last of them. So it tries every range before it repeats one.
A repair, a drain and a move that improves the spread over regions are never reverted.

**Rejected by reasoning.**

| Option | Why not |
|---|---|
| Reverting only if the target's quota is exceeded | It needs no state, but the quota shows room for one large range, which balancing would choose again. |
| An expiry for each range | Placement would cycle among a few large ranges. |
| Reverting into any new copyset | A node that is slow during a split would add links for good. So a new copyset needs a target without room. |

**Tests.** `full_node_gives_up_other_ranges_if_the_first_targets_have_filled`, `balancing_moves_other_ranges_than_those_that_are_too_large_for_the_target` and `node_that_has_refused_every_range_gets_its_share_later` (`crates/control/tests/state/capacity.rs`).

**Cost.** The configuration log has a further field. Once a node has refused every range, no change is unfinished for 30 s, so `cluster add` can return although the new node is empty.

## Record

- Class: B
- State: Fixed
- Test: `full_node_gives_up_other_ranges_if_the_first_targets_have_filled`
