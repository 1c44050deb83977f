# A correction of the clocks while a node was down gave its keys a wrong time

Found by an independent test of the fixes, by a model. [The log of steps](restart-drops-unsettled-step.md) introduced the first case.

| Clocks | Symptom | With the fix, one run each on three nodes |
|---|---|---|
| A step of 20 s is reverted while one node, or every node, is down for 21 s | `PTTL` was 20 s too high, and `PEXPIRE GT` dropped an extension. With every node down, a key with 55 s lasted 75 s. | Right answers; 55.2 s in both cases |
| A step of 3,600 s falls to 3,585 s while every node is down | A key with 45 s lasted 15.6 s | 45.3 s |

**Cause.** A restarted node knew only the wall clocks, which show the sum of the downtime and the correction. It took a step as unchanged if they had reached the time of its record, and otherwise as wholly reverted.

**Fix.** The monotonic clock belongs to the kernel, and outlasts a process. The record of a step has its time and the kernel's boot ID, so a restart in the same boot keeps the earlier time exactly.
A peer that still has the step also raises a restored earlier time. That covers the reboot of a node while another one runs, one round trip after its first time.

**Several steps.** An independent test of the fixes, by a model, then reverted two steps of 18 s while one node rebooted for 33 s. Its `PTTL` was 36 s too high, and `PEXPIRE GT` dropped an extension.
A peer reported all steps as one, which raised only the last restored step. A rule that inferred the others from the settling time failed too, and [one record for each step](merged-steps-give-wrong-time.md) replaced it.

**A reboot of all nodes.** No clock has then measured the downtime: a step of 3,600 s that falls to 600 s during 1 s looks like a whole revert during 601 s. The node took it for a revert, and ended keys 600 s early.
It now counts no downtime if the clocks are before its record, which is a lower bound in both cases. Every estimate after a reboot is such a bound, so the node [refuses the replies](../../uncertain-clock-steps.md) that depend on one.
It drops the step only if at most 15 s of it can remain. A running node follows a change of that size too.

The simulator gives each process a new monotonic origin, so it runs only the rule for reboots.

## Record

- Class: A
- State: Fixed
- Test: `reboot_of_all_nodes_ends_no_duration_early_and_reports_no_remaining_time`, `partial_correction_during_a_reboot_of_all_nodes_shortens_no_duration`, `condition_is_refused_after_a_reboot_of_all_nodes_during_a_step`, `remaining_time_ignores_each_change_of_a_step_during_a_restart`, `peer_that_has_seen_a_revert_ends_the_step_of_a_rebooted_node`, `peer_that_has_seen_a_revert_ends_two_steps_of_a_rebooted_node`, `peer_that_lacks_the_first_step_does_not_end_it_on_a_rebooted_node`
- Cost of the fix: Two more fields in the record of a step. After a reboot of all nodes during an unsettled step, remaining times of earlier keys, `GT` and `LT` are refused until it has settled. After a revert during that reboot, those keys are late by the time since the step, for at most as long.
