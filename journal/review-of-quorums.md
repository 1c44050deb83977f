# Review of the quorum rule

The reviewer did not write [the change](quorums-after-reboots.md).

## Runs on real processes

Executable 1204c450, before the fix below. Five nodes, three key ranges, and ten clients that increment and read three counters. The checker requires unique increment results, no result
below one that ended earlier, and none above the increments sent. Each scenario ran once per protocol. A reboot is SIGKILL and the removal of the marker.

| Scenario | Answers | Violations |
|---|---|---|
| Two holders roll back, and the third is absent: a stall until it returns | 2,554 | 0 |
| The same after four of five nodes were upgraded from 0.3.0 under load | 9,006 | 0 |
| Rolling reboots, a restart of three, and three reboots of all need no operator; four rebooted nodes stall until the printed `confirm-disks`; `declare-lost` | 12,039 | 0 |
| Control: the first scenario on 0.3.0, Multi-Paxos only | 826 | 615 |

## Find: a timeout permitted a second closing

A range of three moves. One current and one former member roll back, and the third has missed the move. The sealer continued once its query of the configuration log timed out. The script for this case healed
its partition before that timeout. With 12 s instead of 5.5 s, the simulator reports `Divergence`. Only one current replica has lost data, and a refusal prevents it, so it is a bug.

The sealer now waits. `rolled_back_current_and_former_members_wait_for_the_configuration_log` failed before and passes. The cost: a range without a trusted majority stalls while the log is down, until `confirm-disks`.
`members_that_have_all_rebooted_serve_without_the_configuration_log` became `..._serve_once_the_configuration_log_answers`, which nobody else has checked.

Suspected from the code, not run: the query cannot show a move that the log has not recorded yet, or a move of the log itself. The log knows a planned move, so a refusal may prevent the former.

## Fault-model arguments, by reading

| Case | Verdict |
|---|---|
| Reverted with memory; cloned | Hold: the serving nodes have the same state and messages. |
| Every holder restored | Holds for a write. For a move's decision it was false with a timeout, and is doubtful in the two suspected cases. |
| Two stopped clocks | Holds, given that `lease` was chosen. The named test covers only different rates. |
| Every file lost | Holds. The process test of `cluster_id` passes. |

## Changed tests

| Test | Verdict |
|---|---|
| `full_member_fetches_its_replica_only_if_twice_its_size_is_free` | Was weaker. The 25 s deadline is restored. |
| `sealer_that_missed_a_declaration_...`, mutant `sealer-is-not-told-of-lost-nodes` | **Weaker, not restored.** It passes without `announce_lost_members`, and so did a variant that ends at 40 s without a confirmation. No quorum depends on that message now. |
| c47c6872 | The same condition, with a message. |
| 1204c450 | Narrows only a check that this change added. |
| Simulated operator | Acts 1 s later, and on undecidable closings also without damage, as the new rule requires. Never acts on a trusted majority. |
| `admit_damage` | Stricter: two rollbacks. |
| Four `closed_epochs` scripts | Same schedules and safety checks. They now stall at the quorum rule, before the guards for later epochs. |
| `key_range_waits_for_the_operator_...`, `..._after_a_reboot_of_a_voter`, `confirm_disks`, `markers`, `directories`, `membership`, `undecidable.rs` | As strict for the new rule. |
| Other replaced mutants | Equivalent by reading, or deleted with their code. |
| Model check | `rollbacks-*` and `emptied-holders-*` exist for all three protocols, each with a mutant. Two sealers with two rollbacks are checked only in dependency order. Not rerun. |

## Not done

Real processes: moves, partitions, emptied directories and forced switches under load. Not reviewed: the staged model check, `ordering.rs`, `unverified_reports.rs`, `undecidable_closing_waits_for_the_operator`,
`rolled_back_member_takes_a_copy_...`, the three deleted known-issue scripts, and the mutant `damaged-log-keeps-its-label`, which the author saw survive a short run.
