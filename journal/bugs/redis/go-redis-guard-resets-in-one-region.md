# In one region, go-redis resends a steady upload during a stall

Found by an independent test of the Redis clients, by a model, with go-redis 9.24.1 and its defaults. 0.4.0 resends this pipeline too.

**Symptom.** About 15,000 small `SET`s take 4.2 s at 1 Mbit/s, with gaps of under 40 ms. Three of five nodes pause after 3.2 s, for 2.5 s.

| Case | Runs with repeated writes |
|---|---|
| No delays between the nodes | 6 of 6, with 8,810 to 13,988 keys at version 2 |
| Five regions, with [a change that was reverted](go-redis-long-upload-resent.md) | 0 of 2 |
| No stall | 0 of 1 |

**Cause**, from the code and the durations. A packet ends between two commands, and all its writes commit before the next one arrives. All input is then answered, so the guard starts a new pipeline, and never reaches its cutoff.
The stalled commands get their deadlines from the latest start, beyond `ReadTimeout`. Unlike [a pause of the network](go-redis-resends-long-pipeline.md), the gap need only exceed one commit.

**Options.** None was built. The node receives the same bytes at the same times from a healthy connection that sends short pipelines in a loop, so each option affects that connection too.

| Option | Cost |
|---|---|
| Start a new pipeline only after a minimum gap | Such a connection gets refusals after 2 s. |
| Limit the deadlines to 4.7 s after the last gap of 125 ms | Its commands shortly before that time get almost no timeout, and end as `UNKNOWN` on a healthy cluster. |

## Record

- Class: A
- State: Open
- Test: `upload_of_go_redis_with_fast_commits_is_answered_within_5_s`, an expected failure
