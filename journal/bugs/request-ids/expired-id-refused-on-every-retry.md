# An expired ID was refused as unavailable on every retry

Found by seed 1310 of the simulator's `oldest-upgrade` family.

**Symptom.** A write with a generated ID had no result for 60 s, although every range served.

**Cause.** The repair of a future horizon expired the ID for good, and moved the time for new IDs 1 s beyond it. A node replaces *expired* by a refusal if the ID is within 2 s of that time.
At the end of a future expired interval that time is constant, so this held for every retry.

**Fix.** A node answers *expired* if the ID's time precedes the end of a future interval that the announced time has reached.

**Failed attempts.** The first version compared the ID's expiry and ignored the announced time. An independent test of the core, by a model, found that it [missed longer lifetimes](expired-id-with-long-lifetime-refused.md) and [answered new IDs as expired](generated-id-expired-before-tick.md).

**Cost.** An ID that was generated just before such an interval grew by up to 15 s can be answered as expired, instead of being refused.

**Test.** That seed, which CI runs. It fails without the fix. The independent test confirmed the case and its fix on real processes.

## Record

- Class: B
- State: Fixed
- Test: `--family oldest-upgrade --seed 1310`
