# After two forward steps, a restarted node reported too long a remaining time

Found by an independent test of the clients, by a model.

**Symptom.** All clocks stepped to +18 s and to +36 s, and one process restarted. Its `PTTL` of a key from between the steps was 18 s too high, and `PEXPIRE GT` dropped an extension.
If the second step was reverted while the node rebooted, the keys from before both steps were wrong too.

**Cause.** A peer reported all its steps as one, with the last start and the lowest offset. The node adopted that beside its own exact steps. The [rules that corrected a restored step](clock-correction-during-restart.md)
guessed from offsets and settling times which steps a report contained, and worked only if the report followed the node's first time. It precedes it.

**Fix.** The records lacked an identity and a source, and each special case had inferred one of them. Each step now has its own record in the log and in answers, with the time just before it and its origin.
One rule merges records from any source in any order: the more reliable record of a step replaces the other. That also closes the case of a further step during a reboot.

| Option | Why not |
|---|---|
| The highest earlier time wins | A further forward step during a reboot makes the estimate too high, and keys would end early. |
| The lowest earlier time wins | A revert during a reboot makes it too low. |
| A peer's list replaces the own one | The peer can have rebooted too, or lack a step. |
| Identify a step by its last start | After a backward step, that depends on what the node has seen since its own start. |

A reverted step is now logged too, so a rolling restart keeps the record that corrects a rebooted peer. An answer that has waited over 500 ms counts as an estimate, so a later one replaces it.

**Test.** Five clocks run generated steps, reverts, restarts, reboots and orders of answers. Every reply and timer must have the true remaining time, or that of a node that never stops if a backward step has made the key's start ambiguous. 3,000 seeds pass, and 500 are in the test.
Seed 6 found another bug, which needs no restart: after several partial reverts, a step's last start can be in the future. The remaining time was then limited to the duration from that start, and was 15 s too low. It is now limited to the original duration.

Both cases on three real nodes now have errors of at most 0.1 s, and the extension applies, in one run each.

## Record

- Class: A
- State: Fixed
- Test: `remaining_times_are_true_after_generated_steps_and_restarts`, `remaining_time_ignores_a_further_step_and_a_revert_during_a_reboot`
- Cost of the fix: An answer to a probe has about 25 bytes for each unsettled step, of at most eight. The logged step of version 6 has two more fields.
