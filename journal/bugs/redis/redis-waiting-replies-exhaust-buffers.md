# Other connections' waiting replies made redis-py resend a small pipeline

Found by an independent test of the fix, by a model. It was a regression of [that fix](redis-backpressure-resend.md).

## How it showed

On three nodes with a round trip of 200 ms, several connections each sent 600 `SET`s of one key and 150,000 of distinct keys: 5 with a `max_data_bytes` of 512 MiB, or 14 with the defaults.
Another redis-py pipeline of 30,060 commands then timed out and was sent again. A key that it set once had version 2 or 3.

## Cause

Replies behind a slow key no longer counted towards `max_requests_per_connection`, so each connection held up to 30 MiB instead of 6.5 MiB. Those replies await the node and are never evicted.
They filled the shared client buffers, and the node stopped reading the small pipeline.

## Fix

The replies are exempt only while less than a quarter of the client buffers is in use. So the exemption adds at most about that quarter, for any number of connections.

## Cost

From that quarter on, a pipeline of more than 32,768 commands behind a slow key can make redis-py resend it, as before the earlier fix. The quarter is 64 MiB by default.
With a `max_data_bytes` of 512 MiB it is 16 MiB, which one connection reaches alone at about 80,000 commands. Enough connections of 6.5 MiB each still fill the buffers.

## Tests

`waiting_replies_leave_shared_memory_for_another_pipeline` fails without the fix. The expected failure `input_above_a_quarter_of_the_budget_is_consumed_behind_an_unanswered_write` shows the cost.

**Remaining.** An independent test of the fix, by a model, saw the resend again with 8 loading connections and `max_data_bytes` of 512 MiB.
The expected failure `small_pipeline_is_consumed_beside_many_large_ones` shows the unread input with 10 such connections.
The exemption of waiting replies stays, because without it one connection alone causes resends with the default settings.

## Record

- Class: A
- State: Fixed
- State at 0.3.0: Partly fixed. [Row 11](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `waiting_replies_leave_shared_memory_for_another_pipeline`
- Cost of the fix: With a quarter of the client buffers in use, pipelines above 32,768 commands can be resent
