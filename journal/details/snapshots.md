# Snapshots

`backup` and `export` read a snapshot: a prefix of each key's history, with whole transactions and every write that was acknowledged before the start.
Of two unrelated writes *during* the snapshot it may have only the later one. No request waits for it, and it reads no clock. Writes are *related* if they share a key, or are linked by writes that do; a client's own order does not relate them.

| Code | Job |
|---|---|
| `kv/src/snapshot/` | The rules and the evaluation of queues, without I/O. The simulator and `salvage` use them too. |
| `bulk_data/src/backup/snapshot.rs` | The rounds |
| `grpc/src/backup.rs` | A node's copies, and their memory budget |
| `node/src/transactions/snapshots.rs` | The pause of draining |

## A round

A transaction's parts wait in the queues of their keys, and change the records only when they *drain*. A round reads every range twice, linearizably, from any replica:

1. The **summary** has the range's count of drained parts, and the attempts in its queues and retained outcomes, with each logged outcome.
2. After all summaries, the **copy** has that count again, the records and the queues.

The round fails if a count has changed. Otherwise every drain in any copy happened before the first copy started, so each copy has admitted its part of that transaction.
The command then passes the queued attempts in ascending order, which is a serial order:

| The attempt | Result |
|---|---|
| Is void by a logged outcome or a vote | It has no effect. |
| Follows an omitted attempt on one of its keys | Omitted |
| Has an outcome in a summary | Included. A part that is in no queue has drained. |
| Has all its parts in the queues | Included, with its logged outcome or that of its votes |
| Otherwise | Omitted, since a copy precedes the admission of a part |

Omitting an attempt omits the later entries of its keys. That fails the round in two cases:

- **The attempt may have drained elsewhere.** A part is in no queue, and either a summary has the outcome, or that part's key may have forgotten it: all queued parts have logged it, and some copy has drained a higher or equal attempt.
- **The first round's summaries have the attempt.** A write that was acknowledged before the start may be that attempt, or wait behind it.

An export of an interval reads only that interval's ranges. An attempt that also has other keys counts once its outcome is logged.

## The rounds of a snapshot

The first round copies everything, 64 ranges at a time, and suffices unless transactions are running. Each later round:

1. Asks every node to pause draining, and waits 0.5 to 2 s for the drains that were already proposed. Views answer meanwhile, and outcomes are still logged.
2. Reads the summaries, and opens the copies of all ranges at once. Each has only the records that are stamped since the range's copy in the round before, as in a catch-up's delta.
3. Releases the pause as soon as all copies are open.

A node encodes such a delta at once and drops its clone, so it keeps no page that later writes replace. A delta reaches back about 10 to 20 s before the earlier copy, because stamps are horizons.
Its size therefore follows the write rate, and not the data. If a member's budget is used up, the command asks another. After a purge of tombstones, a range sends all its records again.

A failed round still becomes the base of the next one, and no node keeps any state for a snapshot. So a node's failure, a switch or a split costs at most a short round.
The command fails after 16 rounds. That takes drains that cannot be paused, as on a coordinator that the command does not reach, or changes that exceed the budgets of all members and cannot be sent within a pause.

A pause lasts at most 8 s, and the next one starts at least 1 s after its end, because any client with the role `read` can request one. Concurrent snapshots share a pause.

A pause defers about one `Settle` per transaction. Proposed at once, these would stall requests for up to seconds. So a key whose drain became due at time *t* after the pause's start
resumes 2*t* after its end, which adds half of the usual drains for twice the pause's duration. A new pause ends that schedule, so that no key starves.

## Salvage

A stopped cluster admits no further part, so `salvage` passes every attempt: with a logged or retained outcome, else by its votes, and as void if a part is missing.
It reports as *dependent* each key that shares a queued attempt or a retained outcome with an incomplete key, and each key whose votes follow from a dependent one.

Of two states of a key, a merge takes the queue of the later one. A replay on a damaged snapshot discards all queues if a chunk of them may be lost, and stops each key that has had a part.

## Tests

`kv/tests/transactions/snapshots.rs` takes snapshots of randomized runs, with each read at a random step, and compares them with the whole history. `kv/mutants.toml` breaks each rule above.
The [simulator](testing.md) takes them throughout its runs with transactions, and checks each delta.
