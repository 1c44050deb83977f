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

**Limit.** This bounds no delay. A link that stays slow for longer still makes its peer look slow; an exact bound needs the sender's monotonic time in the gossip. That is a trade-off, and was not built. An independent review by a model
saw little gain: it needs a new message, a node behind such links would have no readings and delay its writes, and the error is at most the link's delay, by which a proposal can be late anyway.

**Test.** `reading_that_waited_does_not_count_and_a_clock_that_stays_behind_does` in `crates/node/src/network/gossip.rs`.

**Cost.** A peer that returns with a slower clock counts up to 3.5 s later.
