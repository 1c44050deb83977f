# A restart after a forward step of the clocks expired all earlier keys

Found by an independent test of deadlines, by a model. All clocks stepped by +3600 s, one node restarted, and 12 of 12 keys with a duration of 1800 s were deleted.

**Cause.** The time from before the step was only in each node's memory, and the other members confirmed an expiry by their measurements alone.

**Fix.** A member confirms an expiry only after the deadline by its earlier time. At cluster version 6, the answer to a probe also has the unsettled steps, which a node adopts if they have preceded its start. That covers its replies, and a rolling restart.

Each node also logs its steps with its metadata, each with its length and the Unix times of the record and of its settling. A restart [resumes them](clock-correction-during-restart.md).
A step that no node has seen before it stopped looks like elapsed time.

**Cost.** One byte in each answer to a probe, and one record per step.

## Record

- Class: A
- State: Fixed after 0.4.0
- Test: `duration_keeps_its_time_through_a_forward_step_and_a_rolling_restart`, `duration_keeps_its_time_through_a_forward_step_and_a_restart_of_all_nodes`; `duration_at_version_5_keeps_its_time_through_a_forward_step_and_a_restart` is the expected failure below cluster version 6
- Cost of the fix: One byte in each answer to a probe, and one record per step.
