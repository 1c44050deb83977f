# Gossip that had waited made right clocks look slow

Found by an independent test of the core, by a model.

**Symptom.** Just after a partition, IDs executed seconds after their lifetime. After a pause of 70 s, a node answered plain writes with `IDEXPIRED`.

**Cause.** A peer's clock reading was dated by its arrival, so one that had waited in a link or a socket made the peer look slow by that time.

**Fix.** After a silence of over 2 s, readings that put the peer's clock back by over 1 s are ignored for 2.5 s, within which new gossip arrives.

The first version also ignored a reading that was further back than the silence can explain. In seed 1539 of the simulator's `default` family, clocks that were 186 days
ahead were corrected during a node's pause, and that node then announced the wrong time for seconds, so its new IDs were refused. Such a reading now counts at once.

A second independent test of the core, by a model, found that a node which starts 25 s after its peers has no previous reading. It took their queued times as its
reference, and executed expired IDs until its clocks had settled. A first reading that is over 10 s behind the own clock is now ignored in the same way, and
`node_that_starts_late_executes_no_expired_id` fails without that. Sending gossip only to a peer that has answered also passed that test. It changed the timing of every
start, after which two scripted schedules failed, so it was not kept.

**Test.** `reading_that_waited_does_not_count_and_a_clock_that_stays_behind_does` in `crates/node/src/network/gossip.rs`.

**Cost.** A peer that returns with a slower clock counts up to 3.5 s later.

## A lasting delay

An independent review of the known issues, by a model, found that this case had a fix left to try.

**Symptom.** The rules above bound no delay. In the simulator, with 1.5 s on all links, an ID executed 2 s after its lifetime. With 12 s and a `failure_timeout_ms` of 30,000, it executed after 10 s.

**Fix.** A reading is late by at most the round trip. A node now proposes no write whose ID has expired by its own clock, and would have by the trusted time plus the longest recent round trip to a peer with a reading.
As with other [disputed times](slow-clock-executes-expired-id.md), the write goes to another replica or waits. No command's time changes, so no ID expires earlier. With delays of 1.5 to 12 s, none of those IDs executed.

**Failed attempt.** A new gossip message carried the sender's monotonic time, and readings older than 4 s were ignored. Expired IDs still executed with delays of 1.5 and 3.5 s.

**Tests.** `delay_on_all_links_executes_a_live_id_and_no_expired_one` in the simulator's regressions, which fails without the fix, and
`lead_of_the_own_clock_is_disputed_only_up_to_the_delay_of_the_readings` in `wall_clock.rs`.

**Limit.** The proposer's own clock must be right, and the round trips must show the delay: they do not include the wait for a retransmission of the gossip. A slow clock among delayed readings counts like
[a majority of slow clocks](slow-clock-executes-expired-id.md), for at most the delay.

**Cost.** On a node whose clock is ahead, a write in the last round trip of its ID's lifetime takes a further hop, or expires. An expired ID behind delayed links can time out instead of being answered as expired.

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `node_that_starts_late_executes_no_expired_id`
- Cost of the fix: A peer that returns with a slower clock counts up to 3.5 s later
