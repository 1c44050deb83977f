# The failure of a node near or above the capacity fails bookings and stalls keys

A known issue that had no entry. A model wrote its test from the description.

**Symptom.** In the simulator, five nodes answer all of 2,000 bookings/s. If one that is no origin is killed, 483 of 11,000 get no result. At 4,000 bookings/s the isolation of an origin makes keys count as stalled 92 times, and at 500 and 1,800 never.

**Cause.** Not traced. The remaining nodes have no spare CPU time for the backlog of the recovery, and the first result depends on the schedule: at 2,200 bookings/s the same kill failed none.

**Fix.** None was tried.

## Record

- Class: C
- State: Open
- Test: `bookings_at_the_capacity_succeed_although_a_node_is_killed` and `isolated_origin_stalls_no_key_during_an_overload`, expected failures
