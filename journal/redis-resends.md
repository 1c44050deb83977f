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
