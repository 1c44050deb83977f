# The inquiries' backoff lets keys count as stalled

Found by an independent test of [the fixes for overload](../../overload-feedbacks.md), by a model. It is a regression of those fixes; release 0.4.0 is far worse.

**Symptom.** All ten nodes pause for about 1 s under 1,200 bookings/s, and then one is killed. `key_stalled` was 4 to 130 in six of six runs, and once five reads got `UNAVAILABLE`.
It was 0 before those fixes and without the pauses, and over 6,000 in 0.4.0.

**Cause.** The backoff delayed each inquiry about a missing vote up to eightfold, for ten seconds after the overload, and a key counts as stalled after 2 s.
Even without it the margin was small: after an unclear answer, the coordinator logged the void outcome only with its next periodic `Settle`, up to a second later.

**Fix.** The inquiries about the first undecided part of a queue use a backoff that decays ten times as fast. An unclear answer makes the coordinator's `Settle` due at the next tick.

| Option | Result |
|---|---|
| Scale `STALL_TIMEOUT_US` | Rejected on paper: the key stays blocked as long, and its requests time out instead. |
| Cap the delays at 500 ms | Rejected on paper: during an overload every key with one part would inquire again. |
| The faster decay alone | `key_stalled` was 0, 14, 4, 11 and 0 on processes, against 48, 40 and 49. A run with 41 probably still had the old executable. All but 2 of the 15 logged stalls already had an unclear answer. |
| No backoff for the first part | 27 and 0. Of those, 26 had an unclear answer. |
| **Kept:** the faster decay and the earlier `Settle` | 0 in four runs, which alternated with 2, 115, 33 and 26 without the fix. Those refused 15 reads. |

Six more runs with the fix, at a load average of about 400, had 3,268, 0, 0, 2, 0 and 0. In the first, the median booking took 510 instead of 290 ms, so it was probably overloaded throughout; it was not traced.

**Cost.** Each attempt's state has 8 more bytes. The simulator's overloads, with six seeds each and without the earlier `Settle`:

| | Before | After |
|---|---|---|
| Three times the capacity: refused bookings | 21,747 to 21,874 | The same in each seed |
| Twelve keys: inquiries | 38,720 | 43,052 |
| Refused in the rush and after it | 28,834 | 28,132 |
| Of those, after it | 100 | 140 |
| The last second with a refusal, after the rush | The first | The first |
| The slowest booking of the second second after it, in ms | 355 to 844 | 362 to 707 |

Starved processes were not measured again.

**What remains.** A node that fails during an overload can still stall keys. So can one that falls silent just after it, because the backoff also delays the recovery of its ranges.

## Record

- Class: C
- State: Fixed after 0.4.0
- Test: `dead_member_stalls_no_key_after_all_nodes_have_paused`, `unclear_attempt_releases_its_key_without_a_periodic_settlement`
