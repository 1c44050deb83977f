# Transactions

A transaction has one *part* per key, which is a command in that key's log. All parts get one timestamp and join the *queues* of their keys in that order.
The replicas exchange votes inside each region, and the client has its answer after one wide-area round trip. No lock is held for it, and contention aborts nothing.

This page covers the path of a transaction from the request to the logs, and back to the answer. [Transaction settlement](transaction-settlement.md) covers the queues,
the votes and the logged outcome. The code is in `crates/node/src/transactions/{origin/,proposer.rs}` and `crates/kv/src/transaction/`. It needs cluster version 5.

## Guarantees

- All or none, and at most once per request ID.
- All operations are serializable, single-key ones included. Each key is linearizable. Once anyone has seen a transaction on one key, later operations see it on all.
- They are strictly serializable while the ranges run timestamp order with all named members proposing, and the protocol clocks differ by less than a commit takes.
  Nothing else depends on clocks.
- A range without a majority blocks the other keys of its transactions in flight until it returns. New transactions on it block nothing.

## One attempt

The *origin* is the node that took the request. It keeps nothing durable, and needs no replica.

1. At the end of its cycle, the origin stamps an *attempt* with its protocol clock plus a [lead](#the-lead).
2. It sends each part exactly once, to the nearest proposer of the key's range. A duplicate would be rejected and vote void beside the original's yes.
3. The proposer holds the part, and promises nothing at or above its stamp. When the clock reaches the stamp, it checks the part like a plain write and proposes it.
   In timestamp order the command has exactly that stamp. In the other protocols a key rejects a part that arrives after a higher attempt.
4. Each replica executes the part and votes, and one in the origin's region reports to it.
5. The origin answers once it has every vote: *applied* if all are yes, and otherwise *aborted*.

A part that is refused, rejected or fenced votes *void*, as does one whose request ID is already used. A void attempt leaves nothing. Another attempt is always safe, because
it has the same request ID and a higher stamp. So the rules below that start one affect only latency.

| Kind | Difference |
|---|---|
| On one key | It has no attempt, and travels like a plain write. |
| Read-only | Its parts are ordered, but have no request ID, vote or outcome. The origin takes all values from one attempt. |
| With a get or `returns_values` | The origin waits for each part's exact results, and so for all earlier transactions on the keys. |

The policy counts a part as a write of the member nearest to its origin. Otherwise every part would look like the leader's own, and a range would never leave Multi-Paxos.

### Reads of absent keys

A key must reject a lower part that is logged after a read, so a read part raises the key's timestamp too. For a key without a record, the range keeps that timestamp under the key's
hash, in about 35 bytes that do not count as data. Every closing replaces these entries by their maximum, which then applies to all keys that store no timestamp.
The coordinator starts a closing for that at 4 MiB, or at 64 KiB in an epoch that is a minute old. At 8 MiB the range refuses such reads as overloaded.

## Refusals

A refused part is never proposed, so the origin announces a void vote for it to the replicas of the other keys. Unless the refusal is *full* or *invalid*, the proposer also drops its other parts of that attempt.

| Refusal | Cause | The origin |
|---|---|---|
| `Late` | The promise had passed the stamp | Tries again with twice the lead |
| `NotProposer` | Another member leads | Tries again at that member, and remembers it |
| `Unavailable` | A switch, a suspected proposer, or no replica | Waits for the range |
| `Postponed` | The request ID cannot be checked yet | Tries again at the next tick |
| `BelowStampFloor` | A removal of request IDs has passed the request's first use | Tries again if no attempt is open, and otherwise answers *unknown* |
| Overloaded | As for a plain write | Passes it to the client. Later transactions wait for the range. |
| Unavailable key | The key's queue has stalled | Passes it to the client |
| Full or invalid | As for a plain write | Reads the key's request record first, because an earlier request with the ID may be applied |

**Waiting for a range.** The origin asks the nearest member for the range's proposers every 50 ms, and all members every 100 ms. A member keeps the query, and answers as soon as the range takes
parts. Until then, transactions on that range make no attempt, so they leave nothing in the queues of their other keys.

**Refused or unknown.** A refusal or a timeout is reported as *refused* only if every attempt is known to be void, and no key has the request ID. Otherwise it is *unknown*.

## Failures

The origin replaces an attempt, and keeps it open, because a closing may still carry its parts.

| Sign | When |
|---|---|
| The proposer of an unreported part is suspected, misses an echo in the origin's region, or has its link reset | At once |
| A member has opened a new epoch since the stamp, without the part | At an inquiry. Those start 350 ms after the stamp, later under load. |
| A key has fenced the part, or has already logged the outcome | The same |
| No replica has confirmed the part | After 1.3 s |

A part of the new attempt waits at its key until the earlier attempt is decided. So when a key reports the request ID as fresh, the origin asks that key about the earlier
attempt at once, and announces the void answer.

A rejection carries the key's timestamp, and the origin advances its protocol clock to it, because a restart of all nodes resets those clocks.

## Request IDs

Each key's request record has the status of the transaction and the results on that key. A retry through any node is a new attempt, whose parts vote void and report those
records. A resolve on any key returns that key's record, or cancels the whole transaction.

One key's record gives the status, and outweighs what the other keys say: their records may have been removed, or may expire a moment earlier. The operations on such a key are
then *unreported*. Without a record, *cancelled* and *mismatch* on any key are final, and *expired* is once every key has answered.

## The lead

The lead adds to the latency of every transaction, and a late part costs another attempt. Each proposer reports to each origin, once per tick, the shortest lead that would
have sufficed. The origin takes the third highest of the last 16 reports, plus 2 ms, and an attempt uses the highest lead of its proposers. Without recent reports it assumes
9 ms, plus the one-way delay, plus 9 ms behind a relay.

A node that gets parts lets its promise stay at its last flush, by at most 16 ms and a sixteenth of its longest round trip, until it has read the next cycle's input.
So the lead need not cover the pause between two cycles.

Stamps of different regions differ modulo 16 µs, so that two lanes never tie.

**Returns to a sold-out counter.** Near its bound, a reservation cannot vote until each earlier return is decided. Scattered returns would make one chain of such waits. So for
5 s after an add has failed on a key, the origin stamps returns to that key at multiples of 50 ms.

## Overload

An origin limits its parts in flight at each proposer, because the overloaded replicas are usually other nodes. The code is in `crates/node/src/admission/proposer_windows.rs`.

| Rule | Reason |
|---|---|
| A proposer reports the processing delay of itself and its peers once per tick. From 30 ms on, its *window* limits the parts so that the delay stays there. The windows of an origin together keep at least 512 parts, and less above 100 ms. | A transaction that needs no overloaded proposer does not wait. |
| A limited window spreads its admissions over three quarters of the latency. | Parts that arrive together finish together, and would make one long cycle per round trip. |
| All parts of an origin start at a limit of 1,024, which triples per round trip while the delay is low. | The delay shows a rush only after a round trip. |
| Every attempt passes the windows. From a delay of 10 ms on, the lead is the longest report plus that delay. | Late parts add no load, and stay rare. |
| Waiting transactions take turns by connection. Requests on holds share one turn. | A greedy client does not delay the others. |
| A transaction waits for up to half of `request_timeout_ms`. Under lasting overload that is 100 ms, unless it is a Redis client's or an expiry. It is then refused as overloaded. | Nothing was sent, so the refusal is cheap and definite. One with an open attempt waits until its timeout. |

## Limits

| Limit | Value | Beyond it |
|---|---|---|
| Operations, keys and size | See the guide | Refused as invalid at once, without effect |
| Values in a result | 8 MiB | A read-only transaction is refused. Any other gets statuses in place of the results with values. |
| Transactions at an origin | Those of all requests: `max_pending_requests`, `max_pending_bytes` and the admission window | Overloaded |
| Held parts at a proposer, and results at an origin | Half of the buffer budget each | Overloaded, or unknown |

The parts of one attempt are checked together, so they do not count as load against each other. A proposer also refuses parts whose values its links have no room for.

## Counters

| Counter | Event |
|---|---|
| `transaction_retry` | An attempt was void, and another follows. |
| `transaction_shed` | A transaction has waited too long for a window. |
| `attempt_replaced` | An attempt may be lost, and another follows. |
| `part_late`, `part_redirected` | A proposer has answered `Late`, or `NotProposer` or `Unavailable`. |
| `part_rejected` | A key had a higher timestamp. Each replica counts it. |
