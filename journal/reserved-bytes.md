# Commands reserve the bytes that they copy

## Problem

A command of 40 bytes can copy a value of 1 MiB into a report, a queue entry and a request record, on every replica. The proposer charged it for the value in its own store. That lacks
queued writes, and no estimate can know a write that is ordered between the proposal and the execution. Three nodes with a bound of 1,000 MiB passed 2,000 MiB on one batch.

## Options

| Option | Result |
|---|---|
| Charge the largest queued value | 118 MiB when the put precedes the reads, and 1,875 MiB when it is in their batch. It remains as the estimate. |
| Enforce the range's limit on unsettled bytes during execution | Leaderless replicas order different keys differently, and diverge (modelled). |
| Answer a duplicate without queueing it | It changes the execution of existing logs, and does nothing for values. |
| Pad the payload to the size of the copy | Every existing limit would apply, but each read would send the value's size between regions. Not built. |
| A reservation in the payload, which execution enforces from the key's state | Chosen. |

## Decisions

- **One byte with a power of two.** The high bits of the extension code were free. Rounding up lets a value grow without a retry, and charges at most twice its size.
- **Every command has one, also a plain put.** A put with a used ID takes that record into the queue. It reserves nothing, and its proposer reads no store, which may be lent to another thread.
- **Values up to 1 KiB are free.** The limits on counts cover them, and a pipeline on a small key never retries.
- **A rejected part raises the key's timestamp.** It is then the same as a fence and a late part, so inquiries, snapshots and salvage need no new rule.
- **A refused plain command stays an open attempt.** In dependency order a closing can reorder an execution that was not synced. If the retry has no room, the client therefore gets "unknown".
- **The proposer remembers what a part has lacked.** Its estimate alone could miss the same size at every attempt.
- **Read parts reserve only while in flight.** In a queue they keep nothing, and charging them would limit a hot key of 1 MiB to 64 reads per drain. The budget of reports bounds their evaluation.
- **What needs no copy shares the bytes:** the result of a duplicate, the reads at the end of a batch, and the value after a change of its deadline.

## Results

Peak resident memory in MiB, with a bound of 1,000, from one run each of the development build. The earlier figures are those of release 0.4.0, and "over" means that the script killed the nodes.

| Load | Before | After |
|---|---|---|
| 2,000 transactions read a value that was just put, 3 nodes | Over 2,000 | 153 |
| 2,000 resolves of a large record on a key with a queue, 3 nodes | Over 1,300 | 89 |
| Reads of a stalled key for 20 s, 10 nodes | Over 2,000 | 82 |
| 1,200 transactions in the batch of the put, 1 node | 1,958 to 3,925 | Within the bound |

A patched simulator with a free size of 1 byte exceeded about 99,000 reservations in 40 seeds each of eight families, and found no wrong result. One seed passed its memory bound, with a
reservation of 16 MiB, to which that patch rounds every size above 8 KiB. It passes without the patch. Reading the rule for that seed showed that each step of a retried batch was charged the
whole size of the queued original, so each retry reserved a multiple of the last. The steps now share that size.

The check added no measurable time to `cargo bench -p epochkv-kv --bench queues`, but the runs on a loaded machine differed by more than 20%.

## Limits

- Below cluster version 6 nothing enforces the estimate.
- A batch whose IDs have over 16 MiB of results in queued commands, or of other operations, waits until those drain or its key has no queue.
- The copies for watches have [a limit of their own](bugs/disk-and-memory/watch-copies-value-per-deadline-change.md).
