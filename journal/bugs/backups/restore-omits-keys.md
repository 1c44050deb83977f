# `restore` exited with 0 without a key

FA13, and the restore's part of FC10. Found by independent tests of the operator's tools and of review leads, by models.

**Symptom.** A key of the backup was absent after a restore into a reused, empty cluster, or had a client's value after one write
during the restore. Both exited with 0. Without a purge the reused cluster failed instead, and blamed a client. A target that was split at the
key 0x00 failed after 60 s.

**Cause.** The new version floor F ignored the target's tombstones, which an earlier restore can leave above it. And any
`ConditionFailed` at version F+1 passed for the restore's own duplicate, although a client's first write has that version too. The
range that ends at 0x00 can get no command, so it never reached F.

**Fix.** F is at least the version of every tombstone. After any conflict the restore reads the whole target, and requires the backup's keys and no
foreign key or request record. It ignores the floor of a range that can hold no key. Restoring at a version that no client reaches was
rejected: the restore would then silently replace the client's acknowledged write.

**Tests.** In `cli/backup_faults.rs`: `restore_fails_after_one_client_write_to_a_key_that_it_has_not_loaded`,
`restore_replaces_tombstones_that_are_above_its_own_floor` and `restore_ignores_a_range_that_can_hold_no_key`.

**Cost.** A restore in which a command was repeated reads the backup and the target once more, with a hash per record in memory.

## Record

- Class: A
- State: Fixed
- Test: `restore_fails_after_one_client_write_to_a_key_that_it_has_not_loaded`
- Cost of the fix: A restore in which a command was repeated reads the backup and the target once more, with a hash per record in memory
- ID in the customer's list: FA13, FC10
