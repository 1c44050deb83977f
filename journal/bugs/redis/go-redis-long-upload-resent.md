# go-redis resends a pipeline with an upload of over 3 s during a stall

Found by rerunning a script of [another bug](go-redis-stream-rule-causes-resend.md) after its fix, with go-redis 9.24.1 and its defaults. 0.4.0 resends this pipeline too.

**Symptom.** 4,000 `SET`s of 1 kB take 4.1 s at 8 Mbit/s. Three of five nodes pause after 3 s, for 9 s.

| Build | Runs | Resent, as inferred from a duration of 10 s or more | First key has version 2 |
|---|---|---|---|
| Before the rule for streams | 6 | 4 | 2 |
| After its revert | 8 | 4 | 1 |

**Cause.** The guard's cutoff ends 3 s after the first command. Once the socket is empty between two commands, the remainder counts as a new pipeline, and the stall delays it by up to 2.8 s more.
Whether a read ends there is chance, hence half of the runs.

**Attempt, reverted.** It [made go-redis resend on a healthy cluster](go-redis-withheld-replies-cause-resend.md), and [did not apply within one region](go-redis-guard-resets-in-one-region.md).
The cutoff lasted until the input paused for 125 ms, and at most 10 s, after which both timeouts of 5 s have passed. A busy connection would never pause, because refusals are fast.
So once input followed the last reply without a pause, the node withheld the replies to the latest input until a pause. A client that awaited its replies then caused one. Earlier replies left every 250 ms.

| Option | Why not |
|---|---|
| Keep the cutoff until a pause, and withhold nothing | A busy connection would get refusals for all 10 s. |
| Keep the cutoff for 5 s from go-redis 9.22 | A longer upload keeps the bug, and the connection's other pipelines are refused for 2 s longer. |
| Withhold from 3 s on in every cut-off pipeline, until a pause of 250 ms | Built first. It ended the resends in 17 of 17 runs, but delayed every long upload. go-redis 9.7.3 then resent a pipeline near its `ReadTimeout` on a healthy cluster, in one run at 12 Mbit/s. |

The attempt withheld replies only where the node otherwise admits the remainder. The wrong guess was that the pause only replaces a write's round trip.

| Client, link, `SET`s | Fault | Resent before | With the attempt |
|---|---|---|---|
| 9.24.1, 8 Mbit/s, 4,000 of 1 kB | The stall | 3 of 8 | 0 of 12 |
| The same, through a proxy that forwards whole commands | The stall | 0 of 3, but 5.8 s | 0 of 3, in 4.4 to 4.8 s |
| The same with 6,000 | The stall | 1 of 1 | 0 of 1 |
| 9.7.3, 12 Mbit/s, 200,000 | None | 0 of 6, in 4.6 to 4.9 s | 0 of 6, in 4.6 to 4.7 s |
| 9.7.3, 11 Mbit/s, 200,000, whose buffered part takes about `ReadTimeout` | None | 7 of 8 | 6 of 8 |

The scripts of the guard's earlier bugs were rerun once each: the other stalls, the slow links, the unnamed client and `redis-cli --pipe`. None resent or lost a command. `FullDuplex` with 100 callers had 32% refusals, against 39% before.

A stream that never paused was refused for 8 s of every 10, instead of 1 of 3.

## Record

- Class: A
- State: Open
- Test: `stalled_pipeline_of_go_redis_with_an_upload_of_4_s_is_read_within_5_s`, an expected failure
