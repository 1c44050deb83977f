# Bookings beside a slow node

## Problem

One of ten nodes with 60 to 90% of the CPU time that it needed failed 2.7% of the bookings, and no single-key request. On 45 machines whose hosts withheld CPU time, 2.2% of the
bookings had a late part, and their p99 was 409 to 1,078 ms by region.

The plan was to route transactions around the slow node. **That was wrong:** each detour raised the p99. There are two different cases.

| The node | What went wrong |
|---|---|
| Pauses, and keeps up | Parts were late after each pause of their proposer. The lead then rose to the pause's length, and the node's delay closed the windows. |
| Falls behind | Timestamp order waits for its promise. Its cycles grew to seconds before it stopped voting. It then got more votes than before, and returned after 10 s under the same quota. |

## Method

The simulator ran ten nodes with Delmora's delays, two ranges without a common member, bookings of three keys from all nodes, and half as many single writes on a local replica. Each figure is
one deterministic run of 8 s, so differences below about 5% can be chance. A pause of 150 ms causes a recovery, which decides the p99 of some runs with three nodes. Each change was behind
a switch in one build. Times are the p99 in ms of bookings / single writes.

Runs on processes had ten nodes on six CPUs of a busy machine, whose host withheld up to a quarter of the CPU time. Their latencies varied more between runs than between builds, so they count
only failures. Six runs at 4,000 to 8,400 bookings/s were already overloaded without a fault. Every history passed its check.

## Detours, which lost

500 bookings/s. The commit "Route transactions around slow nodes" has the code. Each row adds to the previous one.

| Design | Sydney's node stops for 40 of 100 ms | For 60 of 100 ms | Three nodes, 50 of 100 ms |
|---|---|---|---|
| Before | 282 / 253 | 368 / 282 | 350 / 273 |
| The promise waits for the input; no longer lead under load | 278 / 254 | 381 / 289 | 337 / 271 |
| A slow origin forwards its transactions to a neighbor; growing stalls count at once | 291 / 254 | 393 / 281 | 367 / 274 |
| Members name no slow proposer | 353 / 253 | 431 / 285 | 530 / 284 |
| Other members repeat a slow one's votes and reports | 350 / 255 | 390 / 287 | 609 / 280 |
| The same from a delay of 30 ms instead of 15 | 333 / 253 | 393 / 284 | 337 / 271, with no detour |

By the round trips, a proposer in another region adds 30 to 90 ms to every booking, and a repeated report arrives 64 to 80 ms after the local one. A late part there costs a wide-area round trip.
So detours pay only for pauses of about 100 ms and more, and a member with such pauses delays its ranges' single writes as much.

Also dropped:

| Idea | Result |
|---|---|
| Inquiries go to a slow member last | No change |
| Under load the lead follows the two newest reports, not the longest of 16 | No consistent change |
| A flush after a pause in the middle of a cycle holds the promise for another cycle | Not separated from the noise on processes, and the simulator cannot show it |
| A slow origin refuses all transactions | The simulator's clients do not move, and single writes at the node gained little |
| A retry's lead omits the lateness | 290, 447 and 607 against 300, 423 and 640 |

## A node that keeps up

1,600 bookings/s. The paused node is in Sydney. Each row is one change by itself.

| Change | 80 ms per second | 60 of 100 ms | Random pauses up to 120 ms, half of the time | The same on three nodes | A quarter of the speed |
|---|---|---|---|---|---|
| Before | 290 / 246 | 333 / 270 | 480 / 361 | 576 / 392 | 304 / 249 |
| 1. The promise advances only at a flush or a request's arrival | 284 / 249 | 290 / 271 | 446 / 355 | 625 / 457 | 268 / 238 |
| 2. The reported lead is at most 16 ms above the tick's fastest part | 291 / 247 | 369 / 270 | 460 / 362 | 651 / 456 | 318 / 251 |
| 3. Pauses of a starved node close no window | 290 / 246 | 323 / 270 | 467 / 356 | 534 / 384 | 297 / 251 |
| All three | 286 / 252 | 290 / 271 | 409 / 358 | 629 / 462 | 264 / 237 |
| The final code, with the [new windows](transaction-stalls.md) | 285 / 249 | 300 / 270 | 423 / 348 | 640 / 453 | 275 / 243 |

