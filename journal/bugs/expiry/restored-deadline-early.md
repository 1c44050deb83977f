# A restored key expired early after a suspension

Found by an independent test of the known leads, by a model. A key and a hold of 30 s lasted 18 s in the restored cluster.

**Cause.** A backup had the stored deadline, without the replicas' measurements.

**Fix.** A copy waits for new clock readings, and its records and queues get the measured ends. A salvage takes them from the logs. [The design](../../one-clock-for-deadlines.md) has the options.

**Cost.** One round trip per copy while deadlines are being written. A write that reached the copied replica late is late by that delay in the backup.

## Record

- Class: A
- State: Fixed
- Test: `copy_for_a_backup_has_the_end_of_a_duration_that_started_after_a_suspension`, `salvage_gets_the_end_of_a_logged_measurement`
- Cost of the fix: One round trip per copy while deadlines are being written. A write that reached the copied replica late is late by that delay in the backup.
