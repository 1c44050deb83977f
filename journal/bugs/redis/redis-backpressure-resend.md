# A healthy node made redis-py send a pipeline 11 times

Found by an independent test of the clients, by a model. Partly fixed.

## How it showed

On three nodes with a round trip of 200 ms, one redis-py pipeline had 60 `SET`s of one key, then 100,000 of distinct keys. It raised `TimeoutError` after 82 s, and a key that it set once had version 11.

## Cause

`max_requests_per_connection` also counted the replies that only waited behind the first key's writes, so the node read five commands per second.
redis-py's timeout of 5 s also applies to sending, and it then sends the whole pipeline again.

## Fix

The limit counts only unanswered commands and retryable errors. The latter still count because `FailedKeys` holds 32,768 keys. Other replies are left to the connection's 32 MiB and the shared client buffers.
Those do not count the queue's unused capacity, so it now stays at 32,768 entries or fewer. The pipeline now ends after 13 s, and no write applies twice. Up to 6% of its commands got `TRYAGAIN` for overload, as they did before the fix with distinct keys only.

## Failed attempt

For the remaining cases, a blocked connection that had consumed under 2 MiB in 2 s read on and refused its input. That ended the resends, but a node cannot tell redis-py from a client that reads while it sends.
On a healthy cluster, such a client got `TRYAGAIN` for 343 of 530 writes, and then `OK` for later writes of the same keys, so its repetitions would have been out of order. Without the attempt, all succeed.

## Remaining cases

Behind a slow key, the node still stops reading at a `SCAN`, at 32 MiB (about 160,000 commands), at 32,768 unanswered commands and errors, at the reservation for reads, and without shared memory.
redis-py then resends as before, unless it has `socket_timeout=None`. The expected failures are `input_above_the_size_limit_is_consumed_behind_an_unanswered_write` and `input_after_a_scan_is_consumed_behind_an_unanswered_write`.

## Cost

A pipeline of small commands behind a slow key can hold the connection's whole 32 MiB, instead of about 7 MB.
Several such connections [exhausted the client buffers](redis-waiting-replies-exhaust-buffers.md), so the exemption now ends when a quarter of those is in use.

## Tests

`replies_behind_an_unanswered_write_do_not_count_as_requests`, `incomplete_count_includes_only_unanswered_commands_and_retryable_errors` and `unused_capacity_stays_bounded_while_replies_accumulate_and_leave`.

## Record

- Class: A
- State: Fixed
- State at 0.3.0: Partly fixed. [Row 10](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `replies_behind_an_unanswered_write_do_not_count_as_requests`
- Cost of the fix: Small commands can fill a connection's 32 MiB
