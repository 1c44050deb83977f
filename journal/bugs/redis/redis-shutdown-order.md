# A shutdown reversed two pipelined writes of one key

Found by an independent test of the clients, by a model. It is another case of [the pipeline's order](redis-pipeline-order.md).

**Symptom.** ioredis sent `SET k 1`, `SCAN 0` and `SET k 2` to an isolated node, which then got SIGTERM. The first write got `UNKNOWN`, and the second no reply. ioredis resent the second on its next
connection, ahead of the application's retry of the first, so `k` ended as 1. 200 reads in place of the scan had the same effect.

**Cause.** From the shutdown, a connection decoded no further command, but sent its errors at once.

**Fix.** A stopping connection that has a failed command drains, so all received commands get `TRYAGAIN`. The errors leave together as soon as the input is empty, and the connection then closes.

| Rejected option | Why not |
|---|---|
| Drain at every shutdown | A rolling restart would give errors to clients that now reconnect without any. |
| Close before the first error, or wait for the pause of 100 ms | The replies of executed writes behind the error would be lost, since the node exits 100 ms after its handover. |

**Test.** `shutdown_does_not_separate_the_errors_of_a_key` fails without the fix. `shutdown_without_a_failed_command_refuses_none` guards against the first option. The finder's script passes in both variants.

**Later.** The exit [truncated the errors of a large pipeline](redis-exit-truncates-errors.md). Since that fix, the errors wait for the pause.

**Cost.** Commands on other keys behind the failed one get `TRYAGAIN` instead of a closed connection.

## Record

- Class: A
- State: Fixed
- Test: `shutdown_does_not_separate_the_errors_of_a_key`
- Cost of the fix: Commands behind the failed one get `TRYAGAIN`
