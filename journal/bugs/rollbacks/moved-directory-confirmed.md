# A confirmed copy and its original were both trusted

Found by an independent test of the trust levels, by a model.

**Symptom.** Nodes 4 and 5 of five were down. Node 3 moved to another machine with a copy of its directory, `confirm-disks --none-restored` was truthful, and nodes 1 to 3 acknowledged a write. They were killed, and nodes 4
and 5 started with the original of node 3, whose machine had not rebooted. They answered with the old value and acknowledged writes, and the range stayed split.

**Cause.** The original still matches its marker, and the confirmation trusts the copy too. Two majorities that share no directory can then close one epoch. The command did not ask about an original.

**Fix.** No node of the second set knows of the copy, so only the confirmation can prevent it. The state directory holds a random machine ID, for each host label and marker directory, and the data directory holds the ID
of its last start. After a start with another ID, the node refuses a confirmation without `is_original_emptied`, and `confirm-disks` leaves it unverified without `--originals-emptied`. The record of the move
outlasts restarts until that statement. Both IDs are in the names of empty files, so no log record or peer message has changed.

| Rejected design | Reason |
|---|---|
| Infer the move from a missing position file | The new machine writes one at its first sync, so a restart hides the move. An upgrade and the return to older copies also lack the file. |
| Record `/etc/machine-id` | Containers lack it or share that of their image, and a second marker directory on one machine has the same effect as a move. |
| Never confirm a moved directory | A volume that outlives its machine could not end a stall. |

**What remains.** The original can still start as trusted beside peers that have missed the copy's boot in these cases. The manual and the command's question tell the operator to empty it.

- The copy cannot see the move: its machine is a clone with the same host label and state directory, neither machine has a state directory, or only earlier releases have written the directory. On a clone, every file equals that after a
  reboot of the original. A rule would have to question every reboot, or use a hardware ID, which containers and many virtual machines do not offer.
- The copy serves without a confirmation, as a rebooted node does, and the peers that would expose the original have not learned of the epoch that names the copy. This case comes from reading the code, and was not reproduced. Preventing it would stop every
  moved volume until an operator acts.
- The operator's statement is false.

`tests/known_issues/tools/cloned_machine_original_restarts.py` shows the clone, as an expected failure.

**Cost.** A moved volume, or a container that has lost its state directory, needs one more option when a range waits for its confirmation. A start syncs up to three more directories.

**Test.** `moved_directory_is_confirmed_only_with_the_statement_that_its_original_is_emptied`, which fails without the fix. It also checks that an ordinary reboot needs no option, nor a further statement for the same boot, which an independent test of the fix, by a model, found to be refused. The finder's script now stops at the
confirmation, which leaves node 3 unverified, so no write is acknowledged.

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `moved_directory_is_confirmed_only_with_the_statement_that_its_original_is_emptied`
- Cost of the fix: A moved directory needs `--originals-emptied` once
