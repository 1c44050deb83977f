# An epoch from before a move was closed a second time

An independent test of the core, by a model, found two schedules on real processes. The second was a lead of an earlier test.

## Symptom

A range of three replicas moved one replica while another member was down. That stale member later met a node with a restored directory from before the
move. They closed the old epoch again, served an overwritten value, and acknowledged writes. The range had two histories, and the status was healthy.

| The third member of the old epoch | Who knew of the move | State |
|---|---|---|
| Was drained, and then declared lost | The directory, and the new member if it ran | Fixed |
| Had a damaged log, and answered from quarantine | That member | Fixed |
| Was emptied or lost, and the ballot preceded the directory, or the members were cut off | The configuration log | Fixed by the second fix |
| Was emptied, the new member was down, and the same three nodes were the configuration log | No running node | Fixed by the third fix |
| Was a member of the configuration log and is declared lost, and the new member is down | No running node | Fixed by the fourth fix |
| Was emptied, the new member is down, and the configuration log serves but has not recorded the move | The configuration log, as a plan | Fixed by the fourth fix |

## Cause

A bare majority with an unverified disk is a quorum once every other member is lost or unusable. In a current epoch, a rollback in addition to those
losses is the loss of a majority. In an epoch from before a move it is not, since the range is intact on other nodes. No node used its knowledge of a later
epoch for more than a delay of 3 s.

## Fix

A node that knows of a later epoch proposes, accepts and answers only a closing that leads to it (`range/later_epochs.rs`). That quorum needs an answer of
every member that is not lost, so one informed member prevents it.

| Evidence | Permitted closing |
|---|---|
| A node holds the direct successor, even in quarantine | The one with that successor. The others need it when the only closer is damaged. |
| A node holds a later epoch, or the directory has a later route | None, since a majority has held the successor. After a split, [one on which another part may depend](split-closing-refused.md). |

The rule only withholds messages, so the model check of the switch, which loses messages, covers it.

## Second fix

A node keeps no routes across a restart, so the first fix depended on the directory arriving before the ballot. Now a sealer whose quorum tolerates no rollback
first reads the recorded epochs from the configuration log (`node/epoch_checks.rs`). That is a bare majority with an unverified disk whose other members are
unusable or lost, or a single unverified replica. The read is linearizable, uses an existing query, and counts only if it started after every member's current boot.

| The configuration log shows | The sealer |
|---|---|
| No later epoch | Closes the epoch. |
| A later epoch of the range | Proposes nothing, and counts `closing_of_recorded_epoch_refused`. A majority has held that epoch, so this also detects a rollback without a move. |
| A part of a split | Waits until its directory shows that part, and then follows the table above. |
| No answer | Waits. |

Only phase 1 needs this: a quorum of reports that tolerates a rollback includes the chosen closing. A sealer of an earlier release does not ask.

## Third fix

The configuration log cannot be asked about its own epoch, and shows no move that it has not recorded. For the first case no rule keeps both safety and availability. Three nodes hold the log and the keys:

| Time | Execution 1 | Execution 2 |
|---|---|---|
| 1 | Node 3 is killed. Node 1 loses power. | Node 3 is killed. Node 1's disk is copied. |
| 2 | Nothing | Node 4 is added and replaces node 1. Nodes 2 and 4 acknowledge a write. Node 4 stops. |
| 3 | Node 2 is emptied. Nodes 1 to 3 start. | Node 2 is emptied. Node 1 is restored from the copy and rebooted. Nodes 1 to 3 start. |

The three running nodes have the same disks and markers in both, and none lists node 4. The documented fault model requires them to serve in execution 1, and
to acknowledge the write in execution 2. They then return the old value in execution 2. The argument needs no move: nodes 1 and 2 can acknowledge the write instead.
So "no wrong answer" and "a rebooted majority serves once the others answer, even empty" exclude each other when the log's own members lose a majority of their disks.

Availability gives way, as an independent check by a model proposed. An unusable member that is not declared lost no longer completes a bare unverified majority of the
configuration log (`Answers::needs_confirmation`). Both executions now stall with `unverified-disks` until `cluster confirm-disks`, and the sealer counts
`closing_awaits_confirmation`. Key ranges in that state already wait for the log. The rule only withholds a quorum.

## Fourth fix

| Variant | Rule |
|---|---|
| A former member of the log is declared lost | A lost member no longer completes a bare unverified majority of the log either. The two executions above also apply with `declare-lost 2` in place of emptying node 2, so no rule keeps both safety and availability. |
| The log has not recorded a key range's move | The log has approved every move, and keeps it until a recorded epoch excludes it. `RangePageWithMoves` returns a bound on those change IDs with each epoch. A sealer whose epoch's `last_change_id` is below the bound waits, and counts `closing_awaits_unrecorded_move`. |

A move that closed the epoch before the members' current boots was approved before the query, so the answer shows it as recorded, planned or abandoned. Below cluster version 4 the log forgets
[abandoned moves](../placement/abandoned-move.md), so any range may have moved, until its first approved change at version 4.

