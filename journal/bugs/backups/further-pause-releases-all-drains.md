# A backup's further round released all deferred drains at once

Found by a model, by reading the code and in the simulator.

**Symptom.** At 70% of the capacity, one pause of 8 s failed no booking. With a second one, bookings failed from its request on.

**Cause.** Only the latest pause deferred drains. Each round of a snapshot has its own pause, so its request ended the spreading of the previous one.

**Fix.** Consecutive pauses resume together, over twice their total duration. No drain waits for over 40 s after its pause.

| Simulator: 1,400 bookings/s, two pauses of 8 s | Refused between the pauses | Refused in the 6 s after them |
|---|---|---|
| Before | 1,475 | 3,389 |
| Each pause resumes at its own rate | 0 | 1,056 |
| Both share one rate (chosen) | 0 | 803 |

**Cost.** After several pauses, the last drains and their watch events come later, by up to 40 s instead of 16.

**What remains.** With the later admission of stalls, that run fails no booking, but the slowest takes 1.07 s. At 85%, a single pause of 8 s caused refusals; that was not repeated. The resumption ignores the load. On real nodes, other work on the machine hid any effect.

**Test.** `further_pause_releases_no_deferred_drain_early_and_starves_none`.

## Record

- Class: C
- State: Partly fixed after 0.4.0
- Test: `further_pause_releases_no_deferred_drain_early_and_starves_none`
