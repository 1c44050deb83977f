# `backup` and `export` of 0.4.0 drop transactions at cluster version 6

**Found by** an independent test of the fixes to backups, by a model.

**Symptom.** Under bookings on upgraded nodes, 10 of 10 commands exited with 0, and each lacked 27 to 56 acknowledged transactions and had halves of others.

**Cause.** The client evaluates the queues of a snapshot, and 0.4.0 takes an entry that it cannot decode for one without a part. Every part of version 6 has the checksum flag. Entries can also have a reservation
or a new lifetime operation, a reservation changes the result of a hold, and 0.4.0 ignores the measured ends of queued keys.

**Fix.** A client states `BackupRequest.knows_version_6`. Without it, a node at that version refuses every copy with request records, and every copy of a range that has had a transaction, also as a summary or a delta.
The node adopts the version before it receives such content, and reads it after the copy. Clearing the flag in the sent queues would have left the other differences, and a refusal that depends on the current
queues would let a timer fail at random. The refusal also keeps the timer of 0.4.0 from taking over a series, whose manifest of version 5 it reads as damage.

**Cost.** A timer of 0.4.0 fails from the rise of the version until its executable is replaced. Below version 6 it works as before, and so still ignores the measured ends of queued keys.

## Record

- Class: A
- State: Fixed
- Test: `upgrade::earlier_command_line::backup_and_export_of_release_0_4_0_are_refused_at_version_6`
