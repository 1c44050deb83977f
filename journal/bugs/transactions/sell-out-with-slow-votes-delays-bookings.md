# A sell-out with cancellations delays bookings for seconds if votes travel slowly

Found by a model, which restored a limit that a test had lost.

**Symptom.** Four counters sell out under 1,500 bookings/s and 500 cancellations/s, and an exchange of votes takes 40 ms. No booking fails, but the slowest takes 1.7 s, one second later still 1.5 s,
and below 500 ms only after 2.75 s. Without cancellations all of those later bookings take under 500 ms.

**Cause.** The chain builds a backlog until [the alignment of the cancellations](../../sold-out-chains.md) has grown. The proposer admits that backlog, because its refusals had failed a third of the bookings. No further fix was tried.

## Record

- Class: C
- State: Open
- Test: `alignment_of_cancellations_ends_the_backlog_within_a_second_if_votes_travel_slowly` (expected to fail)
