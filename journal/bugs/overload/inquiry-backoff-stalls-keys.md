# The inquiries' backoff lets keys count as stalled

Found by an independent test of [the fixes for overload](../../overload-feedbacks.md), by a model. It is a regression of those fixes; release 0.4.0 is far worse.

**Symptom.** All ten nodes pause for about 1 s under 1,200 bookings/s, and then one is killed. `key_stalled` was 4 to 130 in six of six runs, and once five reads got `UNAVAILABLE`.
It was 0 before those fixes and without the pauses, and over 6,000 in 0.4.0.

**Cause.** The backoff delays the first inquiry about a missing vote by up to 2 s, and a key counts as stalled after 2 s.

**Not tried.** Either scale `STALL_TIMEOUT_US` too, or cap the first inquiry's delay well below it. The second gives back a part of the gain under overload, so both need the overload's measurements.

## Record

- Class: C
- State: Open
- Test: None
