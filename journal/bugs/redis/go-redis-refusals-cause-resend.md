# The guard's own errors made go-redis apply writes four times

Found by an independent test of the clients, by a model, with go-redis 9.7.3. No release had [this guard](go-redis-resends-long-pipeline.md).

**Symptom.** 200,000 `SET`s over a steady link of 20 Mbit/s ended in a timeout after 16 s, and the first key had version 4. 0.4.0 applied them once in 2.8 s.

**Cause.** After the cutoff, each command of 33 bytes got an error of 146. Their download exceeded `ReadTimeout`. Refusals for overload are as long.

**Fix.** On a connection of go-redis, only 128 failures a second keep their text, whatever their cause. The others have 11 or 15 bytes, which is less than any command with a key.

| Option | Why not |
|---|---|
| End the pipeline with one line that go-redis cannot parse, and so does not retry | It relies on the parser and the retry rules of each version. 8.11.5 and 9.24.1 then report an error for the applied commands too, and a client that is mistaken for go-redis loses its connection. |
| Shorten only the errors of the cutoff | Refusals for overload and timeouts would still cause the resend. |
| Do not cut off a pipeline that only the link delays | The node cannot see when the client's send has ended. [That rule](lower-case-guard-breaks-other-clients.md) repeated writes during a stall. |

One run each, on five nodes and six busy CPUs:

| Link, commands | Version of the first key before | With the fix |
|---|---|---|
| 20 Mbit/s, 200,000 | 4 | Version 1; 149,953 applied in 2.72 s |
| 50 Mbit/s, 300,000 | 2 | Version 1; 126,494 applied in 2.76 s |
| 100 Mbit/s, 500,000 | 4, with 36 MB of replies per attempt | Version 1; 147,686 applied in 3.26 s, with 4.7 MB of replies |

The last part of each is still refused, although 0.4.0 completed all three.

## Record

- Class: A
- State: Fixed
- Test: `errors_of_a_long_pipeline_of_go_redis_are_smaller_than_its_commands`
- Cost of the fix: Above 128 failures a second, a connection of go-redis gets only their codes.
