# The rule for streams let go-redis apply a plain pipeline twice

Found by an independent test of the fixes, by a model, with go-redis 9.24.1. No release had [that rule](go-redis-full-duplex-refused.md).

**Symptom.** One pipeline of `SET`s, without `FullDuplex`, went over a steady link while three of five nodes were paused. The client resent it and reported success, and the first key had version 2.

| Link, commands, pause | Client's options | Runs with a resend: before the rule | With the rule |
|---|---|---|---|
| 50 Mbit/s, 165,000, 3.5 s | Defaults | 0 of 2 | 3 of 3 |
| 60 Mbit/s, 180,000, 3 s | Defaults | 0 of 3 | 4 of 5 |
| 8 Mbit/s, 4,000 of 1 kB, 9 s | Defaults | 0 of 1 | 2 of 2 |
| 10 Mbit/s, 1,000 of 1 kB, 3.5 s | `ReadTimeout: 3s` | 0 of 1 | 2 of 2 |

**Cause.** For go-redis 9.23 and later, the guard restarted its time whenever the socket was empty, which is frequent on a slow link.
In the first two rows, the stall then blocked the input for a whole 2 s, so the upload exceeded `WriteTimeout`. In the others, the last commands got their deadlines from their own arrival, beyond `ReadTimeout`.

**Fix.** The rule is reverted. For every version, a pipeline ends only when all its input is answered.
In one rerun of the first two rows and two of the last, nothing was resent. The third row [has an older cause too](go-redis-long-upload-resent.md), and is still resent in about half of the runs.

| Option | Why not |
|---|---|
| Count from the first command only once the input is blocked | It leaves the last two rows. |
| Distinguish a stream from a pipeline | Both can send the same bytes at the same times. A wrong guess repeats writes. |

## Record

- Class: A
- State: Fixed
- Test: `stalled_pipeline_of_go_redis_on_a_slow_link_fails_within_3_s_of_its_first_part`
- Cost of the fix: A busy `FullDuplex` stream with writes without `ONCE` [gets refusals again](go-redis-full-duplex-refused.md).
