# After a pause of the voters, an expired write executed after a read that missed it

Found by an independent test of the clock fixes, by a model. Fixed for pauses; open for a partial partition. A gap of [the wait for backlogs](proposal-expired-in-partition.md).

**Symptom.** The leader was cut off, and gave a slot to an ID that lived for 2 s. The others were paused for 12 s. A read right after their return found no key, and the write executed when the leader returned.

**Cause.** Reads waited only after a replica had suspected a majority. A node discounts its own pause, so it had suspected nobody.

**Fix.** After an own pause of at least 2.5 s, a replica starts no read until every proposer has echoed a later heartbeat on a current link, or a switch has ended the epoch. The wait ends after 2.5 s in any case.
A pause within 2.5 s of the previous one starts no wait, or a node whose every cycle is that long would serve no read.

**Failed attempt.** With a threshold of `failure_timeout_ms` and no exception for repeated pauses, the long cycles of overloaded nodes started the wait, and `policy_switches_few_ranges_while_the_nodes_are_overloaded` failed.

**Test.** `read_after_a_pause_of_the_voters_waits_for_the_backlog_of_the_leader` in the simulator's regressions. It fails without the fix.

**Cost.** After such a pause, reads go to another replica or wait for one heartbeat's round trip. While a proposer is away, they wait for the switch.

**Open.** If the other voters reach only one node, that node suspects no majority, although no switch is possible. Waiting whenever a replica cannot close was rejected by reading, and not built:
the replica still reaches a majority, so its reads would stall for as long as the partition lasts. `read_after_a_partial_partition_waits_for_the_backlog_of_the_leader` is the expected failure.
The write can also execute late after a shorter or a repeated pause, or if the switch takes over 2.5 s and then carries it.

## Record

- Class: A
- State: Promise changed
- State at 0.3.0: Partly fixed. [Row 15](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `read_after_a_pause_of_the_voters_waits_for_the_backlog_of_the_leader`
- Cost of the fix: After such a pause, reads wait for a round trip or a switch
