# A node that saw a clock step late reported wrong remaining times

Found by an independent test of the clients, by a model.

**Symptom.** A node was isolated or paused for 30 s while all clocks stepped by 18 s. Its `PTTL` of a key from after the step was 18 s too high, `PEXPIRE GT` dropped an extension, and restarted peers adopted the error.
After two steps of 60 s, the `PTTL` of a key from between them was 60 s too low.

**Cause.** The node dated the step by its detection, and labelled that record as observed. It covered keys from after the step, and matched no peer's record. Only a new process adopted unknown steps.

**Fix.** A record has the length of the gap in the readings that preceded it. The earliest more precise record within that gap replaces it, if that covers the keys from before the gap. The node also adopts its peers' other steps from the gap.

The generated test found a second cause, which made a timer 18 s early on a node without any fault. One clock between the old and the new time split a step into two changes below 15 s, and so can a delayed answer.
The offset with which a node compares now follows a change of over 1 s only after 5 s, and only with precise readings. An answer that has waited for over 15 s is ignored.

| Option, judged by reasoning | Why not |
|---|---|
| Treat a gap as a restart | The node would adopt every unknown earlier record, also a wrong one. |
| Delete the own record when a peer answers | The peer can have had the same gap, and keys would end early. |
| Match records only by the Unix time | After a backward step within the gap, the forward step precedes the gap. Only estimates are matched that way. |

**Test.** The generated schedules now include isolations, pauses, suspensions and delayed answers. The first version of the fix failed 23 of 500 seeds. The last one fails 10 of 6,000, none with an early timer;
[the six that were read](suspension-after-step-gives-wrong-time.md) have a step during a suspension.

## Record

- Class: A
- State: Fixed
- Test: `remaining_times_are_true_after_generated_steps_and_interruptions`
- Cost of the fix: One more field in each unsettled step of an answer and of the log of version 6. A node whose round trips all exceed 15 s gets no readings from probes.
