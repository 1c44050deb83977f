# Detecting failed and slow members

## Problem

A paused or killed node stalled writes from other regions for about 1,740 ms at peak, an isolated region for 1,927 ms, and a failed leader for up to
2,006 ms. The one timeout of 800 ms could not be shorter, because a link cannot tell a failure from a retransmission (352 ms between Frankfurt and Sydney).
It was also too short: three retransmissions of one packet exceeded it. A member with a stalling disk or a round trip near 2 s was named and removed in turn.

Measured figures are from one 8-core machine with 10 nodes, which the load nearly saturates. Each is one run, and every run passed its check.

    DEV_ARGUMENTS="--nodes 10" scripts/benchmark WORKLOAD --rate-scale 0.222 --max-keys 500000

Simulated figures are the highest over the five regions, from `cargo test -p epochkv-simulator --test failure_detection -- --show-output`.

## What each change gains

The slowest write from another region, in ms. The workload is `opening-imperfect --time-scale 0.5`, whose phases include the return.

| Build | Node paused | Node killed | Region isolated | Simulated: node; region; leader |
|---|---|---|---|---|
| Before | 1,732 | 1,742 | 1,927 | not run |
| A watcher in the region, and reports from two other regions | 807 | 767 | 1,009 | 717; 977; 2,024 |
| Reports without a seal; the lease withholds the acceptance, ends at its exact time and lasts 600 ms | 830 | 768 | 912 | 714; 1,004; 1,382 |
| Survivors share the failed member's last commands; a cutover names a returned member | 811 | 775 | 1,076 | 713; 834; 1,253 |

- The three changes to the lease were not measured separately. By the delays, they gain 90 to 190 ms, up to 100 ms and 300 ms.
  With every leader in Virginia (`failure-kinds.toml --pin multi-paxos --leader virginia --rate-scale 0.5`), a failed node or region now costs 1,314 to 1,328 ms.
- Reports without a seal gain about 100 ms when Singapore or Sydney fails, and lose 47 ms when Virginia does, because fewer writes are carried.
- A process that fails between two sends cost two fetches, 875 ms in simulation. Sharing makes that 573 ms.
- The cutover lowers the slowest write at a node's return from 706 to 600 ms.
- Shorter runs that end each phase before the return gave 775 and 787 (pause), 761 and 796 (kill), and 863 and 915 (region),
  against 1,526, 1,552 and 1,869 before.

**The target of 750 ms for a node is missed by 10 to 60 ms, and faster detection would not help.** The slowest write is no longer one that waited for the
detection. It arrives in São Paulo just too late for the closing, waits about 370 ms for the successor, and then takes 309 to 355 ms among four regions. Only
a successor that orders commands before its closing is chosen would shorten that.

## Options for detection

| Option | Assessment |
|---|---|
| A remote peer asks a node of the region after a gap | It adds a wide-area round trip, up to 338 ms. Not built. |
| **The busy node sends heartbeats to one watcher, which reports to its peers** | No message while idle. The watcher keeps its connections open, so a report needs no handshake. |
| A refused or reset connection | It covers only a killed process on a running machine, and gains at most 150 ms that are not on the critical path. [Built later](stall-after-a-failure.md), because overload lengthens that time. |
| **Two other regions confirm a silent link** | It covers regions, and nodes without a neighbour. Only timeouts of a link are gossiped: a stale early suspicion could remove the healthy end. |
| The watcher, as the second clock, revokes the lease | It would bring a leader's failure near 750 ms, but each grant would have to name its second clock. Not built. |
| An earlier hedge in the client | After a remote failure, a healthy node is silent for 600 ms too. It stays at 1 s, so the paused node's own clients wait 1.4 s, and those of an isolated region 2.3 s. |

A report names a time on the silent node's clock, and any later frame refutes it. So a watcher that is paused or cut off causes no switch.
`delay-swings --time-scale 0.1`, 0.1% loss everywhere and 2% on one link caused no switch; the last two also had error correction on the links.

## Slow members

The node judges itself, because members with different views would name and remove it in turn. It subtracts its own CPU time, so overload is no stall, and
it stays if its peers stall too. `workloads/slow-members.toml` failed no request in any run.

| Fault | The node stays | It leaves |
|---|---|---|
| It runs for 25 of every 100 ms: write p99 of a second | 299 to 708 ms, no switch | 480 to 545 ms, and two seconds near 900 ms for the switches |
| It runs for 8 of every 100 ms | 1,977 ms in the first second | 580 to 860 ms, with one switch per range |
| Syncs of 1.5 s: slowest write from another region | 2,595 ms and 207 switches, while the notice came late | 801 ms and 100 switches. Its own clients wait up to 2.4 s whenever it stops. |
| Syncs of 100 ms | 300 ms, which is Sydney's round trip to a majority without it | The same majority |

So only stalls of 150 ms or more count. With a quarter of the CPU time the write p99 is not within 30% either way: the slow node's region must wait for it, or
go through another region. Moving its replicas to a neighbour would meet that, and is not built.

A member with round trips of 1 to 2 s made each opening approach the 2 s after which a member counts as failed. Beside a node that cannot send, that gave up to
five switches and lasting latencies of 2.7 s in simulation. It is now left unnamed: one or two switches, and 350 ms.

## The return of a majority

The first three members to hear each other excluded the other two at once. After a pause, stale gossip made the three that had been paused exclude the two that
had not. With 1.2 s of grace, three regions that were paused for 6 s caused no switch instead of 345, and requests failed for 1 s after the return instead of 3.
After a partition they failed for 1 s instead of 5, with 346 switches of 200 ranges. Admission changed between those runs too.

## What went wrong

- The detector's frames first waited for the log's sync. Each slow sync looked like a failure, and the notice of a slow disk came after the sync that it was
  about: writes stalled for 2.6 s. The simulated test passed, since the links' frames refuted the reports. A watcher's log line showed it.
- Gaps were remembered for up to 30 s, so a pause 16 s after a bulk load cost 1,036 and 1,205 ms. That was first blamed on the fetches. Now only the gap of a
  false suspicion is remembered for long.
- The simulated overload test failed after these changes, and the early timeouts were lengthened with the processing delay. The cause was a cycle that outlasted
  the ordinary timeout.
- A resumed node took the echoes of its old heartbeats for late ones, and gossiped that it suspected everyone.

## Checks

The bound `choice-2-lease` shows that no closing is chosen under a lease, and `choice-1-shared-lane` covers unrequested copies. The mutant
`acceptance-before-grant-expires` violates the first. Seed 1,090 caught it and `grant-ends-before-the-lease`.
