# Chains of dependent transactions adapt to the wait of their keys

## Problem

[Bounded waits](bounded-waits.md) ended the outages, but not the collapse. On ten nodes, 4,000 bookings and 1,600 cancellations per second on six sold-out counters failed 68% of the requests,
with half of the CPU time unused. A key decides one step of a chain per exchange of votes, so a load is too high once its steps per second exceed the exchanges per second.

## Options

The simulator has six nodes, two ranges and an exchange of 10 ms; its figures are exact. Each row adds one change to the row above. A cell has the failed bookings of 8 s, and their p99 in ms.

| Change | 6 counters, 4,000 + 1,600/s | 6 counters, 2,000 + 1,500/s | 2 counters, 2,000 + 400/s | 6 counters, 4,000 + 2,000 single-key returns/s |
|---|---|---|---|---|
| Before | 13,047; 2,227 | 1,440; 760 | 303; 651 | 22,282; 1,907 |
| 1. Passes restart near the cursor | 7,162; 1,119 | 0; 210 | 0; 474 | 16,522; 1,315 |
| 2. Narrower bounds | 2,175; 811 | 0; 62 | 0; 109 | 16,136; 1,444 |
| 3. Reported waits: alignment and limits | 1,847; 796, and 77 unknown | 0; 63 | 0; 109 | 426; 2,404 |
| 4. An offset per origin; no shedding in a stall | 1,063; 776 | 0; 63 | 0; 108 | 394; 738 |

In rows 3 and 4, every failure falls within 1.5 s of a split by load, which stalls the keys for 0.8 s. A key now counts as saturated only after 1 s of delayed results, instead of the 0.4 s of that row. With that, the later changes below and the new admission of stalls, the first and the last column fail none.

1. A pass over the whole queue used up the budget of repeated evaluations, so with a backlog the parts near the cursor lost their early votes. The longer the queue, the slower the key: that made the overload a collapse.
2. An undecided reservation lowered the bounds below its own `min`, and an applied return only widened them. Now the next sell-out starts before the last one has ended. An early vote still equals the later one, so no format changes, and versions can mix.
3. A replica sends `KeyDelay` with each vote on a key whose votes have recently waited. The alignment of returns follows the longest wait, and so settles where a sell-out just fits. Single-key returns have no stamp to align, so there the bookings are.
4. Row 3 had 46,875 rejected parts, and row 4 has 3. Two origins of one region had the same aligned stamp in different lanes, so the key rejected the same origin at every multiple until it timed out. The fixed alignment of 0.4.0 had that fault too.

With an exchange of 40 ms, as on a busy machine, the alignment must reach 400 ms. At 1,000 + 330/s on four counters, a fixed one fails 2,808 of 8,000 bookings, and the growing one none. A sudden start at 1,500 + 500/s still failed:

| Returns cover this share of the wait | A queue closes at this age in ms | Failed of 7,500 | Conditional puts on 60 keys, 25 ms: results per second, unknown outcomes |
|---|---|---|---|
| 75% | 600 | 2,662 | 392, 74 |
| 150% | 600 | 1,956 | The same |
| 75% | 1,200 | 1,431 | 557, 0 |
| 150% (chosen) | 1,200 | 0 | The same |

My wrong guess was that an earlier refusal is safer. It voids parts on other keys, and starts a slow start just when the alignment takes effect. Aligned bookings keep 75%, because 150% raised the slowest to 512 ms.

Conditional puts on two keys that decide 100 per second:

| Offered per second | Before: results per second, unknown outcomes, slowest result in ms | With limits at the origins |
|---|---|---|
| 150 | 94, 0, 1,841 | 96, 0, 598 |
| 500 | 94, 0, 1,406 | 96, 0, 956 |
| 3,000 | 42, 466, 3,951 | 97, 0, 1,174 |

The proposer learns of a backlog only a round trip and 250 ms after its cause, so it cannot bound a fast burst. An origin knows at once that an operation is conditional. The cost is a slow start: 100 concurrent ones on two common keys and one origin take
four round trips instead of one.

| Not built | Why |
|---|---|
| Always align the bookings | It adds half of the alignment to each booking, and makes one burst of all. |
| Delay single-key returns | The router would have to keep their order within a pipeline. |
| A window at the proposer | Each refusal there voids parts on other keys. |
| Early votes for `if_present` | It would hide the chains of all other conditions from the tests. |

## Checks of the bounds

`every_early_vote_equals_the_serial_one` runs the real evaluator on 96,000 cases: queues of four additions, every outcome, and every subset of known outcomes. The randomized model of the queues, with the new rule, violated nothing in 1,000 seeds
per log order, and failed within 14 seeds if an undecided addition moves the bounds. It cannot reach a failing optional addition; the exhaustive test does.

## Real nodes

Ten nodes on six CPUs beside other work, at a load average of 50 to 100. That noise decides single runs: one control without sell-outs failed 15%. These runs preceded the last table's choice, and the newer build also had unrelated changes.
The cells have the failed requests of seconds 3 to 12. Every check passed.

| Load | Before | After |
|---|---|---|
| 6 counters, 4,000 + 1,600/s, three alternated runs | 67%, 19%, 57% | 12%, 31%, 0 |
| 6 counters, 4,000 + 2,000 single-key returns/s | 45% | 0 |
| 2 counters, 3,000 + 2,000/s | 31% | 0 |
| 40 counters, 4,000 + 1,600/s | 65% | 17%, with 15 timeouts |

Three earlier runs of the first load failed 68% before, and 26% and 0 after; the last had a quiet machine, and a p99 of 323 ms. From 2 s after the load on, no request failed with the change; before, some did in three of eight runs.
The finder's script passed six of six, and its last read ended 0.4 to 1.2 s after the load. It also passed its one run before, with 3.1 s.
With 800 conditional puts per second on two keys, 230 to 275 per second had results and the rest were refused. Half a second after the load, the latency was 170 ms.

## What remains

- [Chains at the origin](chain-detection.md) later extended the limit to crossed conditions and transfers, and added a round trip to its target.
- A chain through many different keys has no limit at the origin. Only the proposer's rule bounds it.
- A split or switch that drops parts stalls their keys for about 0.8 s, until a fence or a logged void outcome.
- A part that only checks its key still holds the cursor, so transactions that check two common keys are decided one at a time.
- An independent test found [a delay](bugs/transactions/key-limit-delays-common-check.md) and [a lower rate](bugs/transactions/lower-chain-throughput.md).
