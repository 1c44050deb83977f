# A connection with many unknown transactions cancelled their IDs

Found by an independent test of earlier leads, by a model.

**Symptom.** 200 pipelined transactions under `ONCE` got `UNKNOWN` in an outage. Their retries, which were the connection's next commands, all got `CANCELLED`.

**Cause.** Above 16 KiB of unresolved IDs, a connection resolved them without waiting for a command, also those that the client had chosen.

**Fix.** Only generated IDs are resolved in the background. The client's stay until its next command on their key. They are charged to the connection, which closes above 8 MiB, or above its room in the client buffers.
That ends the order that the IDs protect, and cancels none. `connection_without_memory_for_unresolved_ids_closes_and_cancels_none` tests it.

A fence for only the attempt, as a single write has, was rejected unbuilt. A transaction on one key has no attempt, so every part would need a second ID.

## Record

- Class: C
- State: Fixed
- Test: `many_unknown_transactions_under_once_are_not_cancelled_before_their_retries`
- Cost of the fix: A connection with about 40,000 such keys is closed, or with fewer when memory is low
