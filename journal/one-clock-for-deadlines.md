# One clock for deadlines

In 0.4.0 an origin's upper bound set a deadline, the time of request IDs reported it, a third time fired it, and [measurements](confirmed-durations.md) repaired it. Independent tests, by models, showed
eleven bugs in the gaps between those, and the manual had five exceptions. [Uncertain steps](uncertain-clock-steps.md) came later. `docs/internals/expiry.md` has the design that replaced the three times.

## Options

All but the chosen ones were judged by reasoning.

### A suspended origin

| Option | Why not |
|---|---|
| Every write with a duration waits for a majority's readings from after its arrival | It is complete, and would delete the measurements, confirmations and corrections, about 900 lines. But every hold and lock would take two round trips, for a rare fault. |
| It waits only for the nearest other machine | 1 ms where a region has several nodes, and 86 to 115 ms otherwise. It fails if both are suspended, which the measurements survive. |
| Correct every excess above 50 ms | Under overload every write is late, so the writes would double. A backup can still precede the correction. |
| A backup waits for the comparisons | Under load some are always pending. |
| Store the exact present in a deadline, and delay every expiry by the transit | A constant that covers five regions makes `PX 100` last 350 ms in one. A variable one must be stored, also in backups. |
| **Keep the measurements. Only `GT`, `LT` and a backup's copy wait for readings, and the copy gets the measured ends.** | Chosen |

### Whose clocks count

| Option | Why not |
|---|---|
| Add sources to the clock of request IDs | It has its own rules for references, settling and disputed times, and gossip on idle links starts failure detection on them. |
| Treat every step of a copyset's time as unsettled | It misses a restart and a slow drift, and ends after the settling time. |
| In a grid, the overlay's neighbors | Most are in one region. This was my first version, until a test of 51 nodes in three regions came in. |
| In a grid, relay all readings | Exact, but about 48 kB/s per node at 300 nodes. |
| **Probes outside the links: to all nodes of a full mesh, and to a proportional sample of 15 in a grid** | Chosen. They start with the first deadline, so other clusters send nothing. |

A probe bounds a reading on both sides. That deleted the longest round trip, the own clock's lead over 50 ticks, and the four exceptions that they caused.

### A step of most clocks

Using the old time for both the start and the timer ends keys early when the step settles. Using the new one for both deletes every key at a wrong forward step. A record has the start of its duration, and starts
before and after a forward step do not overlap. So each key keeps the time of its start until the step settles.

### The memory limit

Refusing writes at the limit is not complete, because another node can propose them. One summary of all dropped measurements would delay every key until the latest dropped deadline. Summaries by start time need the duration,
which the records of 0.4.0 lack. So they are by deadline.

## What failed

- **A remaining time of at least 1 ms kept a key alive for good.** A script that stores its own `PTTL` renewed the last millisecond before each deletion, and the reproduction went from 15 s to over 30 s. A script now waits for the
  deletion of an overdue key. Treating the key as absent would end a measured duration early.
- **Looking up only a key's exact deadline lost a protection by accident.** `GT` could replace an early deadline by one that precedes the true end. Its measurement now includes the earlier ones.
- **The new clock hid the simulator's suspensions.** Queued heartbeats showed the pause before the first request, so no deadline was early, and an expected failure passed. The scripts now lose the frames until 10 ms after the pause.
- **`bookings_keep_their_latency_while_all_holds_of_a_rush_expire` failed with a p99 of 932 ms.** The pacing spreads the first holds of a burst over 250 ms, but selects them before their deadline, so they all started in one cycle.
  That made a node silent in 2 of 20 seeds, the test's among them. They now keep their spacing: 0 of 20, with a median p99 of 364 instead of 393 ms and a worst one of 481 ms. The rate in 0.4.0 was not measured.

## Cost

- `EXPIRE` and `PEXPIRE` with `GT` or `LT` take one more round trip, to half of the nodes. So do a node's first deadline, and each copy of a backup while deadlines are being written.
- A cluster with deadlines sends two small frames per second for each ordered pair of a full mesh, or about 30 to 50 per node in a grid, and keeps those connections open.
- A node that starts while most nodes are down refuses deadlines.
- A script that meets an overdue key waits for about two round trips.
- Other writes pay one match on the request, and each frame one map lookup. Throughput was not measured.

## What remains

- `GT`, `LT` and the remaining time use the stored deadline. A resumed origin now [corrects it before it answers](bugs/expiry/condition-compares-early-deadline.md), which leaves smaller cases.
- A replica that restarts within 2 s of a write gives a copy the restarted duration for the first 2 to 3 s after its start. If a majority copies it then, the key is late by the outage. Its own estimate cannot be trusted without a second clock.
- Above 48 nodes, wrong clocks on half of one node's sample count as a majority.
