# Transactions after a stall or a sudden rise

## Problem

[The windows of the origins](transaction-overload.md) kept the goodput under lasting overload, but failed bookings below the capacity: after a stall, and after a sudden step.
A trace of each window per tick, in the simulator and on five processes, showed six causes.

| Cause | In the trace |
|---|---|
| The backlog of a stall counted as overload. | The first report above 30 ms refused 592 of 649 waiting transactions in one tick. |
| A report counted at every tick for a second. | Two long cycles of a recovery cut a limit from 1,026 to 256, while none of its parts had finished. |
| The pace followed the mean latency. | After the stall that was 1,985 ms instead of 170. |
| A window without a limit had no pace. | When the range returned, 630 attempts left in one flush, and 572 parts were late. |
| A late part was repeated with twice its lead. | Leads of 7, 14, 28 and 57 ms met cycles of 140 to 280 ms. |
| The Rust client hedged every transaction that waited for a second. | An origin with 600 bookings/s got up to 3,000/s. |

## Design

| Rule | Reason |
|---|---|
| Only results change a limit, up or down. One window per proposer replaces the slow start over all of them. | A stall has no results. A stalled proposer no longer holds the transactions of others. |
| Every attempt is paced, by a latency that rises by at most 10% per tick. | The backlog of an outage makes no long cycle. |
| The parts that wait for their stamps count at most half. | A long cycle raises the lead for 2 s, which took the throughput that the backlog needed. |
| A late part's next lead covers its lateness, and it slows the growth at once. | The reported delay lags by two ticks and more. |
| The permitted wait shrinks only at the capacity, and as fast as transactions are refused. | Two states have a cliff: one wrong verdict refuses the whole backlog. |
| The target delay is 45 ms instead of 30. | On 45 shared machines the longest delay was 41 to 59 ms while a p99 of about 500 ms was served. |
| The client hedges 128 transactions per second, and 16 per hedge that wins. | A duplicate costs as much as the transaction, and waits behind it on every key. |

## Measurements

*Before* is the parent of "Keep the transactions of a stall or a sudden rise", and *after* is that commit. The simulator's figures are exact, for three seeds each, without splits by load.
The capacity is 2,000 bookings/s, or 400 with twelve keys. Its clients never retry.

| Simulator | Before | After |
|---|---|---|
| A step from 10 to 90%: failed of 5,806 | 992, 1,756, 2,046 | 0, 0, 0 |
| A step from 20 to 70%: failed | 0, 0, 0 | 0, 0, 0 |
| A majority of five nodes is cut off for 1.4 s at 70%: failed of 9,804 | 0, 109, 463 | 0, 0, 0 |
| The same with ten nodes, whose origins hold no replica | 488, 1,489, 1,679 | 0, 0, 785 |
| Three times the capacity: results/s from the fourth second | 1,787, 1,847, 2,012 | 1,822, 2,189, 2,280 |
| Their longest latency in ms | 943, 1,844, 2,318 | 1,065, 1,304, 2,219 |
| Twelve keys at 900/s: results/s from the fourth second | 312, 359, 376 | 396, 423, 447 |

With the later changes of the lead and of slow nodes, the row with ten nodes had no failure, and three times the capacity gave 2,179 to 2,365 results/s.

The processes had six CPUs of a machine with a load average of about 100, whose speed varied by a factor of two within minutes. The old and new runs were not alternated throughout.

| Processes | Before | After |
|---|---|---|
| Five nodes, 3,000 bookings/s and the faults of the large switch: failed of 44,950 | 7,154; 11,831 | 0, 11, 83 |
| The same without the faster recoveries that were built meanwhile | | 0, 2,291, 6,495 |
| `workloads/transactions/large-switch.toml`: failed of 45,014 in the phase `switch` | not run; [about a fifth](three-failures-at-scale.md) | 824; 1,111 |
| 15 nodes, twelve keys at 6,000/s: results/s, and the worst second; one run | 2,717; 1,536 | 2,915; 1,567 |

The commands that the closings carried were not counted.

## What single changes gained

These come from prototypes with a switch per rule, and two seeds or one run each. The other rules were not measured alone.

| Change | Without | With |
|---|---|---|
| The next lead covers the lateness: slowest booking of the step to 90%, in ms | 2,298; 2,832, with a false suspicion in both | 366; 788. The build also had a faster decrease and the target of 45 ms, which alone gave 2,355 and 2,786. |
| The parts before their stamps count less: failed after a cut at 30% | 82; 103 | 0; 1 |
| The slow start follows the square of the headroom, not its fourth power: failed of 23,791 on processes | 9,057 | 3 |
| The limit on hedges | Not separable from the machine's noise | |

## What failed

- **A window that decays without results** forgot its limit while the transactions waited for their range. It fell from 1,195 to 517, and needed 5 s to return.
- **A high delay as proof of overload**, without results. A recovery has long cycles too, so 21 to 115 bookings were refused after a cut at 30%.
- **Leaving out all parts before their stamps.** With a lead of 700 ms, 2,457 parts were in flight at a limit of 798, and each costs its proposer on arrival.
- **A slow start that triples per round trip.** At three times the capacity, 7,500 requests timed out in the simulator. A part's settlement comes up to a second after its result, so the first second shows too high a capacity.
- **An increase of 0.25 instead of 0.12, with overload only from 25 ms.** Processes failed 0, 0 and 36 bookings, but the simulator's slowest booking under overload rose to between 1,140 and 3,145 ms.

## Why the simulator's tests were fragile

Two thresholds decided their outcome, and any change of a frame's size moved the schedule across them.

- A cycle of about 150 ms makes a monitor report a busy proposer as silent. Repeated late parts produced such cycles below the capacity. That is fixed. A rush to three times the capacity still causes one in its first second in
  about a third of the seeds, and the latency then exceeds the test's 1,500 ms.
- The capacity of 6,000 parts/s is above `split_writes_per_s`, but a third of the keys ascend like a bulk load. So the sample decided whether the range split, in two of five seeds. Parts of it then moved to the origins, at 1.5 µs per byte. The tests then turned
  splits by load off. Most have them on again; [one fails with them](bugs/overload/split-under-overload-lowers-goodput.md).

The cost per KiB also makes a closing take seconds. So the test of the cut uses a cost per queue event.

## What remains

- **The large switch with transactions still fails about 2% here.** Most of them arrive 5 to 10 s after the cut, while four nodes serve five regions and the backlog drains too slowly. Refusals then return as retries, which count as more
  refusals, so the permitted wait falls to its minimum. A lead: shrink it only by the refused share above 30%.
- After a stall a window needs about 1.5 s to grow tenfold, and the backlog's oldest transactions lose that time.
- Twelve keys on processes dip to half of their later goodput in the third to fifth second of a rush, as before, with 131,000 inquiries in the run.
- One refused part still voids a whole attempt, so large transactions under a small `max_pending_bytes` remain slow. That was not attempted.
