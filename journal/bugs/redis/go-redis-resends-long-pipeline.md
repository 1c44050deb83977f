# With no fault, go-redis applied a long pipeline's writes up to four times

Found by [a review of the Redis frontend](../../review-of-redis.md), by a model.

**Cause.** go-redis has 3 s for sending a pipeline and 3 s for all its replies, and resends everything after either. The node counted a command's timeout from when it read that command, so a long pipeline had no bound.

**Fix.** On a connection that has named go-redis with `CLIENT SETINFO`, a pipeline with a write without `ONCE` counts as having arrived with its first command. After half of the request timeout the node refuses the rest, and drains the socket.
The admitted commands then have 0.77 s, and the errors about 1 s. A first design refused only at the deadline of 2.77 s, which leaves 0.23 s for up to a million errors; it was not built.

The review's variant, which refuses for every library, would end bulk loads of `redis-cli --pipe` and redis-py, and shared ioredis connections, which are never idle.

A script that emulates those timeouts and resends sent `SET`s to five nodes of a debug build on three busy CPUs, in one run each. CI's go-redis 5 never resends.

| Commands | 0.4.0 | With the fix |
|---|---|---|
| 100,000 | 1 attempt | 1 attempt, all applied |
| 400,000 | Not run | 1 attempt: sent in 2.3 s and read in 0.2 s, 213,237 applied |
| 1,000,000 | 4 attempts; the first key had version 3 | 1 attempt: sent in 2.6 s and read in 0.6 s, 214,602 applied, version 1 |

**Without a name.** go-redis before 9.2, or with `DisableIdentity`, sends no `CLIENT SETINFO`, and before 9 no handshake at all. All versions send their commands in lower case. So does ioredis, which by default sends its name or the `info` of its ready check.
An unnamed client is guarded only if it starts with `hello` in lower case, without a following `info`. go-redis 8 is therefore not guarded.
The commit "Guard go-redis 8 against resends, and forget redis-py's failed WATCH" guarded every unnamed client that starts in lower case, and [was undone](lower-case-guard-breaks-other-clients.md).

The real libraries, built from their sources, sent an `INCR` and 1,000,000 `SET`s to five nodes with wide-area delays, on six busy CPUs. ioredis had 200 concurrent callers for 7 s, without its name and its ready check. Each cell is one run.

| Client | Guard by the handshake (current) | Guard for lower case (undone) |
|---|---|---|
| go-redis 9.17.0 | `INCR` once; 201,660 commands applied | Once; 257,060 |
| go-redis 9.7.3 with `DisableIdentity` | Once; 196,193 | Once; 249,869 |
| go-redis 8.11.5 | **Four times**, and a timeout after 12.2 s | Once; 239,892 |
| ioredis 6 | 7,287 applied, **3,600 errors** | 10,631 applied, no error |
| ioredis 5.4 | 10,125 applied, no error | 11,009 applied, no error |

**What no server can prevent.** Let a pipeline start with a write, and let the network pause after it. The node sees the same bytes at the same times as from a client that sends that write alone, and later a second pipeline.
It must apply the write and answer it, or no single write would work. If the pause exceeds the client's timeout, the resend follows whatever the node does, and equals a second write, which must apply.
With a shorter pause, only the remaining time is left for the rest. To be safe for every pause, the node would have to refuse at once all that needs a round trip in the 3 s after any write.
Redis 8.8 has the same result: go-redis 9.7.3 and 9.17.0 sent two commands with a pause of 3.2 s between them, and the `INCR` applied four times. Without the pause it applied once.
`long_pipeline_of_go_redis_with_a_pause_of_1_s_is_answered_within_3_s` is the expected failure.
Those of an unnamed client are `long_pipeline_of_go_redis_without_its_name_is_answered_within_3_s` and `long_pipeline_of_go_redis_without_its_name_in_upper_case_is_answered_within_3_s`.

These designs were rejected without being built:

| Design | Why not |
|---|---|
| Guard a client that starts with `info`, or in upper case | ioredis 5.4 with its defaults, and `redis-cli --pipe`, send the same bytes, and their bulk loads would be refused. So a go-redis without a name that starts like them is missed. |
| Recognize the resend by a hash of its first commands | It can reach another node, or arrive before the first connection's close, and a program may repeat a pipeline on purpose. |
| Close the connection before 3 s | go-redis resends after that too. |

No server can help a pipeline that takes 3 s merely to transfer.

## Record

- Class: A
- State: Partly fixed
- Test: `long_pipeline_of_go_redis_with_a_write_without_an_id_is_answered_within_3_s`
- Cost of the fix: Such a pipeline is cut off after 2 s, also with longer client timeouts, and its connection refuses commands for up to 1 s more. Each go-redis round trip has one more `ioctl`.
