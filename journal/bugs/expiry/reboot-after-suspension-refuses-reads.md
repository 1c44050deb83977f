# After a step or a suspension, a reboot of all machines refuses reads of expiring keys

Found by an independent test of deadlines, by a model. All machines were suspended for 18 s, resumed with the right time, and rebooted within `clock_settling_ms`.
In 2 of 2 runs, every node refused `PTTL` and a gRPC `Get` of an earlier key with a deadline, and `PEXPIRE ... GT` on a new key. A restart of the processes, or a reboot alone, caused no refusal.

**Cause.** To the nodes, the suspension is a forward step. No clock has measured it through the reboot, so they [refuse the remaining times](../../uncertain-clock-steps.md) until it has settled.
That rule ended [an early expiry](clock-correction-during-restart.md), so it stays. The refusal has the text of a range without a majority, although every replica answers.

**Not tried.** A `Get` could return the value without a remaining time, but a client would take that for a key without a deadline. A key from after the reboot needs no refusal of `GT`, but its origin does not know the key's age.

## Record

- Class: C
- State: Open
- Test: The expected failure `condition_is_answered_after_a_reboot_of_all_nodes_during_a_step`
