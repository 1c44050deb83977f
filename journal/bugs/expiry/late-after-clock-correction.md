# Keys outlived their duration after a correction of the clocks

Found by an independent test of expiry, by a model. After a step of 5 minutes, a lock of 2 s was present 40 s later.

**Cause.** Until a step had settled, a duration started at the later of the two times, and the timer used the earlier one.

**Fix.** Both use the new time. Only keys from before a forward step keep the old one. [The design](../../one-clock-for-deadlines.md) has the options.

**Cost.** A key that is written while most clocks are wrongly behind has the earlier time only until their correction has settled.

## Record

- Class: B
- State: Fixed
- Test: `duration_after_a_step_of_all_clocks_ends_on_time`, `duration_keeps_its_time_through_a_forward_step_of_all_clocks`
- Cost of the fix: A key that is written while most clocks are wrongly behind has the earlier time only until their correction has settled.
