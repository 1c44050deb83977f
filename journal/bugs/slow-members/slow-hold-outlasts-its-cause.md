# A node that was no longer slow did not vote for minutes

Row FD2. Found in runs of the audit, by a model.

**Symptom.** After several short stalls of one node, `cluster status --wait 90s` could fail although every fault had ended.

**Cause.** A slow node's hold doubled with each relapse, up to 320 s, and nothing ends a hold early. The fifth hold took 160 s. Its ranges tolerated one failure fewer meanwhile.

**Fix.** The hold is at most 40 s, like that of a distant member. The audit's limit is unchanged.

**Rejected.** A shorter relapse window only [made it rarer](../../loosened-fault-tests.md), because a new fault looks like a relapse. A probe cannot replace the hold: a disk that is
slow only under load passes it.

**Test.** `hold_ends_40_s_after_the_last_stall_despite_many_relapses`, which fails with the old limit.
The audit then passed 16 of 16 runs of seed 1 on `59dbd65`, two at a time on five shared cores, at load averages of about 40 to 65 on 32 cores. Time ran out before the intended 20 runs.

**Cost.** A node that stays slow under load returns, and delays its ranges until it is found slow again, about every 40 s instead of every 320 s. Repair or drain it.

## Record

- Class: D
- State: Fixed
- Test: `hold_ends_40_s_after_the_last_stall_despite_many_relapses`
- Cost of the fix: A node that stays slow under load returns, and delays its ranges until it is found slow again, about every 40 s instead of every 320 s
- ID in the customer's list: FD2
