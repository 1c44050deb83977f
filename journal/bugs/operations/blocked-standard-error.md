# A blocked standard error stopped the node

Row FB20. Found by an independent test of other stores' bug reports, by a model.

## How it showed

When the reader of two nodes' logs had stopped, the next log line, which any peer's failure causes, blocked their core threads. A range with four running
replicas had no majority, and SIGTERM had no effect.

## Cause

Every thread wrote its own log lines with a blocking call.

## Fix

One thread writes them, from a queue of 1 MiB. Further lines are dropped and counted. A thread waits up to 20 ms for its own line, and only if the queue was empty.
The message of a panic is still written directly.

## Rejected

`tracing_appender::non_blocking` never waits, so a kill or a panic would normally lose the last lines, which explain it.

## Test

`node_with_a_blocked_standard_error_answers_and_ends_at_sigterm`.

## Cost

One more thread per node, and an exit takes 2 s while the log is blocked.

## Record

- Class: B
- State: Fixed
- Test: `node_with_a_blocked_standard_error_answers_and_ends_at_sigterm`
- Cost of the fix: One more thread per node, and an exit takes 2 s while the log is blocked
- ID in the customer's list: FB20
