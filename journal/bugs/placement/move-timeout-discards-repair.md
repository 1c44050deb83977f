# The move timeout discarded a nearly complete repair

It was found by an independent test of the fix, by a model. It is a regression of [that fix](slow-target-blocks-repair.md).

## How it showed

A member was killed. The copy to its region's spare node needed 66 s, and the move's timeout was 60 s. The copy was discarded, and the range was repaired after 142 s instead of 71 s, in another region.

## Cause

`check_move_timeout` ignored the copy's progress, and reported the target as refusing. After a refusal, the planner takes a spare node of any region.

## Fix

A move that replaces a lost or unreachable member has no timeout (`is_repair`). The timeout of any other move no longer counts as a refusal.

A timer that restarts on progress needs a new message: the coordinator need not be the donor, and a learner cannot distinguish a stalled copy from one in the donor's queue.

## Cost

A repair whose target stays reachable, does not refuse and never completes its copy blocks the range's other changes, as it did before moves had a timeout. A slow target still completes its copy.

## Tests

In `slow_nodes_in_moves.rs`:

- `repair_with_a_long_copy_stays_in_its_region` fails without the fix.
- `repair_with_a_long_copy_keeps_its_target_when_a_spare_joins` replaces a test with the same schedule, which required that a progressing copy be discarded.

## A member that returns briefly

An independent test of the fix, by a model, found this case. A failed member returned for 2 s. The copy restarted, and the repair took at least 175 s instead of about 86 s.

**Cause.** The move's timer ran during the repair. One answer of the member made `is_repair` false, so the expired timeout applied at once.

**Fix.** The timeout starts `replacement_timeout_ms` after the move last counted as a repair. So a member can return for up to the move's timeout, which is at least 60 s.

**Failed attempt.** Starting the timeout at the member's return still let it expire with a `replacement_timeout_ms` of 60 s. From that value on both timeouts are equal, and the member's new silence starts later.

**Cost.** If the member returns permanently and the copy does not end, the range's other changes wait for `replacement_timeout_ms` plus the move's timeout after the return: 10 minutes by default.

**Tests.** `repair_keeps_its_copy_when_the_failed_member_returns_briefly` fails without the fix. `repair_times_out_for_a_waiting_change_if_the_failed_member_returns_permanently` checks that the wait ends.
The case was not repeated on real processes.

## Remaining

In the same independent test, a target limited to 1 Mbit/s blocked the repair of a second failed member for the test's 110 s. With the timeout, that member was replaced in 64 s.
No fix was tried. The exemption of repairs stays, because the old bug needed only one failure and a long copy. The expected failure is `repair_with_a_stalled_target_blocks_no_second_repair`.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `repair_with_a_long_copy_stays_in_its_region`
- Cost of the fix: A repair has no timeout, so the range's other changes wait for it, by default also for up to 10 minutes after its member returns
