# The guards against resends refuse other libraries' commands, and miss a longer pause

Found by an independent test of [the earlier fix](go-redis-guard-resets-at-pause.md), by a model, with a script in place of go-redis.

| Case | Cause | State |
|---|---|---|
| ioredis 5 without its client info got refusals after the application sent `hello` | `hello` identified go-redis at any time | Fixed: it counts only as the first command |
| ioredis 6 without client info and ready check gets refusals for 1 s of every 3 | Its handshake then looks like that of go-redis | Open. Telling them apart by `auth` in lower case needs the real go-redis 9, which could not be installed. |
| After one `SET`, a quarter of 300,000 pipelined reads of redis-py are refused at a round trip of 260 ms | A write counts for its connection's next 6 s | Kept and documented. Undoing it would let a pause repeat a write. |
| A pause of 0.3 s or more between two commands still applies a go-redis write four times | The node cannot tell that pause from the time between two pipelines | Open, not tried. Counting from the earlier write would refuse every busy connection. |

The open cases have no expected failure yet.

## Record

- Class: A
- State: Partly fixed
- Test: `go_redis_9_is_recognized_without_its_name`
