# A raised failure timeout and a slow disk caused endless switches

An independent test of [an earlier fix](../tests/large-switch-tests-intermittent.md), by a model, found it. With a `failure_timeout_ms` of 3 s and syncs of 450 ms on the coordinator,
a `leaderless` range switched every 5.4 s. With 10 s and syncs of 2.9 s on a leader, writes timed out for 27 s.

**Cause.** That fix let the limits on a node's stalls grow with `failure_timeout_ms`, so such a node never became slow. The timers of a switch did not grow. By one debug log and by reading, the
coordinator's overdue commands started an escape. Its `Sealed` left at once, while its ballot waited for two batches, so the others took it for failed and opened the same protocol again.
In the simulator, a member whose sync was tolerated also missed the 2 s for opening an epoch.

**Fix.** A raised timeout tolerates a slow disk only for that time. A node is slow once batches of over 600 ms have followed each other, with gaps below 2 s, for
`failure_timeout_ms`. The time for an opening grows with the timeout up to 8 s, but not for a member whose `Opened` has arrived or whose link was reset. [A slow majority](slow-majority-switch-loop.md) has the same cause under the default.

**Failed attempts.**

- Letting the time for every member's opening grow without a bound. Six large-switch tests, whose timeout is 600 s, then found no serving range within 60 s.
- A longer opening, with a limit per batch of two fifths of `request_timeout_ms`. The simulator's tests passed, but the reproduction still had 8 switches in 45 s.

**Result.** The reproduction has no switch from 25 to 70 s and 133 writes through the slow node, against 9 and 17 before.

**Tests.** `series_of_slow_batches_makes_a_member_slow_despite_a_raised_failure_timeout`,
`leader_whose_batches_exceed_the_request_timeout_is_replaced_despite_a_raised_failure_timeout` and
`member_whose_syncs_a_raised_failure_timeout_tolerates_has_time_to_open_an_epoch`, in `crates/simulator/tests/failure_detection.rs`. All fail without the fix.

**Cost.** Under a raised timeout, a member that fails just before an epoch opens is replaced up to 6 s later, unless it is suspected first. A slow disk still delays its ranges for
that timeout and one batch, like a failed node, and again after each hold.

## Record

- Class: B
- State: Fixed
- Test: `series_of_slow_batches_makes_a_member_slow_despite_a_raised_failure_timeout`
- Cost of the fix: Under a raised timeout, a member that fails just before an epoch opens is replaced up to 6 s later, unless it is suspected first
