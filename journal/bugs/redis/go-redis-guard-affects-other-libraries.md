# The guards against resends refuse other libraries' commands, and miss a longer pause

Found by an independent test of [the earlier fix](go-redis-guard-resets-at-pause.md), by a model, with a script in place of go-redis.

| Case | Cause | State |
|---|---|---|
| ioredis 5 without its client info got refusals after the application sent `hello` | `hello` identified go-redis at any time | Fixed: it counts only as the first command |
| ioredis 6 without client info and ready check gets refusals for 1 s of every 3 | Its handshake then looks like that of go-redis | Fixed with a token, by the case of its option `AUTH`. Otherwise open: [a weaker guard](lower-case-guard-breaks-other-clients.md) let go-redis repeat writes. Without a password, both send the same `hello 3`. `busy_connection_that_looks_like_go_redis_gets_no_refusal` is the expected failure. |
| After one `SET`, a quarter of 300,000 pipelined reads of redis-py are refused at a round trip of 260 ms | A write counts for its connection's next 6 s | Kept and documented. Undoing it would let a pause repeat a write. |
| A pause of 0.3 s or more between two commands still applies a go-redis write four times | The node cannot tell that pause from the time between two pipelines | [No server can prevent it](go-redis-resends-long-pipeline.md) for every pause. |

## Record

- Class: A
- State: Partly fixed
- Test: `go_redis_9_is_recognized_without_its_name`
- Cost of the fix: go-redis without its name is unguarded if `hello` is not its first command, or has `AUTH` in upper case. Its own handshake does neither.
