# Slow uploads keep other clients' large writes refused

Found by an independent test of the fix, by a model. It is open.

## How it showed

70 Redis clients uploaded 1 MB values at 30 kB/s to a node with 64 MiB of client buffers. It refused 25 of 25 `SET`s of 1 MB by another client, and none with 20 uploaders.
Before the [fix of the evictions](../redis/redis-small-replies-evict.md), it refused 3 and evicted 61 connections.

Of 12 clients that read nothing and each had 200 queued writes to one key, the node evicted none within 25 s, instead of all. It refused 23 of the 25 `SET`s, instead of 3.

## Cause

A partly received command is charged at its announced size, and `wait_for_stall` accepts 64 KiB in 3 s as progress.
While a connection's input is blocked, `process_commands` also records 64 KiB of progress at each response.

## Why it is open

The earlier rule evicted clients that were transferring, and a Redis library then resends its pipeline, so writes apply twice. A refused write has no effect, and is safe to retry.
No other fix was attempted.

## Test

`slow_uploads_leave_room_for_a_large_write` is the expected failure. The clients with queued writes have none.

## Record

- Class: C
- State: Open at 0.3.0
- Test: `slow_uploads_leave_room_for_a_large_write`