| Choice | Reason |
|---|---|
| A sealer that knows of a later epoch does not wait | It can only choose the closing that leads there. The first trial waited, and stalled `member_copies_from_a_node_that_a_move_has_removed_when_the_only_closer_is_quarantined`. |
| A single replica does not wait for a move | Each reboot during a move would need an operator. Its rollback is the loss of all old members, which the fault model excludes. |
| The third fix was not applied to all ranges | With three replicas, any reboot during the rebuild of a replaced disk would need an operator. A trial had stalled eight existing scripts. |

## Tests

`closed_epochs.rs` in the simulator's regressions has scripts for each row. They catch the mutants `closing-ignores-every-later-epoch`, `closing-ignores-the-directory`, `closing-ignores-an-unrecorded-move`, `lost-member-completes-a-ballot-of-the-configuration-log`,
`closing-ignores-the-recorded-epoch` and `emptied-member-completes-a-ballot-of-the-configuration-log`. Those of the last two rows were expected failures until the fourth fix. The model check's bound `choice-2-lost-members` chooses two closings without it. The simulator does not inject the variant without a move, which is the loss of a majority.

`rebooted_majority_with_emptied_peers_serves_only_after_a_confirmation` checks the status and the command on real processes. The third fix changed these tests:

| Test | Change |
|---|---|
| The simulator's operator | Confirms the log's unverified disks, 16 s after the faults, if a sealer has counted `closing_awaits_confirmation`. Without that, seeds 539 and 825 stall. |
| `dependency_epoch_closes_after_two_emptied_disks_and_three_reboots` | Runs on a key range whose members do not hold the log. Its former schedule is a new test that requires the confirmation. |
| `quarantined_member_does_not_complete_a_ballot_of_an_epoch_before_its_move` | Requires the new counter, since no closing is proposed. A new script with an unrecorded move requires the former one. |

The fourth fix changed these:

| Test | Change |
|---|---|
| The simulator's operator | Confirms a disk only if its sealed epoch has a member that is unusable or lost at that time, has no trusted majority, and a running member has counted the wait of that kind of range. It now also acts for key ranges. |
| `rebooted_majority_serves_once_the_others_are_declared_lost` | Requires the counter and `unverified-disks` after the declarations, and runs `confirm-disks`. The former steps required the unsafe closing. |
| `sealer_that_missed_a_declaration_of_lost_nodes_learns_it_from_the_others` | Runs on a key range whose members do not hold the log. The [original reproduction](fence-unknown-to-sealer.md) declares members of the log lost, and now needs `confirm-disks`. |
| `lost_former_member_does_not_complete_a_ballot_of_a_closed_epoch_of_the_configuration_log` | The operator wrongly confirms the restored disk, so that the script still depends on the directory alone. |

A model's review judged two of those weaker. They changed again:

| Test | Change |
|---|---|
| The simulator's operator | Confirms for a key range only if the latest configuration state has a planned, abandoned or untracked move of its keys. It reads those records, and not the bound that the sealers get. |
| `rebooted_majority_serves_once_the_others_are_declared_lost` | Again requires service after `declare-lost` alone, where that is promised: the log serves, and no spare node lets it plan a move. |
| `rebooted_majority_of_the_configuration_log_serves_once_its_disks_are_confirmed` | Has the steps with `confirm-disks`. It requires status 0, without `--accept-dropped-frames`. |
| `sealer_that_missed_a_declaration_of_lost_nodes_learns_it_from_the_others` | Requires that no disk was confirmed. |

## Cost

A sealer's first answer with a possible move was final for its epoch, so it kept waiting after the rise to version 4 had excluded the move. It now repeats the query at most every 5 s.
`sealer_that_waits_for_an_unrecorded_move_queries_the_configuration_log_again` stalls without that.

After an upgrade, a power loss and one replaced disk stalled 4 of 8 ranges with three replicas in a model's test, because they counted as moving. `cluster verify` after the rise prevents that, and is a step of the upgrade.
The cluster does not run it by itself: that would switch every range at an unannounced time, and was not tried.

Such members wait for a holder of the later epoch. A bare unverified majority, and a rebooted range with one replica, also wait for the configuration log, or for
`cluster confirm-disks`. Each such node reads pages of up to 8,192 epochs from the log's leader.

The configuration log needs an operator if only a bare majority of it is usable, one of those has rebooted, and another member is emptied, damaged or lost. With five members, two emptied
or lost disks and one reboot suffice, so `declare-lost` no longer ends that stall. A key range in that state needs an operator if it may have moved, which includes the planned replacement of a lost member. Key ranges with a trusted majority keep serving meanwhile.

The expected failure for the stall after `declare-lost` is `tests/known_issues/tools/rebooted_majority_awaits_confirmation.py`.

## Record

- Class: A
- State: Fixed
- Test: `member_copies_from_a_node_that_a_move_has_removed_when_the_only_closer_is_quarantined`
- Cost of the fix: A sealer's first answer with a possible move was final for its epoch, so it kept waiting after the rise to version 4 had excluded the move
