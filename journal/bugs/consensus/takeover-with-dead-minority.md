# A switch was taken over while it waited for a slow member of a bare majority

A model found it by reading the [fix for slow majorities](../slow-members/slow-majority-switch-loop.md), and a simulator script confirmed it.

**Symptom.** Two of five members were dead, and a third had syncs of 950 ms. In 4 of 6 schedules, a ballot that only waited for that member was taken over once. No schedule had repeated takeovers,
but the simulator cannot model the two slow syncs of one batch that caused them for a slow majority.

**Cause.** `needs_stalling_member` counted every member that reports no stall as fast, also a dead one.

**Fix.** It counts only the selected members, which hold the epoch and reach each other.

**Test.** `ballot_that_needs_a_slow_member_because_a_minority_is_dead_is_not_taken_over` counts a takeover without the fix.

**Cost.** While a range needs a stalling member because others are down, a switch that has lost a message is taken over 7 s later.

## Record

- Class: B
- State: Fixed
- Test: `ballot_that_needs_a_slow_member_because_a_minority_is_dead_is_not_taken_over`
- Cost of the fix: Such a switch is taken over 7 s later after a lost message
