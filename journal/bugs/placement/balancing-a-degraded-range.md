# Balancing gave up an intact member of a degraded range

FA10, known as K2. The simulator had found it, and an independent test of the moves, by a model, reproduced it on real processes.

## Symptom

Two of five members had lost their disks. A balancing move replaced a third, and its target lost its disk just before the switch. The
successor had two intact members and stalled permanently, although three old members ran.

## Cause

A move needed only a bare majority of the successor, and that could depend on a learner. A learner's loss is noticed only after the
failure timeout, so no check of the learner closes this window.

## Fix

A move that removes a named member of an active node must leave one more named member than a majority (`keeps_majority`). The
coordinator checks that before it offers the replica, and the sealer again with the members that it names. A range with a bare majority
abandons the move after 3 s, so that its repair can be planned. The loss of one target then never costs a range its majority.

From cluster version 4 the same holds for a draining node. For a drain below that version, and for several losses within
one failure timeout, the fault model still applies to the old and the new members.

Rejected: no balancing while any member is unnamed. One distant member, or a region's outage, would then keep added nodes empty.

## The drain

The first fix exempted drains, so a drain of a range with a bare majority still stalled it if the target failed just before the switch.
No protocol can both finish such a drain and avoid that. Let R and S be the running members, D the one that is down, and T the target that replaces S.

| Execution | T | R and S must |
|---|---|---|
| 1 | Keeps running | Finish the drain. R then serves with T alone, so it stops relying on S at some step. |
| 2 | Loses its disk after it has sent the last message that R receives before that step | Keep serving |

R receives the same messages in both until that step, so it takes it in execution 2 as well. The members are then R, T and D. R cannot return to S by itself, because T and D
may have closed the new epoch and acknowledged writes. A vote of T on the closing, or a second switch, would only shorten the window to one message delay.

So the drain now waits for D's return or replacement. `cluster drain`, `cluster remove` and `cluster status` name D. A first attempt was not applied, because some
drains then waited forever:

| Case | Result of the first attempt | Now |
|---|---|---|
| A member runs, but is unnamed because it is slow or distant | No repair replaces it. | A running member that holds the epoch provides the margin. |
| Two of five members are declared lost, and the only spare node is assigned to the replica of a draining member | The repair was never planned (seed 1430 of `default`). | The planner gives that node to a lost member (`reassign_spare_to_lost_member`). The drain continues when a further node joins. |
| Seed 358 of `oldest-upgrade` | Unfinished changes, not diagnosed | The seed passes. |

The planner is part of a replicated command, so both rules apply only from cluster version 4. Below it a drain moves as in the previous release, and can still stall a range.
The expected failure for that case is `drain_below_version_4_waits_while_a_range_has_a_bare_majority`.

## Tests

`abandoned_moves::balancing_waits_while_a_range_has_a_bare_majority` in the simulator's regressions fails without the fix.

The reproduction on real processes waits for the target's copy, which no longer starts, so it ends with a timeout of its own step.
`range_with_a_bare_majority_survives_the_loss_of_a_target` replaces it: it empties the target at every 50 ms of that move, and stalls with the mutant
`balancing-leaves-a-bare-majority`.

For the drain, `drain_waits_while_a_range_has_a_bare_majority`, `only_spare_node_replaces_a_lost_member_of_a_bare_majority_before_a_draining_one` (`crates/control/tests/state`) and
`drain_names_the_absent_members_and_ends_after_their_return` (`crates/epochkv/tests/faults`) cover the wait, the planner and the reports.
`drain_does_not_wait_for_a_slow_or_distant_member` covers the exception. The script of the known issue also waited for the target's copy, and these tests replace it.

The scripts of `closed_epochs.rs` drained a node while another member was down. They now isolate that member for a move that ends within the failure timeout, and still catch
their six mutants. One script of `damaged_files.rs` runs its drain at version 3.

The simulator's fault model had been narrowed instead, in `428460a`. It now empties a target in addition to a full minority, once the ranges have left
that minority out, in runs without a drain. The opposite order still counts the target: two members that are lost before anybody notices the target's loss are
a majority of the successor together with it, and no rule can foresee that.

## Cost

`cluster add`, `drain` and `remove` do not finish while a range that should move has only 3 of 5, or 2 of 3, members. An operator who must give up a failing machine while
another is down has to replace the one that is down first.

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `drain_below_version_4_waits_while_a_range_has_a_bare_majority`
- Cost of the fix: `cluster add`, `drain` and `remove` do not finish while a range that should move has only 3 of 5, or 2 of 3, members
- ID in the customer's list: FA10
