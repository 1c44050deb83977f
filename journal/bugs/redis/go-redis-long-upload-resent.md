# go-redis resends a pipeline with an upload of over 3 s during a stall

Found by rerunning a script of [another bug](go-redis-stream-rule-causes-resend.md) after its fix, with go-redis 9.24.1 and its defaults. 0.4.0 resends this pipeline too.

**Symptom.** 4,000 `SET`s of 1 kB take 4.1 s at 8 Mbit/s. Three of five nodes pause after 3 s, for 9 s.

| Build | Runs | Resent, as inferred from a duration of 10 s or more | First key has version 2 |
|---|---|---|---|
| Before the rule for streams | 6 | 4 | 2 |
| After its revert | 8 | 4 | 1 |

**Cause**, from the code and the durations. The guard's cutoff ends 3 s after the first command, because it assumes a `WriteTimeout` of 3 s. The remainder then counts as a new pipeline.
If it stalls and reaches the connection's limits, the node stops reading for up to 2 s more, and the upload exceeds the `WriteTimeout` of 5 s.

**Options.** None was built.

| Option | Cost |
|---|---|
| Keep the cutoff until the input pauses | A busy connection would get refusals indefinitely. |
| Keep the cutoff for 5 s from go-redis 9.22 | The connection's other pipelines are refused for 2 s longer. A longer `WriteTimeout` keeps the bug. |

## Record

- Class: A
- State: Open
- Test: `stalled_pipeline_of_go_redis_with_an_upload_of_4_s_is_read_within_5_s`, an expected failure
