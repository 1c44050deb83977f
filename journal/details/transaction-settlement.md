# Transaction settlement

A transaction has one *part* per key. The parts of one *attempt* have the same timestamp, and each joins the *queue* of its key when it executes.
This page covers what happens from there: how replicas vote and answer, how the outcome reaches the logs, and how that survives faults.
The code is in `crates/node/src/transactions/views/`, and the pure evaluation in `crates/kv/src/queue/`.

One rule shapes all of it: **a key's replicated state is a function of that key's own commands.** Votes never change a store. So switches, splits,
moves, catch-up, replay and digests need no rule for transactions.

| Step | Where | When, for a booking |
|---|---|---|
| The part joins the queue | Every replica's store | One round trip after the request |
| The part votes | Every voting replica's view | In the same cycle |
| The votes arrive, and requests are answered | Inside each region | A few milliseconds later |
| A `Settle` logs the outcome, and drains the entry into the key's record | Proposed by the range's coordinator | 0.1 to 1.3 s later |
| A `Settle` forgets the outcome | The same | Once every other key has logged it |

## Views

A *view* is a voting replica's volatile copy of one queue, with the vote of each entry and what is known about the key after it. Its *cursor* is the first entry after which the key's
state is unknown. A view starts from the store when an epoch opens, and then follows the store's queue events. It gets an event only once the records that
the event rests on are synced, so nothing that it sends waits for a sync.

- A part at the cursor votes *yes* if its required operations succeed, and otherwise *no*. It votes *void* if it was rejected or its request ID is not fresh.
- A part beyond the cursor votes *early* if the result is the same for every value that the undecided adds before it can leave. Otherwise a hot counter
  would decide one part per exchange of votes.
- One void makes the attempt *void*. Otherwise it needs every vote: it is *applied* if all are yes, and else *aborted*.

Each step takes constant time, and a part that returns no values gets only its vote and its effect, without the results. New knowledge narrows the bounds beyond the cursor, so parts that could not vote are evaluated again, at most four times per
new entry or vote. A drain evaluates the entries once more in the store, and the node stops if the view has found another vote, version or final state.

| Request on a key with a queue | Answer |
|---|---|
| Write, batch or resolve | It joins the queue, and gets its result when the cursor passes it. |
| Get | It is confirmed as usual, notes the last entry, and returns the state after that. |
| Scan | The same, for each queue in the interval of the page. A page is still no snapshot. |
| A write that would be refused as full or invalid | Unavailable while its request ID is queued, because that attempt may be applied. |

The end of an epoch starts these requests again, like all others. The votes that a node has heard outlast it.

## Messages

They name keys and never ranges, travel in one batch per target and cycle through the overlay, and may be lost. `Vote` and `Logged`, whose count is quadratic in the keys, have 26 bytes each.

| Message | From | To |
|---|---|---|
| `Vote` | A replica; an origin whose part was refused | The replicas of the other keys |
| `Report` | A replica | The origin: the vote, and the results if it needs them |
| `Logged` | A replica whose key has logged the outcome | The replicas of the other keys |
| `Inquiry`, `Status` | A replica or an origin that lacks one of these | One replica of that key, and back |
| `Fence` | A coordinator that has heard *missing* | The replica that said so |

All members of a range compute the same votes, so each receiver needs only one sender: a named member in its region, or else the two nearest ones and one chosen by the receiver's ID, since estimates of distance can disagree. When a
member becomes suspected, the others send the votes of their unsettled parts again.

## Settlement

The coordinator proposes one `Settle` per key with work: every 500 ms, or at the next tick after 128 new entries or a switch. It logs the known outcomes, and drains the
entries up to the first part without one. Any replica may propose one, so a stale coordinator is harmless. No limit refuses a `Settle`, so a full node still
settles. The protocol policy and the splits by load do not count it. While a snapshot pauses draining, it only logs and forgets.

A drained part leaves a *retained outcome*, in case another key has missed the votes. It is forgotten once every other key has logged the outcome. A queue
with one entry waits 1 s for its first `Settle`, by when busier keys have done that. The record of a booking then needs one `Settle` instead of two.

## Recovery

A replica that lacks a vote 250 ms after executing its part asks the other key's replicas, nearest first, at least once a second. A replica that has voted
in its epoch answers, after a sync.

| The other key's state | Answer | The asker |
|---|---|---|
| A logged or retained outcome | That outcome | Uses it |
| Queued | The vote, if there is one | Uses it, or asks again |
| The attempt is above the key's timestamp | Missing | If it is the coordinator, has the key log a *fence*, which rejects the part from then on |
| Otherwise, above every drained attempt of the range | Void | Uses it |
| Otherwise | Unclear: void or forgotten | Logs void on its own key, but never uses that in a view. A true outcome would precede it in the log. |

The origin takes no part in this. If it dies between two parts, the other keys wait for one inquiry, one write and a second inquiry.

## Stalls and limits

| Condition | Effect |
|---|---|
| The first undecided part of a key stays undecided for 2 s | That key refuses new requests as unavailable. The node reports `stalled-key`, with the key and the awaited range. |
| The queues and retained outcomes of a range reach 64 MiB | Its keys with queues refuse writes as overloaded. Both count in `max_data_bytes`; the views, which take about twice as much, do not. |
| More votes are overdue than a node may ask about: 4,096 at once, and then 2,500 per second | It asks about the longest overdue ones first. An inquiry about each would sustain an overload. An origin has the same limit. |
| The pages of waiting scans exceed the node's budget for buffers | Further scans that would wait are refused as overloaded. |
| Votes arrive for an attempt of which the node has no part | They are dropped after 2 to 3 s. |

So a range without a majority blocks the other keys of its in-flight transactions until it returns, and no others.

## Tests

| Test | Checks |
|---|---|
| `cargo test -p epochkv-kv transactions` | The incremental view against a full evaluation, the drains and a serial execution |
| `cargo test -p epochkv-simulator regressions::transaction_recovery` | Dead origins, lost reports, late parts, stalled ranges, full nodes, and switches with queues |
| The simulator's transaction families | All of it under faults, and that idle nodes keep nothing. `crates/simulator/mutants/transaction_views.toml` has the mutants. |
| `cargo bench -p epochkv-kv --bench queues` | The time per part in the store and the view |
