# Small replies made a node close Redis connections that were reading

Found by an independent test of the clients, by a model.

## How it showed

48 redis-py clients each pipelined four writes and 4,000 `GET`s of 3,000 bytes to one healthy node. The node closed 5 to 26 connections in 144 pipelines. redis-py resent those, so their writes applied twice.

## Cause

Every connection reserved the same free memory for its reads, and a reply of at most 8 KiB needed no room. Above the budget, the node evicts whichever connection charges next.

## Fix

- A `ReadReservation` publishes each connection's expected small replies. Reads wait while the total takes half of the free memory. It is no charge, so it causes no refusal, and it uses the size of recent values, so short values reserve little.
- A reply above 256 bytes is charged atomically before it is kept. If that would leave less than a sixteenth of the budget, it becomes `TRYAGAIN`.

Other paths to the eviction of a connection in use:

| Path | Now |
|---|---|
| The errors of commands queued on one key were larger than the commands | Each unanswered command is charged 256 bytes for its reply |
| Each of hundreds of connections admitted 16 KiB without room | With full buffers, that size must fit in the allowance |
| The refusals of gRPC batches exceeded the budget | The stream ends with `OVERLOADED`, as for a message without room |
| A client that needed over 3 s to read its backlog or to send one request counted as stalled | 64 KiB in 3 s is progress |
| So did a Redis client whose input the node did not read | That time does not count |

## Failed attempts

The load was the one above, with 8 MB of further commands in each pipeline, so that redis-py does not read for seconds.

| Attempt | Fault | Now |
|---|---|---|
| The reservation without the last row above | The slower clients were evicted as stalled: 8 of 48, instead of 3 | That row |
| No further timeout | A few reads per round trip restarted the deadlock timeout, and 4 of 48 clients resent after 5 s | While reads wait for shared memory, the 2 s count from the last sent byte. Only the condition has a unit test. |
| Reserve 8 KiB for larger values too | With 9,000 bytes, 6 to 12 of 48 clients resent | They reserve nothing, and get `TRYAGAIN` without room, as before |

## Cost

Concurrent pipelines of kilobyte values take more round trips. A client that transfers 64 KiB in 3 s keeps its shared memory while others are refused.
Small replies can get `TRYAGAIN` when values suddenly grow on many connections. 200 such connections on 64 MiB of buffers caused no eviction instead of 43, and the node peaked at 116 MiB instead of 141.

## Remaining

A status or a directory is charged without room, so three large ones beside full buffers can evict. The expected failure is `large_listings_beside_full_buffers_cause_no_eviction`.
A wait for shared memory is still back-pressure, which [can make redis-py resend](bug-redis-backpressure-resend.md) megabytes of commands.

## Tests

`concurrent_pipelines_of_small_reads_get_every_value` and the others in `resp/connection/eviction_tests.rs`, `refusals_of_concurrent_batches_cause_no_eviction`,
`message_that_arrives_slowly_is_no_stall` and `client_that_reads_a_large_backlog_is_not_evicted`.
