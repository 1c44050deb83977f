# Redis libraries resent pipelines

## Problem

Each write of one key took a round trip: release 0.3.0 answered 25 of 600 before go-redis's timeout of 3 s. A library that times out sends the whole pipeline again, and
go-redis also does so if the first reply is `TRYAGAIN` (`shouldRetry` and `pipelineReadCmdsWithFlags` in 9.24.1). Writes without an ID then apply again.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Many writes of one key | One batch, if at least two writes wait | Batching every read, which would store each value in a request record |
| An unknown `ONCE` write could execute after the key's next command | A guard step with a generated ID, which the connection cancels | Always cancelling the client's ID, which breaks its retry. Resending the write, which could execute it hours later. |
| A refusal that one step can cause (full, invalid) | Halve the batch, down to a plain request | A second implementation of the read for stored results |
| Unresolved IDs without a timer | Resolved in the background above 16 KiB | Keeping them, which starves a connection with unique keys |
| go-redis before 9.22 times out after 3 s, not 5 s | A Redis request fails after 2.5 s if its range has no majority | 2.5 s for all requests, which fails slow ones on a healthy cluster |
| redis-py cannot send for 5 s | Behind a write without an ID, read 2 MiB per request timeout, and refuse what does not fit | The same for all connections, which fails harmless pipelines of reads |

## What failed

- The first design had no guard on a write that had left a refused batch. The random schedules found it executing after later writes (seed 15). Such a write now has its own ID cancelled, unless the next command is its retry.
- A duplicate that found its guard cancelled was reported as having no effect, although an earlier attempt had executed. The simulator's family `batches` failed 9 of 300 seeds. That answer is now "unknown".
- "Under 32 KiB of unread input blocks no sender" was wrong: a sender was blocked at 15,803 bytes. Reading 1.5 MiB let it send only 1.31 MiB, because the receive window reopens in steps.

## What no code can prevent

- **A resent write without an ID.** A program that writes twice, on two connections, sends the same bytes at the same times, and both writes must apply. Only refusing both
  prevents it, which `require_request_ids` does. It is off because no plain `SET` would work.
- **A resent read sees later writes of its pipeline.** A new read with the same bytes must see them.
- **A command that is read after an error was sent runs.** A client that had read the error sends the same bytes, and must be able to use the key. The failed command never executes after it.
- **A node exits with unread errors.** To the client that is a crash, and the order of its resends on another connection is its own.
- **go-redis has one timeout for all replies of a pipeline.** A long enough pipeline exceeds it on any server.

## Timings

One connection to five local nodes on four cores of a busy machine, with new keys and 16-byte values. Each cell has the median milliseconds per pipeline of three alternating runs.
The new executable was built without LTO, is 49 MB against 27 MB, and has this round's other changes. So the many-key rows do not isolate this change.

| Delays | Pipeline of `SET`s | 0.3.0 | New |
|---|---|---|---|
| Five regions | 50 on one key | 5,747, 5,860, 5,756 | 116, 123, 119 |
| Five regions | 600 on one key | Not run | 239, 244, 244 |
| Five regions | 100,000 on one key | Not run | 3,407, 3,381, 3,436 |
| Five regions | 10 keys | 115, 118, 120 | 116, 118, 122 |
| Five regions | 1,000 keys | 118, 134, 132 | 136, 137, 129 |
| Five regions | 100,000 keys | 674, 746, 799; 5 to 8% errors | 968, 778, 811; **20 to 24% errors** |
| None | 600 on one key | 595, 622, 663 | 4.6, 5.3, 5.1 |
| None | 1 key | 1.24, 1.12, 1.25 | 1.20, 1.23, 1.34 |
| None | 10 keys | 1.93, 1.97, 2.01 | 2.25, 2.27, 2.45 |
| None | 1,000 keys | 6.3, 6.2, 5.9 | 6.8, 6.9, 7.3 |
| None | 200,000 keys | 776, 683, 693; up to 0.7% errors | 806, 770, 808 |
| None | 1,000 keys, under `ONCE` | 6.3, 6.2, 6.5 | **8.9, 8.8, 8.8** |
| None | 200,000 keys, under `ONCE` | 827, 808, 870; up to 0.9% errors | **1,407, 1,390, 1,496**; up to 0.6% errors |

**The target that the many-key path is no slower is missed.** `redis-transactions.md` has later measurements, and what became of both causes below.

- Under `ONCE`, each write is a batch with a guard. `prefetch_accesses` loads only the first step's record, which is the guard's, and a batch allocates for its steps and results.
- The errors were not recorded, and are probably refusals for overload. In 0.3.0 a waiting error counted towards `max_requests_per_connection`. Now it frees its slot, so the connection admits more commands into the overload.
