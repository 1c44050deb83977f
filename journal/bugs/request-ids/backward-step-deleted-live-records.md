# A backward step soon after a start deleted live request records

A regression of [the fix for a start with fast clocks](future-records-other-lifetimes.md). Found by an independent test of that fix, by a model.

**Symptom.** A range was full. Within 10 minutes of the start, one clock of three stepped back by 2 hours and another node stopped, or all clocks stepped back. About 90 s later, the duplicate of
a write with a lifetime of 30 days was answered as expired, permanently. Nothing executed twice.

**Cause.** A node took the times before every backward step of unsettled clocks for wrong ones, although the step can be the error. And of two readings it took the lower, so one slow clock was such a step.

**Fix.** Those times are stored apart from the times after a forward jump (`MetadataExtension::times_before_backward_steps`). A full range abandons one of their lifetimes only if the clocks have run
steadily for that long, so that the IDs have expired whichever time was right. The lifetime of generated IDs always qualifies, since a full node settles after the same 60 s by default. One slow clock
[no longer steps the time back](slow-clock-executes-expired-id.md), and the lead of abandoned times is measured from the latest time that a majority may have.

**Tests.** `backward_step_after_a_start_frees_no_record_whose_lifetime_has_not_elapsed` in `crates/epochkv/tests/request_ids/clock_jumps.rs`, and
`one_wrong_clock_of_two_readings_neither_moves_nor_settles_the_time` in `crates/node/src/wall_clock.rs`.

**Cost.** Nodes that started with fast clocks stay full for the lifetime of their IDs, counted from the correction or a later restart.

**Limit.** The abandoned interval has a margin of 30 s. An independent review, by a model, pointed out that the wait lacked it, so a lifetime of over a minute now waits 30 s longer. Shorter lifetimes wait only until the clocks
have settled, which takes a minute on a full node, so an ID that is dated after the backward step's last time can still expire up to 30 s early. The same wait for them was not built: it would keep every node that generated IDs
have filled full for 90 s instead of 60 s, whatever `clock_settling_ms` is. The expected failure is `records_of_generated_ids_stay_until_their_lifetime_has_elapsed` in `range/horizon.rs`.

**After a forward jump.** Clocks that jumped forward to the right time, and wrongly back before it had settled, still made a full range give up live IDs. The nodes' inputs equal those of a wrong
jump and its correction, so no rule can free the records in one case and keep them in the other. Now the lifetime must have elapsed after every step. A rare lifetime waits for the most frequent one,
unless it is at most a minute, because each takes one of seven intervals. The test is `backward_step_after_a_correction_frees_no_record_whose_lifetime_has_not_elapsed`.

That costs the early recovery from a wrong jump: a node stays full for the lifetime of its IDs, as it would under right clocks, but counted from the correction or a later restart.
Three process tests required the deletion of records whose lifetimes of 600 s to a day had not elapsed. Unit tests in `crates/node/src/range/horizon.rs` replace them, with the
same lifetimes and the elapsed time as an input, and `records_with_other_lifetimes_from_a_forward_jump_do_not_keep_a_node_full` now has lifetimes below a minute.

`running_nodes_free_the_records_from_a_forward_jump_when_their_lifetime_has_elapsed` in the simulator's regressions checks both sides of that wait on running nodes, with a lifetime of 90 s.

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `backward_step_after_a_start_frees_no_record_whose_lifetime_has_not_elapsed`
- Cost of the fix: Nodes that started with fast clocks stay full for the lifetime of their IDs, counted from the correction or a later restart
