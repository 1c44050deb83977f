# A removed ID got `TRYAGAIN` after the restore of a salvage

Found by an independent test of the tools, by a model.

**Symptom.** After a salvage and a restore of version 2 directories, the retry of a removed long-lived ID was refused as unavailable. That lasted 1 to 2 s in a new or idle target, and longer in one that had been down for 130 s.

**Cause.** The salvage carries a trace with an [open cutoff](../request-ids/removed-ids-without-trace.md#gaps-of-the-automatic-trace). The target closes it at a later switch, and refuses long-lived IDs until then. The restore did not wait for that.

**Fix.** The restore waits for the cutoff of every range before it writes the records.

**Limit.** A target whose clocks are over 120 s from its expiry time, after a downtime or a jump, sets no cutoff until they have settled. The restore then continues after 60 s with a note, and the refusal lasts for the
rest of `clock_settling_ms`. To wait longer would keep all other requests out too.

**Rejected.** To take the salvage's time as the cutoff. It comes from one machine's clock, and if that is behind, a removed ID executes again.

**Cost.** About a second for such a restore, and 60 s in the case above.

**Test.** `removed_id_is_expired_at_the_first_attempt_after_the_restore_of_a_salvage` in `crates/epochkv/tests/upgrade/restores.rs`. The expected failure for the limit is
`removed_id_is_expired_after_the_restore_of_a_salvage_into_a_target_that_was_down`, which takes 65 s.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `removed_id_is_expired_at_the_first_attempt_after_the_restore_of_a_salvage`
- Cost of the fix: About a second for such a restore
