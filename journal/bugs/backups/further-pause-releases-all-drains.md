# A backup's further round releases all deferred drains at once

Found by a model, by reading the code and in the simulator.

**Symptom.** At 70% of the capacity, one pause of 8 s failed no booking. With a second one, bookings failed from its request on.

**Cause.** Only the latest pause defers drains. Each round of a snapshot has its own pause, so its request ends the spreading of the previous one.

**Failed attempt.** In the commit "Resume the drains of consecutive pauses at the rate of one", consecutive pauses resumed together, over twice their total duration. No drain waited for over 40 s after its pause.

| Simulator: 1,400 bookings/s, two pauses of 8 s | Refused between the pauses | Refused in the 6 s after them |
|---|---|---|
| Only the latest pause defers (current) | 1,475 | 3,389 |
| Each pause resumes at its own rate | 0 | 1,056 |
| Both share one rate (undone) | 0 | 803 |

**Why it was undone.** Each pause restarted and lengthened the wait of all earlier drains. An independent test of the fixes, by a model, ran `export` in a loop for 40 s, on five nodes with 60 transactions/s.
Watch events came up to 42 s late, against 4.2 s before the attempt and a promised 8 s. That needs neither load nor a fault, so it is worse than this bug.

**What remains.** The drains of a pause of 8 s now [resume within 8 s](interrupted-backup-delays-watches.md); the figures here are from before that. A command could wait that long before its next round, which was not tried.
With the attempt and the later admission of stalls, the simulator's run failed no booking; it was not repeated without the attempt. A separate rate for each pause would postpone no earlier drain, but its watch delays are unmeasured. At 85%, a single pause of 8 s caused refusals; that was not repeated. The resumption ignores the load. On real nodes, other work on the machine hid any effect.

**Test.** `further_pause_releases_no_deferred_drain_early` is expected to fail. `repeated_pauses_postpone_no_earlier_drain` fails with the attempt.

## Record

- Class: C
- State: Open
- Test: `further_pause_releases_no_deferred_drain_early` (expected to fail)
