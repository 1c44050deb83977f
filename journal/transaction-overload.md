# Transactions beyond capacity

## Problem

[Late parts repeated whole attempts](transaction-speed.md) until nothing finished. Five nodes do not show it, because each is its own proposer. Fifteen nodes on three CPUs do:
they sustain about 5,500 bookings/s of three keys, and collapse at 7,000. The processing delay then rose to 900 ms, thousands of keys stalled, and 3,000 bookings/s still failed 8 s after the burst.

The window on requests never fell low enough: 2,048 bookings per node are over 5 s of work there. It also follows only a node's own peers, and a transaction's replicas are usually others.

## Steps

Each row adds to the one above. *Processes* is those 15 nodes at 18,000 bookings/s for 15 s, and then 3,000/s for 8 s. It is one run per row, or two for the first, on a machine at a load
average of 100 to 300, so differences under 20% are noise. The last row also has others' changes. *Simulator* is three idle origins and five replicas that sustain 1,200/s, at 3,600/s.

| Build | Processes: results/s in the burst | From its fifth second | After it | Simulator: results in the last three seconds |
|---|---|---|---|---|
| Before | 1,098; 1,142 | 0 to 1,700 | 312; 214 | |
| A window per proposer, from its reported delay | 4,571 | 2,600 to 5,900 | 2,954 | |
| Slow start; the lead follows the longest report under load | 5,698 | 5,800 to 6,600 | 2,947 | 875, 892, 899 |
| Pacing; no end of a limit with a backlog | | | | 1,151, 992, 1,126 |
| Retries pass the window; a past delay slows the growth | 4,939 | 4,000 to 6,200 | 2,939 | 1,194, 1,107, 1,142 |
| Open attempts are not shed | 5,945 | 5,700 to 7,600 | 2,935 | |

The p99 before the burst was 268 and 295 ms without the windows, and 268, 287, 319 and 281 ms with them.
The failures after the burst are in its first second. The p99 is back under 400 ms in the third. Twelve keys at 5,000/s kept 1,100 to 1,200/s with the third row's build.

With rates that rise every 4 s, the last build answered 5,960 of 6,000/s, 6,164 of 7,000/s and 5,206 of 8,000/s. The first answered 5,892, 1,460 and 241.

A trace of the limit per tick showed why pacing is needed. A whole window finished in one tick and was admitted again at once, so the replicas alternated between a cycle of hundreds of
milliseconds and no work. The reports then swung between 0 and 150 ms, and each 0 ended the limit. On processes, pacing and the row after it showed no gain above the noise.

My mistake: a transaction whose attempt was replaced waited like a new one, and shedding it gave *unknown*. It appeared only once a proposer was falsely suspected.

One window per origin was not built: one hot copyset would limit every transaction. The earlier weights in the window on requests have that fault too.

## Mass expiry

Expiries of holds have a limit of their own, which yields at 8 ms. 20,000 holds expire within two seconds on the 15 nodes, beside 1,500 bookings/s. That is about 5 s of their spare CPU time. One run each:

| Build | Failed bookings | p50 and p99 of bookings | Sampled holds that missed the report's 5 s limit |
|---|---|---|---|
| Before | 17% | 2,031, infinite | 23% |
| Windows and the limit, without spreading | 0 | 302, 558 | 56% |

So the bookings keep neither their p99 of 259 ms, nor do the units return within 3 s, at this shortage. In the simulator, 4,000 holds expire at once beside a third of the capacity:

| Initial limit, increase per result | Slowest booking in ms | With each limit spread over 25 runs |
|---|---|---|
| No limit | 2,458, and 12% refused | |
| 128, 2 | 1,549 | **534** |
| 128, 1 | 1,532 | 515 |
| 64, 2 | | 480 |
| 64, 1 | 485 | 354 |

The larger values were kept, because 100,000 holds on 45 nodes must start within three round trips. Several holds per transaction were not built. By estimate they save under 30% of the parts, since
each hold's key stays one, while every part names and informs all other keys.

## What remains

[A later design](transaction-stalls.md) replaced the slow start and these windows, and has the present limits.

- **The first seconds of a rush.** The signal lags by about 400 ms. The first second admits two seconds of work, with latencies of up to 3 s, and the next three admit little.
- A sudden step near the capacity can be refused for a moment. In the simulator a step from 1,000/s to 1,800/s lost 5%, although a gradual rise sustains 2,200/s.
- With 2,700 µs per KiB in place of the test's 1,500, such a step made a proposer silent for long enough to be suspected. That replaced every attempt and started a recovery, and most
  bookings of four seconds failed. At three times that capacity 289 requests timed out, against 27,508 without the windows. Bounding the frames of one cycle would remove the cause.
- A chain of waits on one key causes no processing delay, so no window limits it.
- Nothing was measured on 45 nodes, nor was the slow start's cost for the opening.

## The test near the capacity

`half_of_the_capacity_is_not_refused` reaches 54% of the capacity, so it cannot notice a window that refuses too early. A test near the capacity must assert that every booking has a result, and that the p99 stays
within the 500 ms that define the capacity. `gradual_rise_to_nine_tenths_of_the_capacity_is_not_refused` does so, for a rise to 90% in five seconds and four seconds at that rate. It passed without a change of
the product, and was not run against a mutant. The sudden step from 50% to 90% has no test; it remains a known issue.
