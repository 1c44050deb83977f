# A restart after a forward step of the clocks expired all earlier keys

Found by an independent test of deadlines, by a model. All clocks stepped by +3600 s, one node restarted, and 12 of 12 keys with a duration of 1800 s were deleted.

**Cause.** The time from before the step was only in each node's memory, and the other members confirmed an expiry by their measurements alone.

**Fix.** A member confirms an expiry only after the deadline by its earlier time. At cluster version 6, the answer to a probe also has the unsettled steps, which a node adopts if they have preceded its start. That covers its replies, and a rolling restart. A restart of all nodes at once still loses them, like a step while all nodes are down.

**Cost.** One byte in each answer to a probe.

## Record

- Class: A
- State: Fixed after 0.4.0
- Test: `duration_keeps_its_time_through_a_forward_step_and_a_rolling_restart`
- Cost of the fix: One byte in each answer to a probe.
