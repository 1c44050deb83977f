# The guard refused a third of go-redis's full-duplex commands

Found by an independent test of the clients, by a model, with go-redis 9.24.1. No release had [this guard](go-redis-resends-long-pipeline.md).

**Symptom.** On a healthy cluster, 100 callers of `AutoPipelineWithOptions({FullDuplex: true})` had 1,772 of 6,157 commands refused.

**Cause.** The guard assumed that go-redis sends only after all replies. From 9.23 it can stream, so the connection always had an unanswered command, and counted as one long pipeline.

**Fix.** If `CLIENT SETINFO LIB-VER` is at least 9.23, a pipeline ends whenever the node has admitted all input. Such a client is cut off only after the node has been behind for 2 s.

A stream and a pipeline on a slow link send the same bytes at the same times, so the rule must cover both. It [failed for go-redis 9.7](lower-case-guard-breaks-other-clients.md), whose timeout of 3 s leaves 0.2 s beside a stalled command.
The default timeout is 5 s from 9.22, which leaves 2.2 s. Counting from the oldest unanswered command was not built: it would refuse a stream's healthy commands during each stall.

With the fix, all 5,390 commands of one run succeeded.

**Remaining.** With `DisableIdentity` the node sees no version, and still refuses a stream. The expected failure is `busy_connection_that_looks_like_go_redis_gets_no_refusal`.

## Record

- Class: B
- State: Partly fixed
- Test: `full_duplex_stream_of_go_redis_gets_no_refusal`
- Cost of the fix: A pipeline of 9.23 or later is resent if a command reaches its timeout and the transfer after the client's send takes over 2.2 s. Each batch of its commands has one more `ioctl`.
