# Reads of several keys filled the log of a full disk

Found by an independent test of the memory and disk bounds, by a model.

**Symptom.** Three nodes had 24 MiB free, and refused puts. Clients read 100 keys at a time, until a majority exited with `No space left on device`.

With 14 MiB free, the repeated attempts to expire 1,000 holds did the same without any client, because their legs were refused below 16 MiB.

**Cause.** Such reads are logged, as are the conditions of deletes. On a full disk, the first checkpoint was due at 32 MiB of log, and writes were refused only beyond `max_log_bytes`, whatever was free. Reads were never refused for the log's size.

**Fix.** On a full disk, an eighth of the free space and the log together replaces `max_log_bytes`, down to 1 MiB. Reads of several keys are refused like writes while a voter's checkpoint is too far behind.
The log thus needs 8 MiB, so request records are now accepted down to that free space.

**Cost.** With under 256 MiB free, checkpoints are more frequent. Reads of several keys can be refused as `OVERLOADED`.

**A second path.** While a full disk has no room for a snapshot file, nothing was refused for the log's size, because only deletes can make that file fit.
An independent test of this fix, by a model, reached that with 100 MB of values and 40 MiB free: 47 to 172 `MGET`s stalled a majority, where 0.4.0 exits.
From cluster version 6, such a node reports the backlog `AwaitingDeletes`, which refuses reads of several keys and admits deletes. Deletes can still take the rest, and the log then [waits](log-write-without-space.md).

**Tests.** `checkpoints_keep_the_reads_in_the_log_within_the_free_space`, `reads_of_several_keys_are_refused_while_the_checkpoint_of_a_full_disk_is_behind` and `reads_of_several_keys_are_refused_while_a_full_disk_has_no_room_for_a_snapshot`.

## Record

- Class: B
- State: Fixed
- Test: `checkpoints_keep_the_reads_in_the_log_within_the_free_space`
