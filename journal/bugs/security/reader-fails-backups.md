# A reader could fail backups, and pause draining almost without a break

Found by a review, by a model.

**Symptom.** Unread exports made `backup` fail with `too many other copies`. Repeated requests paused draining for 8 s of every 9, and each new request released all deferred drains at once.

**Cause.** All roles shared one budget for copies, and one schedule of pauses.

**Fix.** The role `admin` has its own budget. Another role's pause starts only after three times the previous one's duration, when its deferred drains are done; an administrator's request moves that start forward. Taking exports away from `read` would have broken their documented use.

**Cost.** Exports have half of their earlier budget, and a node can hold an eighth of `max_data_bytes` more. An export whose round fails waits longer for the next. One pause of up to 8 s remains possible.

## Record

- Class: B
- State: Fixed
- Test: `unread_exports_leave_memory_for_a_backup`, `only_an_administrator_can_repeat_a_drain_pause_at_once`
