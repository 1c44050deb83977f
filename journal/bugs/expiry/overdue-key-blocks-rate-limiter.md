# An overdue key blocked a rate limiter

Found by an independent test of other systems' bug reports, by a model. The script read a `PTTL` of 0, and gave the old count a new window, for as long as its client kept sending.

**Cause.** An overdue key is present for two round trips, and on Redis for under 1 ms.

**Fix.** The remaining time is at least 1 ms, and a script waits for the deletion of an overdue key. [The design](../../one-clock-for-deadlines.md) has the options.

**Cost.** Such a script takes about two round trips longer, and at most 1.5 s.

## Record

- Class: A
- State: Fixed
- Test: `script_that_stores_the_remaining_time_lets_the_key_expire`, `remaining_time_stays_within_the_granted_one_through_a_failover_at_the_expiry`
- Cost of the fix: Such a script takes about two round trips longer, and at most 1.5 s.
