# The speed of transactions

Transactions worked end to end, and had no profile on 45 nodes. Most of their targets are still missed on one 32-core machine.
[docs/performance.md](details/performance.md#transactions) has the final figures and the method.

Two machines were used. *Shared* is the team's Intel machine, at a load average of 40 to 210, with a raised priority. *Quiet* is an AMD machine with 32 virtual
CPUs and 32 MiB of L3. It needs 1.3 to 1.5 times the CPU time for the same bookings, and its host withheld 1 to 336 CPU seconds in a run.

## Profile and roofline

`sold-out` on Shared, 24,750 transactions/s of three keys, after the changes: 11.7 cores with the generator. A booking has 15 *replica parts*.

| Share | µs per booking | Work | Floor in µs, estimated |
|---|---|---|---|
| 15% | 71 | The store: the drain 7.5%, joining, decoding and prefetching | 24: two plain adds per replica part |
| 15% | 71 | Views: joining 4%, evaluation 5%, drains, ticks | 8 |
| 5% | 22 | Votes, `Logged` and reports at their receivers | 5 |
| 4% | 20 | Consensus for parts and `Settle`s | 20 |
| 4% | 17 | Origin and proposer | 10 |
| 8% | 36 | The generator | |
| 49% | | The rest, mostly per cycle: sockets, wake-ups, the log and checkpoints | |

So a booking's own work is about 200 µs, three times the floor. 100,000 bookings/s need 20 cores for that on Shared, beside the cost per cycle and the generator.
The profile is flat. No function of the node exceeds 1.1%; allocation takes 7% and `memmove` 6%, from dozens of callers. An entry leaves the cache before its drain.

## A collapse

`twelve-keys` at 5,600 bookings/s failed nearly every request, and at 11,000/s it had not recovered 90 s after the load had ended. Counters per second showed why.
Once votes were 250 ms late, each replica asked about each missing vote: 64,000, then 614,000, then 2.7 million inquiries/s, many of them to the nodes that were behind.
Answers of "missing" caused fences and so further attempts. Each tick also evaluated a key's whole backlog again.

My first guess was a chain of waits at a sell-out. The counters showed late parts and inquiries first.

## Changes

| Change | Gain |
|---|---|
| A token bucket for inquiries, longest overdue first; a visit handles at most 1,024 parts | 2.7 million inquiries/s fell to at most 281,000. On Quiet, 9,000 bookings/s of twelve keys then failed 0.6%, and the run ended. The bucket has a regression test, which fails without it. |
| A flat copy of the directory for the other keys' members; receivers shared between ranges; one encoding per vote | Joining a view: 2.7 to 1.3 µs per replica part |
| The cursor passes a decided part by its stored effect. An entry that waits for its request ID is woken directly, not by passes over the queue. | Evaluation: 3.5 to 1.5 µs per replica part |
| Other keys stay encoded; the drain prefetches payloads | The drain: 3.5 to 2.4 µs per replica part |

**The last three rows overstate the gains.** They compare one profile of `opening-multi-leg` with one of `sold-out`, which has no reads and more aborts. If the drain's
whole difference is due to that, the other two gain about 30% and 35%. My script overwrote the output of three alternating runs of both builds, and the machine was
then reserved. So no change has a clean measurement by itself.

## What failed: weights in the window of admission

The window counts requests, and never falls below 2,048 per node at moderate delays. That is seconds of work if they are bookings. Commit `1de34b7e` counts four per key,
and leaves half of the window to clients during a mass expiry. The next commit removes it. One run each on Quiet:

| Failed requests | Without | With |
|---|---|---|
| `bookings-alone`, 60,000/s | 16% | 36% |
| `bookings-alone`, 100,000/s | 77%; 68% in a later run | 67% |
| `twelve-keys`, 9,000/s | 0.6% | 48% |
| `hold-rush`, the 9 s after the rush | 35% | 56% |
| `mass-expiry`, bookings during the expiry | 22% | 32% |

With it, the busiest node stayed under 0.9 cores in these runs, instead of about 2, and far fewer keys stalled. But the host withheld 125 to 336 CPU seconds in those runs, and 1 to 77 in the
others, so the comparison is unfair to it. It showed no gain, and so is not kept. Try it again on a steady machine, with weights of 1 and 2.

## What remains

- **Overload is the largest problem.** Beyond capacity, late parts repeat whole attempts, keys stall, and throughput falls. After `hold-rush`'s burst, a third of
  22,500 bookings/s failed for the remaining 15 s. `twelve-keys` at its full rate fails every request. Admission needs a signal from the votes' delay.
- Expiries are not paced by load, so 100,000 in one second cause such an overload.
- The node with the hottest legs does all their views on its core thread. It took 0.7 cores at 40,000 bookings/s on Quiet, so it limits the rate even with more machines.
- By estimate from the profile: `Logged` only to coordinators 1%, more with twelve keys; decoding a part without a box 1%; fixed-size attempts in messages 0.7%.
- About 1% of the attempts are late without overload, which is just at the p99. A longer window of the lead's samples was not tried.
- The single-key opening's 5% were not profiled.
- PostgreSQL was not measured beside it.

`mass-expiry` first created its 100,000 holds within one second, which overloaded the cluster before any expired. It now takes ten seconds, without bookings. `hold-rush` is the former file.

## A second pass

A profile with frame pointers, of 15 nodes at 25,000 bookings/s on Shared, gave the views 28%, the store 23%, consensus 8%, and origin and proposer 5%. Most of it is cache misses:
a view or a queue has left the cache by its next event. A short-lived allocation is a miss too, since `_mi_page_malloc_zero` alone took 3.7%.

It also showed that the core thread ran about 85% of the execution tasks. `RangeTotals::from_range` dereferenced the lent state machine to count paused expiries. That affects plain writes too.

**All changes together**, on Quiet with 45 nodes, in three alternating runs. Each run had the three phases in turn.

| Phase | Before, `80da8ab2` | After |
|---|---|---|
| `opening-multi-leg`: the bookings' p99 | 591, 418, 553 | 434, 314, 346 |
| Its cores; bytes per write | 20.5, 20.8, 20.7; 1,325 | 20.4, 20.4, 20.6; 1,256 |
| 40,000 bookings/s: p99 | 1,034, 362, 322 | 286, 284, 276 |
| Its cores; bytes per booking | 21.1, 21.6, 21.4; 3,546, 3,368, 3,363 | 20.6, 20.4, 20.8; 3,012, 3,012, 3,014 |
| 6,000/s of twelve keys: p99 | 293, 286, 291 | 279, 278, 280 |
| Its cores; bytes per booking | 18.0, 18.1, 17.9; 23,676 | 17.0, 16.6, 16.7; 17,267 |

The cores fell by only 1 to 7%. My explanation is that a node with less work runs more cycles; I did not count them. I had estimated 28% less CPU time.

**Each change by itself**, on Shared with ten nodes at 12,000 bookings/s, in three alternating rounds at a load average of 50 to 110. The CPU times vary more between rounds than between builds, so
**they show no single change's gain**. The bytes are steady.

| Build | CPU µs per booking | Bytes per booking | With twelve keys, one run |
|---|---|---|---|
| Before | 384, 556, 405 | 4,346 | |
| Totals do not wait for a task | 484, 477, 369 | 4,330 | |
| Votes and drains without allocations | 496, 471, 318 | 4,322 | |
| A table of undecided attempts, notices of fixed size, prefetched views, visits only for late votes | 416, 414, 329 | 4,320 | |
| Rebased onto the links' encoding by differences, with all visits again | 480, 390, 346 | 3,106 | 21,072 |
| A `Settle`'s attempts as differences | 354 | 2,825 | 20,096 |
| Other keys without common prefixes | 431, 362, 305 | 2,741 | 14,338 |
| Prefetched drains | 484, 356, 323 | 2,744 | |

One profile before and one after the first four rows gave the views 113 and 80 µs per booking, and the store 90 and 76.

**What failed: visits only for late votes.** Every replica visits a view 250 ms after each entry, usually for nothing, which is about 0.7%. `02ac19d0` searched the undecided attempts instead. That moved
some inquiries by one tick, and `bookings_pass_relays_and_survive_the_loss_of_any_node` took 2,203 ms against its limit of 2,000. `1d3617e8` withdraws it. With 24 kill times for each of 8 nodes, both
versions have a mean of 605 ms, and 3 and 1 of 192 runs exceed 2,000 ms. So that tail exists without the change too, and its cause is not traced.

**Considered and not built.**

| Idea | Why not |
|---|---|
| No views in regions that need not vote | Every region has origins and readers of the hot legs, whose cursor needs every outcome. |
| `Logged` only to coordinators, which a flag in their votes names | A node that holds a part is not always its sender, so it would miss notices and ask. |
| One `Settle` for many keys of a range | It needs a total order, and saves about 2.5%. |
| Outcomes and forgotten attempts as intervals | A new safety rule, for about 2% of the bytes beyond the differences |

**Beyond capacity**, one run each of `5d44774f`: 50,000, 65,000 and 100,000 bookings/s failed 11%, 8% and 44%. Twelve keys at 11,250 and 22,500/s failed nearly every request in the last second, and the runs did not end within 70 s.
That collapse was not profiled. With two workers per region, the opening had a p99 of 840 in one run and failed 1.3% of its writes in another.

I suspected a regression in the rebase, and ran the build of the first table alternately with `db36c6fc`, with one worker per region. There is none: the opening's p99 was 439, 342 and 364 against 321, 335 and 313,
and that of 40,000 bookings/s was 314, 302 and 283 against 288, 287 and 285. So the second worker or that run's host caused the 840; the two were not separated.
