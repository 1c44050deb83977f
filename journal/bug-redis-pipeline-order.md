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

An independent test of the first fix, by a model, found two stalls in it. Each refusal counted as a new failure of its key, so a busy key on a shared connection
stayed refused indefinitely; now the first failure alone decides. And a limit of 32,768 unresolved IDs refused all writes for minutes after an outage; now they only count as
the connection's memory. The tests are `refusal_behind_an_unanswered_command_does_not_keep_its_key_refused` and `many_unknown_writes_stop_no_later_one`.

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

An immediate `TRYAGAIN` takes 100 ms, and up to 1 s on a connection that never pauses; the replies behind it wait too. The first command on a key after an unknown
write takes one more round trip.
