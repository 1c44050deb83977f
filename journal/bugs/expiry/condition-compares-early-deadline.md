# `GT` and `LT` compared with a deadline that a resumed machine had set early

Found by a model while it fixed [the conditions after a pause](deadline-late-after-pause.md), and kept as an expected failure.

**Symptom.** A machine was suspended for 8 s, and acknowledged `SET PX 20000` right after. For the next 2 to 3 s, `PTTL` was 8 s too low, and `PEXPIRE 15000 GT` replied 1.

**Cause.** Replies use the stored deadline, and the members corrected that only after the acknowledgement.

**Fix.** The frames that carry a write's result also show the suspension. The origin withholds the response of each write with a duration that was in flight then, reads its keys, asks the members for their measurements, and logs the correction first.
That covers the remaining time and scripts too. The other options were judged by reasoning:

| Option | Why not |
|---|---|
| Every write with a duration waits for new readings | It alone is complete, but every lock and hold would take two round trips. |
| `GT` and `LT` ask the members for their measurements | It misses `PTTL`, and scripts, which evaluate the condition on their own copy. |
| The proposer refuses a condition on a deadline that it doubts | Without a leader, the proposer need not have the write yet. |
| The origin answers "unknown" | The retry gets the stored result at once. |
| The origin adds the length of the suspension | A write that started before the suspension would be late by it. |

**What failed.** The first version skipped a correction of 900 ms. The answers to its probes had waited 533 ms for the links, and a node whose own clock is behind takes the readings' lower bound. The check now needs readings from after its queries.

**Short suspensions.** The origin first corrected only errors above 500 ms, like the members. It now corrects those above 50 ms, which is the delay of every expiry. The members' higher threshold bounds the writes under overload, which does not concern a resumed origin.
A correction is the end of a majority's measurements, at which the key would have expired anyway. It hid the measurements from the tests of their checkpoint, of `GT` and of backups, so each of those now also has a case that kills the origin first.

**Remaining.** The stored deadline is early until the members' correction for a request that is concurrent with the write, after a retry through another node, and below cluster version 6. In the last two cases an error of up to 500 ms stays;
`condition_compares_the_true_end_of_a_duration_whose_resumed_origin_has_failed` is its expected failure. No node can refuse then, because none doubts the deadline before it has compared its measurement. Only the first option above is complete.
The origin's check misses an error within the delay of its readings. A write that starts on delayed readings, after the suspension was detected, is early by their delay and gets no check. Both are from reading.

## Record

- Class: A
- State: Partly fixed
- Test: `condition_compares_the_true_end_of_a_duration_that_started_after_a_short_suspension`, `condition_compares_the_true_end_of_a_duration_that_started_after_a_suspension`, `resumed_node_corrects_only_its_early_deadlines`
- Cost of the fix: One map entry per write with a duration while it is in flight, which was not timed. After a suspension, such a write takes up to three more round trips.
