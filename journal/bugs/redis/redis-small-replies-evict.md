# Small replies made a node close Redis connections that were reading

Found by an independent test of the clients, by a model.

## How it showed

48 redis-py clients each pipelined four writes and 4,000 `GET`s of 3,000 bytes to one healthy node. The node closed 5 to 26 connections in 144 pipelines. redis-py resent those, so their writes applied twice.

## Cause

Every connection reserved the same free memory for its reads, and a reply of at most 8 KiB needed no room. Above the budget, the node evicts whichever connection charges next.

## Fix

A reply above 256 bytes is charged atomically before it is kept. If that would leave less than a sixteenth of the budget, it becomes `TRYAGAIN`.

Other paths to the eviction of a connection in use:

| Path | Now |
|---|---|
| The errors of commands queued on one key were larger than the commands | Each unanswered command is charged 256 bytes for its reply |
| Each of hundreds of connections admitted 16 KiB without room | With full buffers, that size must fit in the allowance |
| The refusals of gRPC batches exceeded the budget | The stream ends with `OVERLOADED`, as for a message without room |
| A client that needed over 3 s to read its backlog or to send one request counted as stalled | 64 KiB in 3 s is progress |
| So did a Redis client whose input the node did not read | That time does not count |

## Failed attempts

The first fix also had a shared wait: each connection published its expected small replies, and reads waited while the total took half of the free memory.
That avoided the `TRYAGAIN`s, but let other clients' reads slow a pipeline to 8 reads per round trip, so redis-py blocked in its send for 5 s and resent.
An independent test of the fix, by a model, ran four pipelines of 10,000 short `GET`s and 2,000 `SET`s beside 24 readers of 8,000 bytes. The writes of all four applied 11 times, and once without the wait.

A timeout of 2 s from the last sent byte did not help, because the socket buffers took all the short replies. The wait and that timeout are removed.

Counting discarded input as progress let clients that send and never read fill the buffers, and another client's redis-py resent. An independent test by a model found that.
Such input no longer counts, which `discarded_input_does_not_end_a_stall` checks. That last change has had no independent test.

## Cost

Small replies get `TRYAGAIN` when concurrent pipelines exhaust the buffers.
A client that transfers 64 KiB in 3 s [keeps its shared memory while others are refused](../overload/slow-uploads-starve-writes.md).

## Remaining

A status or a directory is charged without room, so three large ones beside full buffers can evict. The expected failure is `large_listings_beside_full_buffers_cause_no_eviction`.
A wait for shared memory is still back-pressure, which [can make redis-py resend](redis-backpressure-resend.md) megabytes of commands.

## Tests

`concurrent_pipelines_of_small_reads_cause_no_eviction` and the others in `resp/connection/eviction_tests.rs`, `refusals_of_concurrent_batches_cause_no_eviction`,
`message_that_arrives_slowly_is_no_stall` and `client_that_reads_a_large_backlog_is_not_evicted`.

## Record

- Class: A
- State: Fixed
- State at 0.3.0: Partly fixed. [Row 11](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `concurrent_pipelines_of_small_reads_cause_no_eviction`
- Cost of the fix: Slow clients keep their shared memory; small replies can get `TRYAGAIN`
