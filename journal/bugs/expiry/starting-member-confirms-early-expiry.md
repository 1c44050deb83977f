# A starting member confirmed an expiry before it had resumed its logged step

Found by [the exhaustive check of the clock](../../uncertain-clock-steps.md). It was not shown on real processes.

**Symptom.** A node was down during a forward step, and then started together with a peer that had logged the step. For one round of probes, its timer used the new time, and the peer would have confirmed those expiries.

**Cause.** A node resumes its logged steps only once it has a majority's time. Until then it reported no step, and confirmed by its measurements alone.

**Fix.** A member answers no query about a duration until it has resumed its steps. The new node can still report too low a remaining time for that round.

## Record

- Class: A
- State: Fixed
- Test: `longer_schedules_end_no_duration_early_and_report_no_wrong_remaining_time`
- Cost of the fix: Expiries wait until a majority of the restarted members has the time.
