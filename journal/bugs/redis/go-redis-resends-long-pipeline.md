# With no fault, go-redis applied a long pipeline's writes up to four times

Found by [a review of the Redis frontend](../../review-of-redis.md), by a model.

**Cause.** go-redis has 3 s for sending a pipeline and 3 s for all its replies, and resends everything after either. The node counted a command's timeout from when it read that command, so a long pipeline had no bound.

**Fix.** On a connection that has named go-redis with `CLIENT SETINFO`, a pipeline with a write without `ONCE` counts as having arrived with its first command. After half of the request timeout the node refuses the rest, and drains the socket.
The admitted commands then have 0.77 s, and the errors about 1 s. A first design refused only at the deadline of 2.77 s, which leaves 0.23 s for up to a million errors; it was not built.

The review's variant, which refuses for every library, would end bulk loads of `redis-cli --pipe` and redis-py, and shared ioredis connections, which are never idle.

A script that emulates those timeouts and resends sent `SET`s to five nodes of a debug build on three busy CPUs, in one run each. go-redis 9 itself was not available, and CI's go-redis 5 never resends.

| Commands | 0.4.0 | With the fix |
|---|---|---|
| 100,000 | 1 attempt | 1 attempt, all applied |
| 400,000 | Not run | 1 attempt: sent in 2.3 s and read in 0.2 s, 213,237 applied |
| 1,000,000 | 4 attempts; the first key had version 3 | 1 attempt: sent in 2.6 s and read in 0.6 s, 214,602 applied, version 1 |

**Without a name.** go-redis before 9.2, or with `DisableIdentity`, sends no `CLIENT SETINFO`. Version 9 starts with `hello` in lower case, as the error in [a user's report](https://github.com/redis/go-redis/issues/2170) shows, so the node takes that for go-redis.
ioredis 6 starts alike, and is told apart by its name, or by the `info` of its ready check. With both switched off it is mistaken, which costs refusals and no data. A go-redis without a name whose first command is `INFO` is missed. `go_redis_9_is_recognized_without_its_name` tests these handshakes, but the real library has not run.

**Remaining.** go-redis 8 has no handshake; `long_pipeline_of_go_redis_without_its_name_is_answered_within_3_s` is expected to fail. These designs were rejected without being built:

| Design | Why not |
|---|---|
| Guard every unnamed client whose commands are in lower case | ioredis without its ready check sends the same bytes. Its shared connection is never idle, and would get refusals every 2 s. |
| Recognize the resend by a hash of its first commands | It can reach another node, or arrive before the first connection's close, and a program may repeat a pipeline on purpose. |
| Close the connection before 3 s | go-redis resends after that too. |

No server can help a pipeline that takes 3 s merely to transfer.

## Record

- Class: A
- State: Partly fixed
- Test: `long_pipeline_of_go_redis_with_a_write_without_an_id_is_answered_within_3_s`
- Cost of the fix: Such a pipeline is cut off after 2 s, also with longer client timeouts, and its connection refuses commands for up to 1 s more. Each go-redis round trip has one more `ioctl`. ioredis 6 without both its name and its ready check gets those refusals too.
