# A detected step was forgotten at chronyd's next update

Found by independent tests of the reads and of reported failures, by a model.

**Symptom.** After a step of 30 or 40 ms on both hosts of a region, nodes reported `clock-step` for one poll, and then used a bound below 1 ms. 201 of 300 gets were stale.

**Cause.** Any new reference time ended the fallback. chronyd takes its first measurements after a step for outliers, or switches to another source's older ones. A node that started after a step trusted the old report at once.

**Fix.** The node also reads the age and the newest offset of each used source's measurements. It accepts a report only if none precedes a step, each source was measured since the start, and no newest measurement contradicts it. See [the design](../../clock-conflicts.md).

**Cost.** Quorum reads for up to 64 of chrony's polls after any step, and for one poll after a start.

## Record

- Class: A
- State: Fixed
- Test: `step_invalidates_the_bound_while_a_used_measurement_precedes_it`, `step_back_does_not_hide_the_age_of_earlier_measurements`, `step_before_the_start_is_found_by_the_next_measurement`
- Cost of the fix: Quorum reads for up to 64 of chrony's polls after any step, and for one poll after a start
