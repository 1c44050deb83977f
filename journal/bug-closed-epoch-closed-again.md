# An epoch from before a move was closed a second time

An independent test of the core, by a model, found two schedules on real processes. The second was a lead of an earlier test. One variant is open.

## Symptom

A range of three replicas moved one replica while another member was down. That stale member later met a node with a restored directory from before the
move. They closed the old epoch again, served an overwritten value, and acknowledged writes. The range had two histories, and the status was healthy.

| The third member of the old epoch | Who knew of the move | State |
|---|---|---|
| Was drained, and then declared lost | The directory, and the new member if it ran | Fixed |
| Had a damaged log, and answered from quarantine | That member | Fixed |
| Was emptied, and the new member was down | No running node | **Open** |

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
| A node holds a later epoch, or the directory has a later route | None, since a majority has held the successor. After a split, [one on which another part may depend](bug-split-closing-refused.md). |

The rule only withholds messages, so the model check of the switch, which loses messages, covers it.

## The open variant

The three running nodes are in exactly the state of a cluster that never had a move, after one reboot and one emptied disk. Their directories do not
even list the new member. That cluster is promised to serve, so no rule can both keep that promise and prevent the fork.

The sound alternative is to drop that quorum, and to require `cluster confirm-disks` whenever a bare majority has an unverified disk. A trial stalled eight
existing scripts, and it contradicts the fault test `rebooted_majority_serves_once_the_others_are_declared_lost`. It was not applied.

## Tests

`closed_epochs.rs` in the simulator's regressions has one script per row. The first two fork the range with the mutant `closing-ignores-every-later-epoch`, and
the first also with `closing-ignores-the-directory`. The third is marked as expected to fail.

## Cost

Such members wait for a holder of the later epoch.
