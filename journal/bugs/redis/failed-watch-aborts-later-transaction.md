# A failed `WATCH` aborts the next, unrelated transaction on a pooled connection

Found by an independent test of the clients, by a model.

**Symptom.** redis-py's `WATCH` failed during an outage. After the recovery, a pipeline on other keys got a null reply on that pooled connection, and wrote nothing.

**Cause.** The keys of a failed `WATCH` stay watched, so that a transaction behind it never runs unguarded. redis-py sends no `UNWATCH` after such an error.

**Fix.** A connection that has named redis-py forgets the keys of a failed or refused `WATCH`, if the error is its last reply and its socket has no further input. That library awaits each `WATCH`, and raises its error.
Doing so for every client would leave one unguarded that has not awaited its `WATCH`. Closing the connection makes ioredis reconnect, and send unguarded.

**Remaining.** An independent test of the fixes, by a model, showed the symptom with redis-py 4.6.0, which sends no name. Its bytes are those of a client that ignores the reply to `WATCH`, and sends its transaction later.
Forgetting the keys would turn an abort without effect into that client's lost update, so it still needs `UNWATCH`. `failed_watch_of_redis_py_4_does_not_guard_the_next_transaction` is the expected failure.

## Record

- Class: C
- State: Partly fixed
- Test: `failed_watch_of_redis_py_does_not_guard_the_next_transaction`
- Cost of the fix: A program that catches the error of `WATCH` and continues has no guard, as in Redis.
