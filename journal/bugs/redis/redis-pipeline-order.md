# A pipelined command ran behind a failed one on its key

Row FA19. Found by three independent tests, of a checked record, of the clients and of other stores' bug reports, by models.

## How it showed

In `SET k first`, many other commands, `SET k second`, the first write got `TRYAGAIN` or `UNKNOWN` and the second `OK`. The client's resend, or the node's own late
forward, then replaced the confirmed value. A `DEL` also ran behind a `GET` whose reply was discarded.

## Cause

Only the commands that were already in the key's queue were refused, and the failure was then forgotten. The rule did not see commands that were still in the
input, a reply that was replaced by an error, or a command that was discarded for lack of memory. And nothing stopped an unknown write from executing later.

## Fix

Every `TRYAGAIN` and `UNKNOWN` reply records its key in `FailedKeys`, and a command on such a key is refused at its admission. The error is held until the input
has paused for 100 ms between two commands, and the key is released as the error leaves. So a command that is refused was sent before the error could be read, and
the client's answer to the error is not refused. If the connection is at its limits, the errors leave at once, and the keys stay refused until such a pause.

One function, `ErrorRelease::apply_rules`, decides when errors leave, when a drain starts and when keys are released. It runs before every wait of the connection, and the
branches of that wait decide nothing.

The generated ID of an unknown write goes to `UnresolvedIds`. The connection's next command on the key waits for its resolution, and is refused if that fails.

RESP has no way to tell whether a client has read a reply. A client that pauses for 100 ms inside a pipeline, or sends for over a second with moments of empty input,
and does not read meanwhile, still looks like one that has seen the error. No rule on the node can separate the two: a client that read the error and gave up on the
command sends the same bytes at the same times, and it must be able to use the key again. The expected failure is `tests/known_issues/clients/redis_client_pauses_in_pipeline.py`.

A drain keeps three invariants:

1. It ends, and releases the keys, only after 100 ms without input, or after a wait of 1 s for such a pause. If the input is never empty, it ends after 10 s.
2. It sends no error while a command is unanswered, unless the connection is at its limits. So a key's errors leave together.
3. It sends a reply at least every 4.7 s. To keep the second invariant too, it fails the running commands after 4.4 s, and discards their late responses.

## Failed attempts

Independent tests of the fixes, by models, found these:

| Attempt | Fault | Now |
|---|---|---|
| Release a key once its last error can leave | On a shared connection, a busy key always had a refusal behind an unanswered command, and stayed refused indefinitely. | If a key's errors cannot leave together, the connection refuses all commands until the admitted ones are answered, and then releases every key. The test is `refusal_behind_an_unanswered_command_drains_the_pipeline_before_its_key_is_released`. |
| Release it with its first error | A new write overtook a refusal that was still held. | The same |
| At most 32,768 unresolved IDs | All writes were refused for minutes after an outage. | They only count as the connection's memory. The test is `many_unknown_writes_stop_no_later_one`. |
| That memory counted as a stall | An idle connection was closed after 60 s. | It stays open. The test is `idle_connection_with_many_unknown_writes_stays_open`. |
| Hold errors for up to 1 s during a drain too | With the request timeout that made 5 s without a reply, so redis-py sent the whole pipeline again, up to ten times. | Invariant 3. The tests are `drain_fails_the_running_commands_before_the_timeout_of_a_silent_client` and `drain_of_a_connection_without_pauses_keeps_the_reply_deadline_and_ends`. |
| Hold no error during a drain | The resend of a key's first command was refused behind its second one, so the errors, and then the writes, were reversed. | Invariant 2. The test is `errors_of_a_key_leave_together_if_the_running_command_ends_in_time`. |
| Hold errors for 4.7 s, and let the drain continue | A longer drain reversed the writes in the same way. | Invariant 3 |
| Release all keys as soon as a drain ends | The first part of a later pipeline was refused, and the rest ran. | Invariant 1. The test is `end_of_a_drain_releases_no_key_inside_a_pipeline`. |
| Take a pending read for a silent client | After a pause of the node, Tokio fired the timer before it saw the input, and a `DEL` ran behind a failed `GET`. | The connection asks the kernel before it releases a key. The test is `pause_of_the_node_does_not_end_the_pipeline`. |
| Run a command after a resolution of any duration | By reading, the two could take 8 s without a reply. | After a resolution of over 0.8 s the command gets `TRYAGAIN`. The test is `command_is_refused_after_a_slow_resolution_and_its_repetition_runs`. |
| Send errors by the clock, and start a drain in the timer's branch | Another event or a partial command at the deadline sent a key's first error before the drain began. 11 of 18 busy connections reversed two writes. | One function decides both. The tests are `partial_command_at_the_error_deadline_does_not_separate_the_errors_of_a_key` and `repeated_writes_succeed_in_their_order_on_random_schedules`. |
| Count the reservation for reads as a limit | A pipeline of 54 KB sent a key's errors apart. | The connection drains and reads on, since a refusal needs no reservation. The test is `reservation_for_reads_does_not_separate_the_errors_of_a_key`. |
| Count only the time in which the connection reads | With 300 callers of large reads, a key stayed refused for as long as the load lasted. | The wait also runs at the limits, and a refusal after it starts a drain. The test is `key_in_use_is_released_although_the_input_is_never_empty`. |
| Ask only the kernel for input | By reading, a partial TLS record counted as a pause. | `TlsSocket` tracks the record boundaries. The test is `partial_tls_record_is_unread_input`. |
| Ask twice for the connection's capacity | By reading, memory that another thread freed in between let a reply pass those of refused commands. | It asks once. No test can place that race. |

## Rejected

| Option | Why not |
|---|---|
| Release the key when the error is written and the socket is empty | A client's pipeline arrives in pieces, and a quick resend would be refused |
| Close the connection after an error | redis-py and ioredis then send the whole pipeline again |
| Run a read whose key's resolution a full replica refuses | The client would take the old value as proof that its write never executes. The key stays refused on that connection for up to 4 minutes; the expected failure is `key_is_readable_after_an_unknown_write_while_a_replica_is_exhausted`. |
| Refuse the key for a fixed time | A resent pipeline can straddle the end of that time, and is then reordered in the same way |
| Refuse the key until the failed command is sent again | A client that gives up on the command could never use the key on a pooled connection |

## Tests

`key_stays_refused_until_its_error_is_released`, `error_behind_an_unanswered_command_is_not_released`, `write_does_not_run_behind_a_discarded_value`,
`generated_id_of_an_unknown_write_is_resolved_before_the_next_command`, and on a real node `incomplete_commands_exhaust_only_the_shared_memory`.

## Cost

An immediate `TRYAGAIN` takes 100 ms, and up to 1 s on a connection that never pauses; the replies behind it wait too. While a shared connection drains, it refuses commands on other keys too, for up to 1 s after the last running command. A pipeline with many unanswered reads, or one that keeps its socket full and uses a failed key again, loses its remainder to a drain, for up to 10 s. A drain that times out fails commands on healthy ranges. The first command on a key after an unknown
write takes one more round trip.

## Record

- Class: A
- State: Promise changed
- State at 0.3.0: Partly fixed. [Row 12](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `refusal_behind_an_unanswered_command_drains_the_pipeline_before_its_key_is_released`
- Cost of the fix: An immediate `TRYAGAIN` takes 100 ms, and up to 1 s on a connection that never pauses; the replies behind it wait too
- ID in the customer's list: FA19
