# Quorums after reboots

## Problem

Three of five replicas acknowledged a write. Two rebooted on older disks while the third was down. Four usable answers were a quorum, so the write was lost, although only a
minority had lost data. One rollback beside two emptied holders lost a write too. Both were reproduced on real processes. The quorum rule and the closing rule of dependency
order each assumed at most one rollback, and four earlier fixes had added exceptions to that assumption.

## The quorum

| Option | Outcome |
|---|---|
| Four usable answers once the fifth is emptied or declared lost | Two rollbacks and that member are the three holders. A refusal prevents that loss. |
| **A trusted majority, or every member usable** | Chosen. It needs no bound on the rollbacks. The special case of the configuration log, the wait for unrecorded moves, and the rules for dropped frames in answers are deleted. |

The cost is one `confirm-disks` after a power loss of all regions if a machine stays dead or has a damaged disk. With three replicas, a reboot while another member is
emptied and not yet rebuilt needs it too. That member could have accepted a closing before it was emptied, so it does not help that the epoch leaves it unnamed.

## The closing rule

The plan was to count every unverified reporter as a possible voter. By reading, any two unordered commands would then stall a range after an ordinary power loss, also with three
replicas. That form was not run. Two refinements keep it safe for any minority of rollbacks:

- A member that has agreed to one of two unordered commands has not agreed to the other.
- In a conflict, a command that only its origin holds is dropped. Its commit would need a rollback of all three voters.

What remains is two commands with two votes each and a fifth member with none. `five_unverified_reports_do_not_show_which_write_has_executed` runs three executions that
leave those reports, so no rule decides them. 400 seeds of the family `rollbacks` counted 15 ambiguous closings, of which 7 were undecidable.

**A failed first form.** The first refinement also used votes on decided commands, and three staged bounds failed. Their reduction merges states that differ in those votes, so it gave the rule
reports that no execution has. The rule now ignores such votes, which it does not need, and the reduction is unchanged.

## Every member usable, and a later epoch

The argument for "every holder was restored" showed a case that a refusal can prevent. A range of three moves from A to D while C is down. A and B later start on copies from before the move.
All three members of the closed epoch are usable, and only one current replica has lost data. They chose a second closing.

| Option | Outcome |
|---|---|
| Leave it to the directory and the peers' log positions | Both race with the ballot, and the directory does not show a switch that keeps the route. |
| Always wait for the configuration log's recorded epoch | After a power loss, one dead member of the log would stall every range. |
| **Ask the log, and continue if the query times out** | Chosen, and reversed by the [review](review-of-quorums.md). No range loses its availability. With the log down, the case equals a power loss, and is in the fault model. |

After a power loss of all regions, each sealing node now reads the recorded epochs in pages. That load was not measured on a large cluster.

## Mixed releases

0.3.0 has a second code for an unverified answer, which it does not count among four. New nodes always send that code, so an old sealer does not count them either. Removing the variant from
`DiskTrust` behind a custom encoding failed: the recorded values of format 4 must encode to their own bytes. It stays, as `UnverifiedAnswer`. An old sealer still lets unusable or lost members
complete a key range's majority, until it is upgraded.

## Evidence

| Check | Result |
|---|---|
| `faults::rollbacks` with the executable of 0.3.0 | The six tests of stalls fail, each with a read of the old value. The two tests of availability pass with both releases. |
| Mutant `four-usable-answers-are-a-quorum` | Violates the `rollbacks-*` bound of each protocol, and fails seed 3 of the family `rollbacks`. |
| Mutant `emptied-member-completes-a-ballot` | Violates the `emptied-holders-*` bound of each protocol. |
| Mutant `closing-assumes-one-rollback` | Violates `dependency-2-unverified`. |
| The two large staged bounds with two rollbacks | Pass, in 10.4 CPU minutes instead of 2.5, on a busy machine. |
