# An origin limits the transactions that link two waits

## Problem

The [limit per key](sold-out-chains.md) covered only transactions with conditions on two shared keys. [Crossed conditions and transfers](bugs/transactions/crossed-conditions-block-keys.md) form the same chains, and had no limit.
The limit also [took a fixed latency for a backlog](bugs/transactions/key-limit-starves-origins.md).

## Which transactions

A step of a chain is a transaction whose vote waits on one key, and whose outcome a vote on another key awaits. The origin now tests exactly that, against its pending transactions.

| Option | Result |
|---|---|
| Limit every bounded addition from the start | Rejected by reading: each rush of bookings would have a slow start. |
| Link any two kinds of wait | Rejected by reading: bookings that check a common key, or whose cancellations have a `max`, would count as a chain far from their bounds. |
| Link two waits with the same cause: a condition, a lower bound or an upper bound | Chosen. Bookings move all their counters toward the bound, so they link nothing. |
| Count only the attempts in flight | Rejected by reading: a transfer would pass as independent whenever all the opposite ones wait at the origin. |
| Let the proposer count its unexecuted parts against the counter's bounds | Not built. It cannot tell a sell-out, which a key decides in groups, from a chain, and each refusal voids parts on other keys. |

The simulator has six nodes and four keys; its figures are exact.

| Load | Before | After |
|---|---|---|
| 3,000 crossed conditions in 30 ms | 1,705 unknown | 0 unknown, slowest read 383 ms |
| 3,000 transfers in 30 ms, balances of 20 | 590 unknown | 0 unknown, slowest read 576 ms |
| The same, balances of 1,000,000: slowest result | 88 ms | 210 ms |
| 2,000 transfers per second, balances of 1,000,000: p50, p99 | 43, 54 ms | 43, 60 ms |
| The same, balances of 200 | 59, 101 ms | 60, 102 ms |
| 1,000 transfers per second for 3 s, balances of 20, which is above the capacity | No refusal; p50 799 ms and a growing backlog | A third refused; p50 357 ms |
| 900 bookings and cancellations in 30 ms, with a common check: slowest result | 96 ms | 96 ms |

## Which delay

| Option | Result |
|---|---|
| Subtract the lowest recent delay | Rejected by reading: under a standing backlog the minimum includes it, and one part without a predecessor makes it 0. |
| Take the shortest delay of a transaction's keys | Rejected by reading: crossed conditions have only one delay. |
| A floor of 8 for the limit | Rejected by reading: the backlog would grow with the count of origins. |
| Add the longest round trip to a peer, up to 400 ms, to the target | Chosen. A predecessor's other parts execute and vote up to about that much later. |

A first version also counted a key as saturated only while all delays exceeded that round trip. The excess then started too late: three bursts on real nodes had 94, 179 and 104 unknown outcomes, against 33, 20 and 8 when any delay counts, as before.

The higher target also applies to a sold-out counter after a refusal. The script of [sold-out chains](sold-out-chains.md) failed a read in 2 of 7 runs with it, and in 2 of 6 without. All but the first run alternated, at a load average above 150,
where the nodes shed many requests. After the first failures I guessed a regression, and prepared the old target for reservations. The later runs did not support that, so all transactions have one target.

## What remains

- An origin sees only its own transactions. A chain whose halves come through different origins has only the proposer's rule, and so has one that alternates between causes.
- Under lasting overload, a region with late votes still gets a smaller share than the others.
