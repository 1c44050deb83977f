# A node exited when a write of its log found no space

Independent tests by models showed it after a pause and after a partial rebuild, but not reliably. It shows every time if the file system is resized to its used size under writes.

**Symptom.** The node exited with `cannot write 3.segment: No space left on device`.

**Cause.** Every error of the log was fatal, and no accounting can exclude this one:

- Another process can take the free space, and the node measures it only twice per second.
- A checkpoint writes its temporary file until the disk is full, and only then removes it. A log write in between fails.
- A catch-up logs more than its image, and a node cannot refuse the commands of its peers.
- The log's next file could not be created, although it is needed only later.

**Fix.** The log repeats each write, and the creation of a segment, every 50 ms until it has space. Nothing depends on the batch before its sync, so this is a slow disk to the rest of the node:
its ranges continue without it, and it rejoins them by itself. A sync that fails for lack of space still ends the process, because the kernel may have dropped the pages.

**Cost.** A node whose own files fill the disk stays running without a vote until an operator frees space. It logs an error every minute. A start can wait in the same way.

**Tests.** `node_waits_while_its_disk_has_no_space`. `failed_write_or_sync_stops_only_that_node` expected the exit, and now injects `EIO` into writes and `ENOSPC` into syncs instead.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `node_waits_while_its_disk_has_no_space`
