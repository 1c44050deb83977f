# Transactions and expiry in the Redis frontend

## Problem

A connection promised that its commands on a key take effect in the order sent, or never, with one request per key. A transaction has several keys. Batches per key had also left three faults:
errors in long pipelines, scans that timed out, and a slower `ONCE`.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Order | A transaction joins the queue of each key, and runs when it leads all. A failure reaches the later commands on all its keys. | A barrier, as for scans: one `MGET` would stop every other key of a shared connection. |
| An unknown transaction under `ONCE` | The next other command on a key resolves the client's ID | A guard, which a part cannot carry. A later read as a fence, which does not stop a node that still makes attempts. |
| Libraries send a plain `EXEC` | `ONCE id` before a queued command names the transaction | Only `ONCE id EXEC`, which needs raw commands |
| `WATCH` on a missing key | Its version. A purge can then abort falsely, which is safe. | The condition "absent", which misses a write and a delete |
| A failed `WATCH` | The next `EXEC` aborts | Ignoring it as Redis does: ioredis programs do not always await it. |
| `MSET` or `DEL` of 1,000 keys | Refused, with the alternative in the message | Splitting it, which is not atomic. A higher limit: each part names all keys, and votes are quadratic. |
| `MGET` of 1,000 keys | A read-only transaction may have 1,024 operations, because its parts name no other key | Reading twice until the versions agree, which never ends on a hot key |
| Pipelined `MGET`s with a common key | They share one request | Running them concurrently, so that a later one could see an older value |
| Pipelined writing transactions with a common key | One round trip each | Merging them, which cannot keep their request IDs, and changes the versions |
| `MSETNX` beside other commands of `EXEC` | Refused; `COMMIT` takes it | Trying both outcomes in turn, which an ID's stored abort prevents |
| A pipeline exceeds a range's backlog (30,000, against 32,768 commands) | A refused command waits, and each success resumes two. With nothing in flight they fail. | A retry timer, which adds load to a real overload. One window for the connection, with which a stalled range would block the others. |
| go-redis before 9.22 resends after 3 s | Behind a write without an ID, two thirds of the timeout apply | The same for all pipelines, although a resend of the others is harmless |

## Timings

One connection to five local nodes on four cores of a very busy machine. Both executables were built without LTO. Each cell has the median milliseconds of alternating runs.

| Delays | Pipeline | 0.3.0 | Before | After |
|---|---|---|---|---|
| Five regions | 100 `SCAN`s | 11,342, 11,347, 11,344 | 4,101 each; 64% errors | 114, 114, 114 |
| Five regions | 100,000 `SET`s | 986, 919, 902; 4 to 6% errors | 749, 793, 920; 14 to 19% errors | 1,234, 912, 877; no error |
| None | 1,000 `SET`s | 12.4, 14.7, 9.6 | 11.7, 11.6, 6.9 | 11.0, 10.7, 6.8 |
| None, later | 1,000 `SET`s | 10.2, 7.9, 7.8, 8.4 | | 10.5, 8.8, 10.0, 8.6 |
| None | 100,000 `SET`s | 632, 820, 742; 1 to 3% errors | 672, 641, 410; up to 1% errors | 745, 726, 498; no error |
| None, later | 100,000 `SET`s | 612, 534, 458, 505 | | 653, 651, 659, 557 |
| None, later | 1,000 under `ONCE` | 7.6, 7.6, 7.5, 6.9 | | **12.5, 16.1, 14.3, 10.6** |
| None, later | 100,000 under `ONCE` | 593, 603, 396, 484 | | **842, 707, 800, 711** |

Every error was "too many requests are in flight". The two series of plain writes disagree: the first shows no loss, and the later one, with more of this round's changes, 3 to 44%. Profiles of those
executables have 16,037 and 16,664 samples in user code, and the largest differences are in the store's pages. The machine has no instruction counter.

The new commands, with five regions, in one run of three pipelines each. One `SET` takes 115 ms.

| Input | ms |
|---|---|
| `MGET` of 2, 128 and 1,000 keys | 117, 118, 164 |
| `MSET` of 2, 12 and 128 keys | 117, 117, 126 |
| `EXEC` of 1, 2 and 128 `SET`s | 115, 117, 128 |
| 1 `SET ... EX`; 600 on one key; 1,000 `TTL`s | 115, 307, 120 |
| 100,000 `SET ... EX`, in three runs; plain `SET`s in the last two | 3,574 with 16 errors, 1,400, 1,123; 1,033, 999 |
| 1,000 `MGET`s with a common key | 485. Unshared, they would need 1,000 round trips. |
| 1,000 `MSET`s of 2 distinct keys | 166 |
| 20,000 of them, in six runs | 992 to 2,450; two runs had 6% and 20% refusals for overload |
| 10 `MSET`s, or 10 `COMMIT`s, with a common key | **1,180, 1,172** |

The last row is the largest gap that remains. The origin could give one connection's transactions rising stamps and a single attempt each, so that they keep their order while in flight together.
Every void attempt would then be an error for the client. That is untried.

## What failed

A timer that resumed deferred commands with nothing in flight did not end the errors of the 20,000 `MSET`s: one of three runs had 5% timeouts, against none without it. It was reverted.

**`ONCE` on many keys is still 40 to 110% slower than in 0.3.0.** The cost is the guard: every replica decodes a batch, and looks up a second ID. No single function dominates its profile.
One guard ID for all keys of a submission, a prefetch of the second step's record, and steps without an allocation together gave 695, 693, 775 and 1,016 ms, against 842, 707, 800 and 711. That was reverted.
Dropping the guard would end the cost, but any command on the key would then cancel the ID that the client is about to retry.

## Ordered submission in the origin: not built

Rising stamps order one connection's transactions only while no attempt is void. About 1% are late, and a switch voids all that are in flight.

| Design | Why not |
|---|---|
| Rising stamps, and another attempt after a void one | The repeated transaction takes effect after its successors. That is a wrong order, which no error reports. |
| Rising stamps, and an error after a void attempt | A successor takes effect although its predecessor has failed, and pipelines of two transactions, which succeed today, would fail in 1% of the cases. |
| The origin withholds a vote for the successor until the predecessor is decided | A vote must follow from the logs. The death of the origin would block the keys. |
| A successor's part votes void unless the predecessor's ID has a record on the common key | Safe. But it needs the predecessor's outcome, so 100 transactions are a chain of 100 exchanges of votes, during which the hot key's cursor stands still for every client. |
| One attempt for several transactions, with a request ID, a vote and a version per step | Safe, and the right design: they are void together. It changes the part's format, the evaluator, the reports and the records, and did not fit into the time. |
