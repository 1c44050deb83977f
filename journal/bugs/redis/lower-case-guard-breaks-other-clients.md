# The guard for go-redis 8 cut off bulk loads, and let go-redis 9 repeat writes

Found by an independent test of the fixes, by a model, with a script in place of go-redis. No release had this guard.

| Symptom | Cause | After the undo, one run each on five nodes |
|---|---|---|
| `redis-cli --pipe` stored 208,457 of 400,000 keys from a file in lower case, and hung for 30 s | Every unnamed client that started in lower case counted as go-redis | All are stored |
| An unnamed go-redis 9 applied 1,000 `SET`s twice, on a slow link during a stall of 3.5 s | To spare ioredis, an unnamed client's pipeline ended at each empty socket, so its timeout counted from a late segment | All replies within 2.77 s, and every version is 1 |

**Fix.** The guard again needs go-redis's name or its handshake, and a pipeline ends only with its last reply. The options were:

| Rule for an unnamed client | go-redis 8 | Unnamed go-redis 9 | Bulk load in lower case | ioredis 6 without its name and ready check |
|---|---|---|---|---|
| `hello` without `info` (chosen) | Repeats writes, as in 0.4.0 | Guarded | Works | Refusals |
| Any start in lower case, until an empty socket (undone) | Guarded on a fast link | Guarded on a fast link | Refused | Works |
| The first rule, and the second one for the others (not built) | Guarded on a fast link | Guarded | Refused | Refusals |
| No guess (not built) | Repeats writes | Repeats writes | Works | Works |

Without a token, go-redis 8 and `redis-cli --pipe` can send the same bytes, so no rule serves both. A load that 0.4.0 completes must keep working, and the manual tells users of go-redis 8 to turn its retries off.
Likewise for go-redis 9 and ioredis 6: there a refusal is better than a repeated write, and it takes two options that are not the defaults.

This file first claimed that for all connections. An independent test of the clients, by a model, captured the first commands with a token, and they differ:

| Clients | First commands | Result |
|---|---|---|
| go-redis 9.7.3 and ioredis 6.2 | `hello 3 auth` and `hello 3 AUTH` | The node now tells them apart. |
| go-redis 8.11.5 and `redis-cli --pipe` 8.8 | `auth` and `AUTH` | Not used. ioredis 5 also sends `auth`, so without its name and ready check its bulk loads would be refused, which 0.4.0 completes. |

The chosen rule still tests the case of one command. Without that, it would also cut off the unnamed clients that send `HELLO`.

## Record

- Class: A
- State: Fixed
- Test: `long_bulk_load_in_lower_case_gets_no_refusal`, `stalled_pipeline_of_go_redis_9_without_its_name_fails_within_3_s_of_its_first_part`
- Cost of the fix: [go-redis 8](go-redis-resends-long-pipeline.md) and [ioredis 6](go-redis-guard-affects-other-libraries.md) have their known issues again.
