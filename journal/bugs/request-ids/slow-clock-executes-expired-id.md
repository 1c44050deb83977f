# An ID executed once after its lifetime under slow clocks

FA31. Found by a review of the manual's admitted limits, by a model. Fixed for a minority of slow clocks.

**Symptom.** A node whose clock was 5 minutes behind executed an ID that had expired by all other clocks.

**Cause.** A command's time is the earlier of the trusted time and the proposer's own clock, because the peers' readings show a correction late.

**Fix.** A node proposes no write whose ID expires between those two times. It forwards the write to another replica, or waits until the readings are fresh.

**Test.** `node_with_a_slow_clock_executes_no_id_that_has_expired_by_the_majority` in the simulator's regressions.

**Cost.** Such a write takes a further hop. Right after fast clocks are stepped back, writes can wait until the peers' next readings, about a second.

**With a stopped node.** An independent test of this fix, by a model, found that one slow clock of three still executed an expired ID while another node was down. The agreed time was the lower
of the two readings. Now a node keeps its trusted time as long as the readings have no majority against it, and that time cannot become settled meanwhile. The tests are
`slow_clock_and_stopped_nodes_execute_no_expired_id` in the simulator's regressions and `one_wrong_clock_of_two_readings_neither_moves_nor_settles_the_time` in `wall_clock.rs`.
The cost: if trusted fast clocks are corrected on one node while another is down, the fast time stays until a majority shows the correction.

**After a start.** A node that started while the readings had no majority had no earlier time, and took the lower reading. One slow and one right clock look like one right and one fast
clock, so it now judges no ID that expires between the two, and neither time becomes its reference by settling. A node that has never had enough readings proposes no write, and one whose
readings have lapsed compares its clock with the last agreed time. The tests are `nodes_that_start_without_a_majority_for_any_time_execute_no_expired_id` in the simulator's regressions
and `times_between_two_first_readings_are_disputed_until_one_has_a_majority` in `wall_clock.rs`.

An independent test of that fix, by a model, found that it stalled every plain write through the nodes with the earlier time, because they generated IDs that expired between the two. They now generate IDs with the later time, if that
is less than an hour ahead (`new_ids_skip_the_times_between_two_first_readings` in `wall_clock.rs`). The cost: if the later time is wrong, the records of those IDs stay for that much longer.
Without the limit, one clock that is a year ahead would keep every record for a year. So with a larger difference those writes still wait until a node returns or the clock is corrected, as do IDs that a program makes from the earlier
time; `new_ids_skip_the_times_between_first_readings_that_are_hours_apart` is the expected failure. To undo the fix instead would bring back a wrong answer.

**No fix exists while most clocks are behind.** Take two executions in which every node's clock shows T, and an ID arrives that was created at T + 300 s and lives for 60 s.

1. The true time is T + 900 s. The ID expired 540 s ago.
2. The true time is T, and the client's clock is 300 s ahead, which is allowed. The write must execute.

No node has an input that differs. Refusing IDs from the future does not help: let the ID be from T in both. The ID still executes at most once.

After the correction, the nodes keep the old time until the jump has settled. During that time their inputs equal those of right clocks that have wrongly jumped forward, under which
the IDs of right clocks must work. `clock_settling_ms` chooses between the two.

**Failed attempt.** A trial build treated the times up to an unsettled forward jump as disputed, so that such writes wait. In two simulator scripts all clocks step forward by 300 s, and a write follows 5 s later:

| The step is | The ID | Without the rule | With it |
|---|---|---|---|
| A correction | Expired 10 s ago | Executes, which is wrong | Does not execute |
| Wrong | Is new, from a right clock | Executes | Does not execute, which breaks the promise for clocks that are ahead |

No node can tell the steps apart. An ID that was created 300 s before a correction has the same bytes as the second row's, so any rule fails one of the two. The trial stalls every ID from a right clock for up to 10 minutes
to prevent one late first execution, and was not kept. `id_from_a_right_clock_executes_before_a_wrong_forward_jump_settles` guards the second row.

The expected failures are `tests/known_issues/tools/slow_clocks_execute_expired_id.py` and, for the first row, `corrected_slow_clocks_execute_no_expired_id_before_they_settle` in the simulator's regressions.

An independent test of that fix, by a model, found that one fast clock of two readings brought back a time that a majority had corrected, so new IDs were answered as expired.
The retained time is now at most the previous agreed one, and `fast_clock_of_two_readings_does_not_undo_a_correction` fails without that. The tester's script, with three real nodes, was rerun and passes.

The expected failure for the wait after a start without a majority for any time is `nodes_that_start_without_a_majority_for_any_time_execute_an_id_with_the_earlier_time`.

## Records beside one fast clock

An independent test, by a model, measured the cost of the later time. With one clock 50 minutes ahead, one node down and the third restarted, the records of plain writes stayed for that long, and a node with 1 MiB
was still full 150 s after the correction. A lower limit on the lead would stall all such writes instead, so it is unchanged. Its expected failure is `tests/known_issues/core/one_fast_clock_at_start_fills_node.py`.

## Record

- Class: A
- State: Promise changed
- State at 0.3.0: Partly fixed. [Row 14](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `node_with_a_slow_clock_executes_no_id_that_has_expired_by_the_majority`
- Cost of the fix: Such a write takes a further hop
- ID in the customer's list: FA31
