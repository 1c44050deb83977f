# Below cluster version 4, the margin for balancing blocked a drain

Found by an independent test of the day's fixes, by a model. It was a regression of [that margin](balancing-a-degraded-range.md).

**Symptom.** With one node on the previous release and one node down, `cluster drain` after a `cluster add` exited with 4. The moves were abandoned and
planned again without end.

**Cause.** Below version 4 the planner replaces the draining member and an active one in one move, and all releases must plan alike. `keeps_majority` saw the
active member leave, and refused the whole move.

**Fix.** Below version 4, a move that removes a draining member counts as a drain, and needs only a majority.

**Test.** `drain_that_is_combined_with_balancing_moves_a_range_with_a_bare_majority` moves 3 of 5 ranges without the fix.

**Cost.** Such a move has a drain's risk: a range with a bare majority stalls if a target loses its disk just before the switch.

## Record

- Class: B
- State: Fixed
- Test: `drain_that_is_combined_with_balancing_moves_a_range_with_a_bare_majority`
- Cost of the fix: Such a move has a drain's risk: a range with a bare majority stalls if a target loses its disk just before the switch
