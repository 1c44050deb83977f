# `PTTL` was too high

Found by an independent test of the clients, by a model. A script that stored its own `PTTL` made a key of 3 s last 15 s.

**Cause.** A duration started at an upper bound of the time, and replies counted from the time of request IDs.

**Fix.** Replies, in gRPC too, count from the time at which a duration starts. [The design](../../one-clock-for-deadlines.md) has the options.

**Cost.** `TIME` in a script is up to a round trip ahead.

## Record

- Class: A
- State: Fixed
- Test: `script_that_stores_the_remaining_time_keeps_the_deadline`
- Cost of the fix: `TIME` in a script is up to a round trip ahead.
