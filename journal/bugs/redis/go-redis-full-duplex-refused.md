# The guard refused a third of go-redis's full-duplex commands

Found by an independent test of the clients, by a model, with go-redis 9.24.1. No release had [this guard](go-redis-resends-long-pipeline.md).

**Symptom.** On a healthy cluster, 100 callers of `AutoPipelineWithOptions({FullDuplex: true})` had 1,772 of 6,157 commands refused.

**Cause.** The guard assumed that go-redis sends only after all replies. From 9.23 it can stream, so the connection always had an unanswered command, and counted as one long pipeline.

**Attempt, reverted.** If `CLIENT SETINFO LIB-VER` was at least 9.23, a pipeline ended whenever the node had admitted all input. All 5,390 commands of one run then succeeded.

A stream and a pipeline on a slow link send the same bytes at the same times, so the rule covered both. It had [failed for go-redis 9.7](lower-case-guard-breaks-other-clients.md), whose timeout of 3 s leaves 0.2 s beside a stalled command.
The guess was that the default timeout of 5 s from 9.22 leaves enough. It does not: [plain pipelines applied twice](go-redis-stream-rule-causes-resend.md) during a stall, which is worse than a refusal.

Counting from the oldest unanswered command was not built: it would refuse a stream's healthy commands during each stall, and a pipeline whose first commands succeed would again exceed its timeout.

**Workaround.** Leave `FullDuplex` off, or use `ONCE` for every write.

## Record

- Class: B
- State: Open
- Test: `full_duplex_stream_of_go_redis_gets_no_refusal`, an expected failure
