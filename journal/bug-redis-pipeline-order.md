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

The generated ID of an unknown write goes to `UnresolvedIds`. The connection's next command on the key waits for its resolution, and is refused if that fails.

RESP has no way to tell whether a client has read a reply. A client that pauses for 100 ms inside a pipeline, or sends for over a second with moments of empty input,
and does not read meanwhile, still looks like one that has seen the error.

## Failed attempts

Two independent tests of the fixes, by models, found these:

| Attempt | Fault | Now |
|---|---|---|
| Release a key once its last error can leave | On a shared connection, a busy key always had a refusal behind an unanswered command, and stayed refused indefinitely. | If a key's errors cannot leave together, the connection refuses all commands until the admitted ones are answered, and then releases every key. The test is `refusal_behind_an_unanswered_command_drains_the_pipeline_before_its_key_is_released`. |
| Release it with its first error | A new write overtook a refusal that was still held. | The same |
| At most 32,768 unresolved IDs | All writes were refused for minutes after an outage. | They only count as the connection's memory. The test is `many_unknown_writes_stop_no_later_one`. |
| That memory counted as a stall | An idle connection was closed after 60 s. | It stays open. Only the tester's script has checked that. |

## Rejected

| Option | Why not |
|---|---|
| Release the key when the error is written and the socket is empty | A client's pipeline arrives in pieces, and a quick resend would be refused |
| Refuse the key for a fixed time | A resent pipeline can straddle the end of that time, and is then reordered in the same way |
| Refuse the key until the failed command is sent again | A client that gives up on the command could never use the key on a pooled connection |

## Tests

`key_stays_refused_until_its_error_is_released`, `error_behind_an_unanswered_command_is_not_released`, `write_does_not_run_behind_a_discarded_value`,
`generated_id_of_an_unknown_write_is_resolved_before_the_next_command`, and on a real node `incomplete_commands_exhaust_only_the_shared_memory`.

## Cost

An immediate `TRYAGAIN` takes 100 ms, and up to 1 s on a connection that never pauses; the replies behind it wait too. While a shared connection drains, it refuses commands on other keys too. The first command on a key after an unknown
write takes one more round trip.
