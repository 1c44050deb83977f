# A blocked state directory made a start hang

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** While the file system of the state directory was frozen, a node neither started nor failed. Its log said that it was reading the data directory.

**Cause.** The start accessed the state directory without a timeout.

**Fix.** Each access of a start has a timeout of 20 s, after which the node fails with an error that names the remedy. The timeout counts checks, so a pause of the process does not end it.
The machine's ID, which every start syncs, is now loaded before the recovery, so a frozen file system fails the start before it erases a stop record.

A start without the directory was rejected: it would skip the position files, and so could miss a rollback that they prove.

**Cost.** A start fails if one sync in the state directory takes over 20 s.

**Remaining.** The kernel does not end a thread that waits for a file system under `fsfreeze`. On a frozen ext4 image the node logged the error after 20 s, and its process ended with status 1 at the thaw.

**Tests.** The first test blocked only the cluster's record, with a named pipe. An independent review by a model judged that weaker than the script that it replaced.
A second test now blocks the position file with a write lease, and both read a key after a later start.

## Record

- Class: B
- State: Fixed
- Test: `start_fails_with_an_error_while_the_state_directory_blocks`, `start_waits_for_a_blocked_position_file_until_the_timeout`
