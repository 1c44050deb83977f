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