Change 2 loses by itself, because it triples the late parts of a paused proposer. It gains only with change 1. It does not apply to a busy proposer: at three times the capacity the slowest
booking took 1,880 ms with it, and 1,067 without.

Change 1 alters no rule of consensus, because a promise may lag by any time. But a plain write takes its stamp from the promise, and real-time order across keys needs a recent one. So each
request's arrival still advances it. The mutant `request-takes-its-stamp-from-before-a-pause` shows that. A forwarded request can therefore still make the parts in later frames late.

## A node that falls behind

1,600 bookings/s, and a node that needs about 0.3 of a CPU. The figures are the failed bookings of 12,800, with the first version of the new windows. No client retries.

| Changes | A quarter of a CPU | A fifth | A sixth |
|---|---|---|---|
| None | 663 | 1,488 | 753 |
| All | 0 | 0 | 0 |
| Without change 3 | 322 | 0 | 0 |
| Without 4: two growing stalls of 150 ms make a node slow at once | 130 | 275 | 6,336 |
| Without 5: a node that has stopped voting gets no votes | 271 | 342 | 352 |

- **4** is [undone](where-the-time-goes.md#a-rule-that-was-undone), so today's code is the row without it. Its first version made a node leave while three of five were short of CPU time. It now needs three quarters of the peers below a delay of 30 ms.
- **5.** The node was no sender any more, so three members each sent it the votes of its own range. It got about 700 KB/s.
- **6. While a node is slow, stalls of 30 ms keep it slow.** At 8,400 bookings/s on processes, a node with a quota of 20% left without a failure. It returned after 10 s, and 21% of the next 12 s failed.
- **7. A starved origin sheds as `Saturated`.** By itself that had not helped, and with all nodes shedding it also failed single-key requests, whose client window it closes. So it needs idle peers.

On processes, at 6,000 bookings/s with a quota that falls from 90 to 60% of the need:

| Build | Failed bookings of 167,430 |
|---|---|
| 0.4.0, in the independent test | 4,537 |
| Changes 1 to 4 and 7, with the old windows | 2,615 |
| 1 to 5 and 7, with the new windows | 0 |
| All, with the new windows; change 2 still applied to busy proposers | 0, 0, 0 |

## Proposing parts on arrival

It is not built. Without a fault the simulated bookings' p99 is 221 ms, and that of single writes 210, so it could gain at most 11 ms. An earlier prototype gained 6 ms, and nothing consistent
on starved nodes. It would let a lane's timestamps decrease, which local reads and streams rely on not to happen. Change 1 removes most of the late parts that its longer lead avoided.

## What remains

- **The p99 is within 15% of the single writes' only beside one node with regular pauses.** Random pauses give 22%, and three such nodes 41%. A booking waits for two ranges, and so meets the
  longer of their pauses. A client of a healthy origin also waits for the paused proposer. [Separate machines](where-the-time-goes.md) miss that target too.
- **The seconds in which a node leaves can overload the others.** At 7,000 bookings/s on processes, about 70% of the capacity, a sudden quota of 18% failed 8,839 bookings in 13 s, and none afterwards.
  A pause of 6 s failed 125 of 140,000, and a kill none. Each is one run. The nodes' CPU use rose from 3.0 to between 3.9 and 4.5 cores for about 10 s; the source of that work was not traced.
- In the simulator's test, 34 bookings at the slow node time out before it has left, and 6 elsewhere are refused for a stalled key.
- A node that is slowed evenly has no stalls while it does not vote, so it still returns after each backoff.
- The choice of a proposer counts no failed attempts, and the Python client repeats a `Saturated` request at the same node.
