# A watch skipped versions of a healthy range, because its session ended

The final promise check of 0.4.0 saw two unexplained skips, and the manual's promise was weakened for them. An independent test of expiry and watches, by a model, found the causes.

**Symptom.** A pause of 600 ms of a gateway without a replica skipped about 30 versions. A snapshot to the gateway over a slow link skipped 115.

**Cause.** Any doubt ended the session between a gateway and its source, and a new subscription has only last states.

- A numbered message to a suspected node was dropped, and nothing repeated it.
- One suspicion of the source ended the session, as did the gateway's own pause of 2 s.
- Keepalives waited behind up to 16 MiB of snapshot parts.
- A source ended its subscriptions at once when it suspected its majority or heard of a later epoch, and after 2 s in a switch.

**Fix.** Sessions [retransmit](../../watch-sessions.md), and end only by timeouts that exclude the node's own pauses. A source waits 2 s for its majority, and 10 s for one switch. The manual has its earlier promise again.
Commands leave in messages of 64 KiB, with at most 1 MiB in transit. Many watches that subscribed together used to travel in one unbounded message.

**Cost.** Two messages of cluster version 6. Events resume 2 s after a remote source dies, where a suspicion took 0.15 to 0.8 s. A source keeps its items until their receipt, within the existing limit.

## Record

- Class: C
- State: Fixed
- Test: `paused_gateway_skips_no_version`
