# A Redis library reported a refusal for a write that was applied

Found by an independent test of the clients, by a model.

**Symptom.** One redis-py call sent `ONCE booking-1 DECRBY seats 2`. The write was applied, the node was cut off, and the connection closed. redis-py resent the command by itself, and raised `TryAgainError`,
in 3 of 3 runs. An application that gave up or took a new ID leaked capacity or booked twice.

**Cause.** The refusal was true of the second attempt, and the library hid the first. The node did not know whether the ID had executed, but its answer said "no effect".

**Fix.** A write under `ONCE` gets `UNKNOWN` in place of every `TRYAGAIN`: from the node, behind a failed command, without a buffer, and at the connection's limits. Every release
documents the same remedy for `UNKNOWN`, to repeat or resolve the ID, so a program that follows them keeps working. `OOM` stays, since it follows a linearizable read of the ID's record.
A write outside `ONCE` keeps `TRYAGAIN`, its only safe retry.

| Rejected option | Why not |
|---|---|
| `UNKNOWN` only if the node's replica has the record, or from a local list of IDs | The earlier attempt may have gone to another node, or preceded a restart. |
| `UNKNOWN` only for the first commands of a connection | A pool or a proxy can resend on an old connection. |
| Only a note in the manual | The caller cannot see whether its library has resent. |

**gRPC** needs no change. Its refusal is documented for one attempt, and by default a gRPC library repeats only a call that the server never processed. The project's clients keep a write unknown after an unknown attempt.

**Limit.** An earlier attempt that is still in flight at the read can execute after an `OOM`. `RESOLVE` excludes that.

**Tests.** These fail without the fix: `resend_of_an_applied_write_to_an_isolated_node_is_unknown`, which replaces the expected failure, `refusal_without_the_record_of_an_id_does_not_deny_its_effect`,
`write_under_once_behind_a_failure_is_unknown` and `incomplete_commands_exhaust_only_the_shared_memory`.

**Cost.** A caller that gives up on a refused first attempt now needs a `RESOLVE`. A program that retries only on `TRYAGAIN` sees more errors. A discarded command takes one bit, so a connection closes at 33 million of them.

## Record

- Class: A
- State: Fixed; the rest is in the fault model
- State at 0.3.0: Partly fixed. [Row 9](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `resend_of_an_applied_write_to_an_isolated_node_is_unknown`
- Cost of the fix: A refused `ONCE` write gets `UNKNOWN`
