# A reader could fail backups, and pause draining almost without a break

Found by a review, by a model.

**Symptom.** Unread exports made `backup` fail with `too many other copies`. Repeated requests paused draining for 8 s of every 9, and each new request released all deferred drains at once.

**Cause.** All roles shared one budget for copies, and one schedule of pauses.

**Fix.** The role `admin` has its own budget. Another role's pause starts only after three times the previous one's duration, when its deferred drains are done; an administrator's request moves that start forward. Taking exports away from `read` would have broken their documented use.

**A regression of that fix.** An independent test of it, by a model, found that repeated exports with the role `read` grew from 4 s to 70 s. The command waited for the last node's start,
so the others paused longer, and started three times as much later in the next round. It now releases all pauses if a start is over 1 s away, and requests them again then. The command line of 0.4.0
does not. A gap that ignores the pause's duration has no such feedback, but would have to be 16 s. A reader can also no longer crowd an administrator's ID out of the pause.

**Cost.** Exports have half of their earlier budget, and a node can hold an eighth of `max_data_bytes` more. An export whose round fails waits longer for the next. One pause of up to 8 s remains possible.

## Record

- Class: B
- State: Fixed
- Test: `unread_exports_leave_memory_for_a_backup`, `only_an_administrator_can_repeat_a_drain_pause_at_once`, `no_node_pauses_while_a_much_later_one_waits_for_its_start`
