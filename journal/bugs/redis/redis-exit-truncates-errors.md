# A node's exit truncated the errors of a Redis pipeline

Found by an independent test of [a fix](redis-shutdown-order.md), by a model.

**Symptom.** ioredis pipelined two writes for each of 3,000 or 10,000 keys to an isolated node, which got SIGTERM. The client read only some errors. It resent the unanswered
writes ahead of the application's repetitions, so thousands of keys ended with the earlier value.

**Cause.** The node exited 100 ms after its handover. The client's first repetition then reached a closed socket, and the reset discarded the unread errors.
To meet that exit, a stopping connection also took any gap in its input for the pipeline's end.

**Fix.**

- The exit waits until the Redis connections have closed, within `shutdown_timeout_ms`.
- A closing connection discards input until the client closes too. That wait lasts 1 s, or until 60 s after the last errors of a pipeline.
- A stopping connection holds its errors for the usual pause. At its limits it counts the rest of the pipeline, and after the pause it reads no further command.
  So it refuses no repetition, which would separate a key's errors again.

**Measured** with ioredis. All first writes preceded all second ones, and SIGTERM preceded the first error.

| Keys | Reversed before | After |
|---|---|---|
| 3,000 | 1,542 | 0 |
| 10,000 | 1,542 | 0, also when the client blocks for 3 s at its first error |
| 50,000 | 20,134 | 0 |

A pipeline above `max_requests_per_connection` whose errors have begun to leave before the signal is still reversed. That is the [open case](redis-pipeline-order.md) of a connection at its limits.

**Limit.** A client that blocks beyond `shutdown_timeout_ms` still loses errors: an independent test of this fix, by a model, reversed about 800 of 3,000 keys that way. The node cannot wait without a bound, and a crash
has the same effect. The expected failure is `client_that_blocks_beyond_the_shutdown_timeout_reads_every_error_of_its_pipeline`.

**Tests.** These fail without the fix: `slow_client_that_repeats_its_writes_reads_every_error_of_its_pipeline`, `shutdown_refuses_a_whole_pipeline_and_no_repetition` and
`shutdown_awaits_the_close_of_a_client_with_earlier_errors_of_a_pipeline`.

**Cost.** An idle client that does not close delays the exit until 1 s after the signal. One that does not read its replies, or stays open after a pipeline's errors, delays it by up to `shutdown_timeout_ms`.

## Record

- Class: A
- State: In the fault model
- State at 0.3.0: Partly fixed. [Row 13](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `slow_client_that_repeats_its_writes_reads_every_error_of_its_pipeline`
- Cost of the fix: The exit waits for Redis clients
