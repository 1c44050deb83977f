# One suspended node extends deadlines after a reverted forward step

Found by [the last check of the promises](../../promise-check-0.5.0.md#a-suspension-before-a-reverted-step), by a model, on real processes. Release 0.4.0 is right after the revert, so this is a regression.

**Symptom.** All clocks step forward within 2 s of a write with a long duration, one node is suspended for 12 s, and the clocks return. `PTTL` is then 12 s too high on every node, and `GT` drops an extension of 5 s.

**Cause**, from the code. Each member starts a correction, which waits during the step. `MemberEnds` stores the peers' answers once, on the own monotonic clock. The suspension makes them late, and after the revert that node logs a deadline from them.

**Not tried.** A node could discard those answers when it detects a suspension. It was found too late for a fix and its independent test.

## Record

- Class: A
- State: Open
- Test: the expected failure `suspension_before_a_reverted_step_extends_no_duration`
