# A proposal executed long after its ID's lifetime, after a partition without a majority

Found by an independent test of the clients, by a model. Fixed for partitions and pauses; open for a delay that raises no suspicion, [a partial partition](read-after-pause-precedes-expired-write.md) and [a stopped clock](slow-leader-orders-expired-backlog.md).

**Symptom.** Five nodes were partitioned 2+2+1 for 12 s, and the single node took a put whose ID lived for 2 s. The other four reconnected and confirmed a later put. The fifth returned a moment later, and its put replaced that one.

**Cause.** A command gets its time once, at its origin. It then waited in the link, and without a majority no switch dropped it.

**Fix.** Execution, messages and formats are unchanged, so it applies at every cluster version.

- From the suspicion of a peer until its link is current again, and for 2.5 s after its own pause, a node checks the IDs that it is asked to order: submissions to a proposer, and proposals in dependency order.
  If one has expired since its origin's time, the message counts as lost, as in a reset of the link. The switch that follows drops the command, unless it may have been committed.
- A command with a slot or a timestamp precedes every later write, but a closing can carry it after a read. So in an epoch in which a replica has suspected a majority, it starts no read while a proposer may have such a backlog or is disconnected.

**Rejected.** Expiring a command against the highest time of its key's earlier commands. That was compared by counterexample, and not built: it misses reads, which leave no time on the key, and one write under fast clocks
would expire that key's IDs until the wrong time comes, which [the intervals](../../request-id-expiry.md) were built to prevent.

**Tests.** In the simulator's regressions, `proposal_that_expired_during_a_partition_does_not_execute`, `proposal_that_expired_during_a_pause_of_its_voters_does_not_execute` and
`read_after_a_partition_waits_for_the_backlog_of_the_leader`. Each schedule fails without its part of the fix. The tester's script passes.

**Cost.** One switch of each range with such a proposal. After an outage of the majority, reads wait while a proposer stays away: for the 1.2 s that the epoch waits for returning members, and for the switch.

**Open.** An ID that expires while its proposal is in transit on a link that nobody suspects still executes, once, and late by that delay. The check is limited to backlogs because nodes can trust different times for minutes,
for example when one has restarted during a wrong jump. Every write of the others would then force a switch. `proposal_that_expires_on_a_working_link_does_not_execute` is the expected failure.

## Record

- Class: A
- State: Promise changed
- State at 0.3.0: Partly fixed. [Row 15](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `proposal_that_expired_during_a_partition_does_not_execute`
- Cost of the fix: One switch; after a majority's outage, reads wait 1.2 s and a switch for an absent proposer
