# A generated ID was answered as expired until the next tick

Found by an independent test of the core, by a model.

**Symptom.** After clocks that had been 110 s ahead were corrected, a plain Redis `SET` through a node of another copyset got `IDEXPIRED` instead of a refusal: at the correction, or when a partition healed after that node's restart.

**Cause.** A regression from [an earlier fix](expired-id-refused-on-every-retry.md). A node treated an expired interval as skipped by new IDs as soon as a peer reported it.
But the ID had the announced time, which skips the interval only at the next tick, up to 100 ms later.

**Fix.** `has_avoided_time` counts an interval only once the announced time has reached its end.

**Failed attempts.** None.

**Cost.** None measured.

**Test.** `generated_id_is_refused_before_a_tick_announces_the_end_of_its_expired_interval`, which fails without the fix.

## Record

- Class: C
- State: Fixed
- Test: `generated_id_is_refused_before_a_tick_announces_the_end_of_its_expired_interval`
- Cost of the fix: None measured
