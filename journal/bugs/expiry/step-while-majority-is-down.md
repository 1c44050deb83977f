# A forward step while a majority is down expires earlier keys early

Found by an independent test of the clocks, by a model, on real processes.

**Symptom.** Keys had 50 s, two of three nodes were killed, all clocks stepped by 60 s, and the two restarted. The keys were deleted within 22 s of their creation.
With 0.5 to 1.5 s between the restarts, that happened in 5 of 6 runs, and in none of 6 before [the refusal of unmeasured times](../../uncertain-clock-steps.md). With simultaneous restarts, 0.4.0 has it too.

**Cause.** Only the survivor can detect the step. It waits 2 s for a peer that could show it to be a suspension, and reported no step meanwhile. The restarted nodes had none in their logs, and were a majority that confirmed the expiry.

**Fix.** The survivor reports the step during that wait, with the origin `Pending`. A node that has started since the step then gives no time and confirms no expiry for 4 s, within which the decided step arrives. Answers without a pending step are unchanged.

| Option | Result |
|---|---|
| Report the pending step as `Suspended` | Not built. If it turns out to be a suspension, the peers would keep a false record for `clock_settling_ms`. |
| The same with a short settling time | Not built. That record could narrow the survivor's own, which would then settle early. |
| Confirm no expiry for 4 s after every start | Not built. It would also cover simultaneous restarts, but delay expiries under right clocks. |
| **An origin that blocks the receiver, and leaves no record** | Chosen |

On real processes, none of 4 runs with 0.5 to 1.5 s between the restarts then had an early expiry. In the simulator, none of 13 intervals from 0 to 3 s had one, against 9 before. Those have one survivor of five, because two exclude each other's suspension at once.
The script also showed that a member without an answer of its own sent the query to itself, which fails a debug assertion. It now asks only the others.

**Still open.** The survivor detects the step only once it has read half of the clocks. A majority that restarts within about one probe interval can confirm an expiry before its next probe, and so can one that reaches no survivor.

An independent test of the fix, by a model, counted the runs with an early expiry. `PTTL` could also briefly be too low by the step. The new refusals ended within 6.2 s.

| Restarts | Before | After |
|---|---|---|
| 0.5 to 1.5 s apart | 8 of 8 | 1 of 21, at 0.5 s |
| Simultaneous | 2 of 3 | 3 of 5 |
| The survivor is killed 1 s after them | 2 of 2 | 2 of 2 |

## Record

- Class: A
- State: Partly fixed
- Test: `duration_keeps_its_time_through_a_forward_step_while_a_majority_is_down`, `pending_step_of_a_peer_blocks_a_new_process_until_its_timeout`, and the expected failure `duration_keeps_its_time_through_a_forward_step_that_only_unreachable_survivors_have_seen`
- Cost of the fix: One more variant in the answers of version 6. A restarted node refuses remaining times and delays expiries for 4 s after such a report, also if the peer was only suspended.
