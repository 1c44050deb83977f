# A leader with a slow clock ordered a proposal that had expired in a partition

Found by an independent test of the clock fixes, by a model. Fixed for a slow clock; open for a stopped monotonic clock. A gap of [the check of backlogs](proposal-expired-in-partition.md).

**Symptom.** With the leader's clock 30 s behind, a put whose ID had expired 10 s earlier replaced a later, confirmed one.

**Cause.** The check used the lower of the node's own clock and the trusted time.

**Fix.** It uses the trusted time, on which a minority of wrong clocks has no effect. The end of the disputed times was rejected: one fast clock can decide it, and would force switches for live IDs.

**Test.** `leader_with_a_wrong_clock_orders_a_live_backlog_and_no_expired_one` in the simulator's regressions, with a slow and a fast clock. It fails without the fix.

**Cost.** None beyond that of the check.

**Open.** A node whose monotonic clock was stopped notices no pause before it handles the backlog, and its trusted time lags. Only its own wall clock shows the expiry, and one fast clock must not drop proposals, so no fix was built.
`proposal_that_expired_during_a_freeze_of_the_leader_does_not_execute` is the expected failure.

## Record

- Class: A
- State: Promise changed
- State at 0.3.0: Partly fixed. [Row 15](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `leader_with_a_wrong_clock_orders_a_live_backlog_and_no_expired_one`
- Cost of the fix: None
