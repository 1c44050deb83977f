# The origin and the proposer of transactions

The design (`docs/internals/transactions.md`) had been modelled. These are the places where the code differs from it, and why.

## Holding a part

The design released held parts before each advance of the protocol clock, 100 µs ahead. The clock advances in three places, and 100 plain writes in one cycle pass that margin.
A forgotten place would refuse parts, or break a promise. So the promise is instead *capped* below the first held stamp, and parts are released after the advance. A forgotten
place then only delays. Plain writes repeat the capped stamp, which equal stamps in a lane already permit.

The cap also allows a shorter lead. A proposer's promise stays at its last flush until the next cycle has read its input, so a part is late only if it has missed a flush.
Ten nodes with Delmora's delays on four shared CPUs, three alternated runs each, without and with it. Times are write p50/p99 in ms.

| Load | Without | With |
|---|---|---|
| 400 bookings/s and 400 plain operations/s; generator lag p99 1 to 3 ms | 204/236, 204/235, 205/239 | 200/231, 199/229, 203/237 |
| Five times that, beside others' builds; generator lag p99 5 to 8 ms | 216/277, 213/261, 218/301 | 220/293, 216/361, 220/297 |

It gains 2 to 6 ms on the quieter machine. On the busy one it measured worse, and the generator lagged more in each of those runs, so the cause is not separated. It stays,
and is worth another comparison on 45 nodes: `MAX_LAG_US = 0` turns it off.

## The lead

Raising the lead at each `Late` and lowering it per attempt needs no message, but by calculation takes 24 s to return from an overload. So proposers report, and the origin takes a
high quantile. The first version aged reports only by newer ones: after a burst, a rarely used origin stayed at 30 to 200 ms instead of 5. Reports now expire after 2 s.

## Unavailable ranges

The design retried after 25 to 200 ms. Each retry would put void parts into the hot queues of the other keys, about five per booking during a recovery. Instead, transactions wait
at the origin, and one query per range asks when it takes parts again. That also finds leaders, and makes a timeout a definite refusal.

In the simulator, with ten nodes and one killed, the slowest booking takes 800 to 988 ms, depending on the node. The worst is an origin in São Paulo whose own proposer died:
600 ms until the new epoch, 57 for the answer, 68 of lead, 198 for the commit and 57 for the report. Polling every 25 ms gave 1,004 ms, so members keep the query and answer at once.
A plain write saves the answer and the lead, because it waits at the proposer. A part cannot, because its stamp would pass.

Behind relays the origin does not monitor its proposer, and the slowest booking took up to 1.7 s. At first it never recovered: a fenced part caused a retry, to the same dead node.

## Returns to sold-out counters

The design aligned them to 250 ms, and left the returns' own wait out of its figure. The timing model, with 10% returns near zero and all transactions counted, p50/p99 in ms:

| Alignment in ms | 22,500 bookings/s | 100,000 bookings/s |
|---|---|---|
| None | 234/275 | The model did not finish in 50 s |
| 16 | 234/267 | The same |
| 24 | 235/269 | 322/507, and rising |
| 32 | 235/272 | 240/288 |
| 48 | 235/282 | 239/286 |
| 64 | 235/295 | 239/298 |
| 250 | 236/454 | 238/455 |

The choice is 50 ms: under the target of 300, with room for slower cycles than the model's 6 ms. It applies only to keys on which the origin has seen a failed add.
The real cluster was not measured with other values.

## What the simulator found

- A logged void outcome was announced as that part's void vote, although the part had voted yes.
- A transaction with more parts at one proposer than `max_pending_requests`, or whose own size filled the write window, was refused forever. Limits now apply between attempts.
- Under a full backlog in dependency order, every attempt lost one part and the others kept the backlog full, so nothing succeeded. A proposer now drops all its parts of a refused
  attempt, and origins wait for an overloaded range.

## Not done

An origin could announce its earlier attempts void as soon as a key reports the request ID as fresh. That is a new safety rule, which a removal of request IDs could break, and the
inquiry that replaces it was not what the slowest booking waited for.

A part is a `Part` value between origin and proposer, with about seven allocations on each side. That was not profiled.
