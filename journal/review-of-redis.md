# Review of the Redis frontend, and of five rows' arguments

By a model that wrote none of the reviewed code. The verdicts are model-labelled. Nobody else has checked the three fixes below.

## Finds

| Find | Seen | Fix and test |
|---|---|---|
| go-redis repeated healthy writes when another range had no majority | go-redis 9.7.3 at its defaults, with 601 healthy `SET`s and 200 `SET ... GET`s of a stalled or slow range: versions 2,400 and 4. A new connection admits 128 commands that return a value, and each further part got a new timeout. | After a failure, up to 2 MiB of unread commands count as having arrived when reading stopped. Versions are 600 and 1, after 2.8 s, also with 5,000 stalled commands. `pipeline_above_the_read_limit_fails_within_3_s` |
| `EXECABORT` denied the effect of an applied transaction | A resend of `ONCE id EXEC` with a 1 MB value, while the client buffers were full. The counter was 1. | It gets `UNKNOWN`. `transaction_with_a_discarded_command_does_not_deny_an_earlier_effect` |
| `export` through a copy with the same name returned the original's data, with status 0 | On one and on three nodes. `get` through that endpoint returned the copy's value. `backup`, which reads the same addresses, also had status 0. | The client refuses a node list that gives the endpoint's ID to another running process. `write_for_a_copy_with_the_same_name_*` |

The first two tests were seen failing without their fixes. The third fault was seen with a script before the fix, and its test ran only with the fix.

For the first, two designs were rejected unbuilt. Always counting the unread time would fail a healthy pipeline that needs over 2.8 s, such as 100,000 writes of one key.
Refusing all unread input after a failure would end a bulk load at its first error. A first version applied the rule only behind a write without an ID, and failed the test's case with the write last.

CI could not see that fault: Debian's go-redis 5 resends no pipeline after a read timeout, whatever `MaxRetries` is. This review built 9.7.3 from a stored snapshot of its repository, without `ring.go`, which has its only dependencies.

**Not fixed.**

- Transactions with a common key take a round trip each on one connection. Of 100 concurrent ones on a shared ioredis connection, 23 succeeded, or 34 under `ONCE`. The others got `UNKNOWN`, and the counters were right. 500 on distinct keys took 0.36 s.
  Merging them would help only those without an ID, and counters need one by default. A fix belongs in the origin.
- go-redis still resends a pipeline whose parts together take over its timeout. With default limits, overload and faults, that happened to a pipeline of 8,000 commands, about 60% of which return a value.

## What ran

`pipeline-on-one-key.py` passed in 0.24 s. With redis-py, ioredis, go-redis 5 and go-redis 9.7.3, 600 writes of one key and six of others applied once in 0.25 s, which is two round trips.

**Faults.** Ten nodes with wide-area delays and six ranges, under kills, stops, pauses and isolations of up to five nodes, and protocol switches. Each ordered write returned its predecessor, on nodes that were isolated but never stopped.
`ONCE` pipelines, transfers (`EXEC`, `COMMIT`, `WATCH` loops) and `MGET`s also used the failing nodes. The checker compared order, counters, `RESOLVE` of each pipelined `ONCE INCR`, each snapshot's sum, receipts against replies and balances, and expiry.

| Runs | Ordered commands | `ONCE` | Transfers | `MGET` | Faults | Violations |
|---|---|---|---|---|---|---|
| 3 without overload | 423,527 | 45,755 | 9,298 | 4,032 | 43 | None |
| 2 with overload | 907,408 | 21,155 | 3,899 | 1,395 | 22 | None. In one, 10 pipelines that exceeded go-redis's timeout were not checked. |
| 3 with overload, before that exclusion | 1,232,165 | 29,814 | 5,494 | 1,938 | 32 | Order, and counters with version 9. The printed ones were all on go-redis's plain keys. Two runs had `max_requests_per_connection = 300`, and one of them, repeated with the exclusion, is in the row above. |

A control with plain writes on failing nodes and an incomplete `WATCH` failed the checks of order, counters, snapshots and balances. Two earlier runs had false alarms from go-redis 5: it reports an error of `EXEC` only
as the result of `Exec`, and after an error reply and a timeout it reuses the connection with its unread replies. With the driver corrected, both seeds passed.

**Against Redis 8.8.** 4,201 random cases on three ranges, through two nodes and in all three protocols, had no difference: 1,421 `WATCH`es with another client's commands, 685 `COMMIT`s against an emulation,
677 `EXEC`s, 702 pipelines and 716 retries under `ONCE`. `COMMIT` accepts a `SET` with a past deadline that changes nothing, which the comparison allowed.

## Arguments

| Argument | Verdict |
|---|---|
| A resent write without an ID; a resent read; a command that is read after an error; an exit with unread errors | Right: the bytes are those of a program that means them. |
| No server can prevent go-redis's resend | Right for a pipeline of any length, and now in the manual with its consequence. It did not cover the first find, which a refusal prevents. The remaining case could be refused too, at the price of failing every pipeline above 2.8 s for the other libraries. |
| Row 2 | Right, by reading: one node has no evidence. |
| Rows 17 and 18 | The step works. After a removal by 0.3.0 (`--drop-fingerprints`), by format 3 and by format 2, and an upgrade of stopped nodes, the retry and a new permanent ID were refused. After `reopen` the new one applied once. |
| Row 26 | Wrong as written; see the third find. It holds while the original's process with the endpoint's ID is stopped or unreachable. |
| Row 28 | The classification is right, because every holder has lost the write. The argument was too strong: the import could watch the other holders for restarts. A rollback can follow any last check, which the manual now says. By reading, and its tests. |
| A salvage from an older copy | Right. An older copy with a stale directory had status 1, and `restore` refused it. |

## Changed tests since 0.3.0

| Tests | Verdict |
|---|---|
| 18 removed tests of drains, pauses and released errors | They tested the ended promise. `commands_on_a_key_take_effect_in_the_order_sent_or_never` and `unknown_write_is_cancelled_*` test the new one. Judged by their names. |
| Three removed expected failures, `input_above_*` and `small_pipeline_*` | The two `*_block_the_sender*` tests replace them. None has the ten competing loaders. |
| `many_unknown_writes_*`, `uninitialized_node_*` | Renamed |
| `incomplete_commands_exhaust_*`, `shutdown_does_not_separate_*` | Weaker only where the promise has changed: a later command, or another key, may run. |
| `client_that_reads_only_after_*`, `input_after_a_scan_*`, `refuses_commands_behind_*`, `refusal_without_the_record_*`, `idle_connection_*` | Stricter |
| The others in `crates/resp`, and the refusals of what now works | As strict |
| `test_differential.py` | It tolerates differences only in integers of the deadlines' range, and a second test compares deadlines exactly. |
| `run_booking_during_removal`, `removed_ids_stay_expired_*`, `retry_without_a_fingerprint_*`; the renamed `sealer_that_missed_*` | Stricter; the same body |
| The simulated operator confirms after `closing_awaits_move_target` | It follows the new rule, but is wider: any departed machine suffices, not only a target. A needless wait could pass then. |
| `handover_refuses_streams_and_serves_unary_calls` | As strict for the new rule. No gRPC process test has a refused unary call during a shutdown. |
| `test_voyage.py` | As strict for one transaction, with exact counts. |

This review changed two assertions from `EXECABORT` to a refused write, in `incomplete_commands_exhaust_*` and `open_transaction_stays_within_*`.

## Not tried

TLS, mixed versions, holds under faults, node-redis, go-redis 9.22 or later, and the diff of `recorded_formats`.
