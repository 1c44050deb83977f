# A member that missed `declare-lost` stalled its ranges

**Row.** FB33, first part. An independent test of the trust levels, by a model, found it.

**Symptom.** Three rebooted members ran, and the other two were declared lost while the coordinator was restarting. The ranges and the
configuration log stayed stalled, and the command's error said to repeat it only once they served.

**Cause.** Until the configuration log serves, a declaration exists only on the nodes that the command line has reached, and only the sealer's
own set counts. The coordinator's hopeless ballots restarted the timers of the other members, so those never sealed.

**Fix.** From cluster version 4, a member that receives a seal tells the sealer which members of the range are lost. Below that version,
repeating the command while the node runs still ends the stall.

**Test.** The script `sealer_that_missed_a_declaration_of_lost_nodes_learns_it_from_the_others`, which fails without the fix, and the
mutant `sealer-is-not-told-of-lost-nodes`.

**Since then.** Three rebooted members of the configuration log [need `cluster confirm-disks`](closed-epoch-closed-again.md#fourth-fix) although the others are declared lost, so the
script runs on a key range.

**Cost.** One small message per seal and member, while a range has a lost member.

## Record

- Class: B
- State: Fixed
- Test: `sealer_that_missed_a_declaration_of_lost_nodes_learns_it_from_the_others`
- Cost of the fix: One small message per seal and member, while a range has a lost member
- ID in the customer's list: FB33
