# Backups lacked the expired request IDs, and depended on the source's clocks

FA16 and FA15. Found by an independent test of the operator's tools, by a model.

**Symptom.** After a settled forward jump, the source answered an ID as expired, and the restored cluster executed it a second time. The
same happened to a removed ID if the executable of `9e211bb` had taken the backup. A backup that ended during a forward jump passed
`--dry-run`, and no cluster accepted it until that time had come.

**Cause.** One number, the source's time at the end, stood for all that the ranges had given up. It is too low after a corrected jump, and too high during
one. An older client ignored the field with the removals.

**Fix.** Each copy, also from `salvage`, carries an `ExpiredIdSet`, in manifest version 2. The target's expiry floor is the earlier of the backup's
end and its own time. It adopts the later part of the sets by `RemovalStep::AdoptExpiredIds` (cluster version 4), which expires only IDs without a
record, and its own backups pass them on. For a range without a set, as in every existing backup, it adopts all IDs with a lifetime that were
created before the floor. A node refuses a client that does not declare that it keeps both sets, if a range has removals or future expiries.

The floor and the sets go to the ranges that the replicas confirm before and after the writes, so that a part of an unrecorded split cannot miss them. That was
found by reading, and no test shows it.

**Removed permanent IDs.** An existing backup by `9e211bb` does not show that permanent IDs were removed, and cannot be told from one by 0.2.0. An independent check of this file, by a model, pointed out that
*expired* is true either way. So after the restore of a backup without sets, `resolve` answers *expired* for every permanent ID without a record. Such a cluster never answers *cancelled* for a new permanent ID again;
writes with one work. The test is `id_that_the_second_release_removed_is_not_cancelled_after_a_restore`.

**Not recoverable.** A backup without sets does not show IDs that were created and expired under clocks that were ahead of the target's. A backup with sets lacks the
[removals of version 2](../request-ids/removed-ids-without-trace.md) that its source had not adopted.

**Tests.** `request_ids/restores.rs`, and in `upgrade/stored_data.rs` `backup_that_would_lack_the_removed_ids_is_refused` and
`backup_of_the_previous_release_expires_the_earlier_ids_that_it_lacks`. The script that showed the older client's loss requires its `backup` to
succeed, and now stops at the refusal; the first of those two tests replaces it.

**Cost.** The executable of 0.2.0 cannot be told from that of `9e211bb`, so it is refused in the same cases. Earlier releases cannot restore a
backup of this one. After the restore of an older backup, a write that was sent before its end and is not in it is answered as expired.

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `id_that_the_second_release_removed_is_not_cancelled_after_a_restore`
- Cost of the fix: The executable of 0.2.0 cannot be told from that of `9e211bb`, so it is refused in the same cases
- ID in the customer's list: FA15, FA16
