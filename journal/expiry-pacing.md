# Expiries start slowly, and keep up with a continuing rush

## Problem

[The first limit](transaction-overload.md#mass-expiry) failed in both directions.

- In the simulator at 70% of the capacity, 4,000 holds that expired together failed 2,160 bookings. Five nodes started 128 each, twice the spare rate, and the processing delay showed that only after 1.5 s.
- On 45 machines, 22,500 holds per second were abandoned, and about 60 per node and second expired for eight seconds. The limit followed the highest delay of any proposer, which was 25 to 130 ms because of other tenants. No limit on expiries could lower that.

## Options

| Change | Result |
|---|---|
| Start at 32, and grow with the square of the headroom | Chosen. At 70%, no booking fails, and the slowest takes 419 ms instead of 2,238. At 33% it takes 347 ms instead of 516. |
| Keep up with the holds that fall due, if that has lasted 1.5 s and clients still send requests on holds | Chosen. With 1,300 abandoned holds per second, 7,384 have expired after 8 s instead of 6,301, and none fails. |
| Follow the median proposer | Chosen; not measured, because the simulator's origins had one proposer each. The windows still protect a single busy one. |
| Spread the limit over 250 ms instead of 25 runs | Chosen. A slow node has ten runs per second. Only a unit test shows it. |
| Yield only while clients wait for a window | Rejected on paper: the node that expires a hold need not be their origin. |
| As many expiries as clients' transactions | Rejected on paper: it doubles the load in a mass expiry. |

Ten nodes on six CPUs beside other work, three alternated runs, before the change to the median. Every check passed. The first pair ran while the machine was far busier.

| | Before | After |
|---|---|---|
| 12,000 holds expire beside 3,000 bookings/s: failed bookings | 30, 0, 0 | 0, 0, 0 |
| Their p99 in ms | 3,454, 776, 363 | 428, 390, 434 |
| 2,000 abandoned holds/s beside 1,500 bookings/s: failed requests of 41,874 | 848, 0, 0 | 6,764, 0, 0 |
| Expiries per second in the fourth to sixth second of those | 700 to 1,400; 2,200 and more in the other runs | 2,200 and more in all runs |

## Cost

A mass expiry on an idle cluster takes about half a second longer. If the CPU time does not suffice for a continuing rush and its expiries, new requests are refused sooner, as in the first pair. Before, the units stayed taken instead.

`mass-expiry` and `hold-rush` were not repeated on 45 nodes. 100,000 expiries cost as much as 100,000 bookings, so without spare CPU time they still return late.
