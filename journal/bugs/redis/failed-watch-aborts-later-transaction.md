# A failed `WATCH` aborts the next, unrelated transaction on a pooled connection

Found by an independent test of the clients, by a model.

**Symptom.** redis-py's `WATCH` failed during an outage. After the recovery, a pipeline on other keys got a null reply on that pooled connection, and wrote nothing.

**Cause.** The keys of a failed `WATCH` stay watched, so that a transaction behind it never runs unguarded. redis-py sends no `UNWATCH` after such an error.

**Not fixed.** Two fixes were rejected unbuilt, because they turn a false error into a lost update. Forgetting the keys leaves a client unguarded that has not awaited its `WATCH`. Closing the connection makes ioredis reconnect, and send unguarded.
Forgetting them only for a client that has named redis-py, and has got the error before its next command, is untried.

## Record

- Class: C
- State: Open
- Test: `failed_watch_of_redis_py_does_not_guard_the_next_transaction`, which is expected to fail
