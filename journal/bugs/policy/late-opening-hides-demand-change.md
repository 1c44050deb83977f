# A switch that opened late kept a range from following its writers

Found by a model, which repeated the fault suite on a busy machine.

**Symptom.** `leader_follows_the_writers_and_returns_after_a_restart` waited over 60 s for its leader, in 2 of 8 runs of the suite and 1 of 98 runs alone.

**Cause.** A remaining case of [a switch in the middle of a move](../../policy-cost-model.md#a-switch-in-the-middle-of-a-move). The replicas record the demand when the epoch opens, not when the switch was decided.
If the opening takes a second longer than usual, that demand has nearly the whole move. The policy then blamed the delays for the leader's gain, and dwelt for 86 s instead of 10.

**Fix.** They also record an estimate with 10 s of memory, and a change from that one counts too if it alone lets an option save 30%. Under a steady demand both are the long-term counts. The process test is unchanged.

**Rejected.** Sending the decision's demand with the epoch needs a new wire format. A flag for a recent change of the demand would be set by sampling noise, and let delay swings bypass the dwell time.

**Cost.** A second estimate in each replica, and one more prediction per second while a due switch waits.

**Test.** `leader_follows_writers_after_a_switch_that_opened_late` has approvals of 0 to 6 s. Without the fix it fails from 1.5 s.

## Record

- Class: C
- State: Fixed
- Test: `leader_follows_writers_after_a_switch_that_opened_late`
- Cost of the fix: A second estimate in each replica
