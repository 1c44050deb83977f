# A large Redis pipeline deadlocked

Row FB22. Found by an independent stress test, by a model.

## How it showed

A client that reads only after it has sent its whole pipeline, as redis-py does, hung until a timeout. With ten such clients that happened below the documented 16 MiB.

## Cause

A connection at its own or the shared limit stopped reading until its replies left. The client did not read until its commands had left.

## Fix

After 2 s in which such a connection has sent nothing, it reads on and discards the commands. It keeps only their count, and answers each with `TRYAGAIN` when there is room.
Those errors refuse all keys until the pipeline ends, so nothing runs out of order.

The first version discarded commands without showing them to the session. An independent test of the clients, by a model, found that a discarded `EXEC` left the connection refusing
every command. Behind a discarded `MULTI`, `SELECT 1` or `AUTH` for another cluster, commands executed. The session now handles those commands, although their reply is `TRYAGAIN`.
The test is `discarded_command_decides_whether_later_commands_execute`.

## Rejected

Evicting one of the connections loses the outcomes of its writes. Queuing an error for each command has no bound.

## Test

`client_that_reads_only_after_its_whole_pipeline_gets_every_reply`.

## Cost

A client that stops reading for 2 s at its limit gets errors where it had been slowed down.

## Record

- Class: B
- State: Fixed
- Test: `discarded_command_decides_whether_later_commands_execute`
- Cost of the fix: A client that stops reading for 2 s at its limit gets errors where it had been slowed down
- ID in the customer's list: FB22
