# One fast clock in a bare majority set the remaining time

Found by an independent test of deadlines, by a model. With one of three nodes down and one clock 600 s fast, `PTTL` was 1 on both nodes, with 286 s left.

**Cause.** Replies counted from the present time, which is the later of two readings, also when the node refused deadlines because they disagreed.

**Fix.** While the clocks disagree, replies count from the passed time, by which keys expire.

**Cost.** None.

## Record

- Class: A
- State: Fixed after 0.4.0
- Test: `fast_clock_in_a_bare_majority_changes_no_remaining_time`
- Cost of the fix: None.
