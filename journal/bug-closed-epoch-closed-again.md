# An epoch from before a move was closed a second time

An independent test of the core, by a model, found two schedules on real processes. The second was a lead of an earlier test. One variant is open.

## Symptom

A range of three replicas moved one replica while another member was down. That stale member later met a node with a restored directory from before the
move. They closed the old epoch again, served an overwritten value, and acknowledged writes. The range had two histories, and the status was healthy.

| The third member of the old epoch | Who knew of the move | State |
|---|---|---|
| Was drained, and then declared lost | The directory, and the new member if it ran | Fixed |
| Had a damaged log, and answered from quarantine | That member | Fixed |
| Was emptied or lost, and the ballot preceded the directory, or the members were cut off | The configuration log | Fixed by the second fix |
| Was emptied, the new member was down, and the same three nodes were the configuration log | No running node | **Open** |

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

## The open variant

The configuration log cannot be asked about its own epoch, and shows no move that it has not recorded. For the first case no rule exists. Three nodes hold the log and the keys:

| Time | Execution 1 | Execution 2 |
|---|---|---|
| 1 | Node 3 is killed. Node 1 loses power. | Node 3 is killed. Node 1's disk is copied. |
| 2 | Nothing | Node 4 is added and replaces node 1. Nodes 2 and 4 acknowledge a write. Node 4 stops. |
| 3 | Node 2 is emptied. Nodes 1 to 3 start. | Node 2 is emptied. Node 1 is restored from the copy and rebooted. Nodes 1 to 3 start. |

The three running nodes have the same disks and markers in both, and none lists node 4. The documented fault model requires them to serve in execution 1, and
to acknowledge the write in execution 2. They then return the old value in execution 2. The argument needs no move: nodes 1 and 2 can acknowledge the write instead.
So "no wrong answer" and "a rebooted majority serves once the others answer, even empty" exclude each other when the log's own members lose a majority of their disks.

The sound alternative is to drop that quorum for the configuration log, and to require `cluster confirm-disks` whenever its bare majority has an unverified disk.
A trial for all ranges stalled eight existing scripts, and it contradicts the fault test `rebooted_majority_serves_once_the_others_are_declared_lost`. It was not applied.

An independent check, by a model that read the code, found the argument sound but a fix left to try: in `Answers::is_quorum`, let only lost members, and no emptied ones, complete
a bare unverified majority of the configuration log, which refuses both executions until `confirm-disks` and leaves that fault test's schedule unaffected.

## Tests

`closed_epochs.rs` in the simulator's regressions has scripts for each row. They catch the mutants `closing-ignores-every-later-epoch`, `closing-ignores-the-directory` and
`closing-ignores-the-recorded-epoch`. That of the last row is marked as expected to fail. The simulator does not inject the variant without a move, which is the loss of a majority.

## Cost

Such members wait for a holder of the later epoch. A bare unverified majority, and a rebooted range with one replica, also wait for the configuration log, or for
`cluster confirm-disks`. Each such node reads pages of up to 8,192 epochs from the log's leader.
