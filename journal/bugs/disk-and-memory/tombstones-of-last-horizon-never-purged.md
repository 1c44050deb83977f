# A node that tombstones had filled did not purge them

**Found by** a test of backups, by a model, which sometimes waited for a purge for over 60 s.

**Symptom.** A node that held only tombstones without request records stayed full, and refused writes.

**Cause.** A purge removes the tombstones from before the horizon. Without expiring request records, a coordinator proposed a horizon only once after a write. That flag is lost in a restart,
and is also cleared by a proposal in the second of the last horizon, which advances nothing. A full range takes no write that would set it again.

**Fix.** The horizon keeps advancing while a member is full and the range's tombstones exceed the share that is purged.

**Cost.** One command per `horizon_interval_ms` in such a range, until its purge.

## Record

- Class: B
- State: Fixed
- Test: `tombstones_of_the_current_horizon_are_purged_after_a_restart`
