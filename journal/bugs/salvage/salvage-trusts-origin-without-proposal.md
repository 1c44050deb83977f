# `salvage` trusted an origin whose directory lacked its own proposal

Found by seed 2030 of the simulator's family `damage-catch-up`, at `0fc4df97`. It was not reproduced with separate processes.

**Symptom.** `salvage --latest-directories` called a range in dependency order complete, without an acknowledged write. Node 2 had committed the write with nodes 3 and 5, and returned to an older copy.
A bad sector made node 3's directory unusable. Nodes 1 and 7 had agreed to a conflicting write.

**Cause.** The four reports allowed a commit of either write. The option then makes the reporters count as trusted, and the closing rule drops a command that a trusted origin has not committed.
But the directories contradicted the option: node 5 held the proposal, node 2 did not, and an origin syncs a proposal before it sends it.

**Fix.** If a report has a proposal that its origin's report lacks, the option decides no ambiguous closing of that epoch, and the range is incomplete. An origin whose last frame may be lost is no such evidence.
The simulator's checks are unchanged.

**Limit.** A copy from between the proposal and the commit equals the latest directory of an origin that stopped then, and the conflicting write may have committed in that history. With a false `--latest-directories`,
the write is then still lost, as [the guarantees](../../../docs/reference/guarantees.md) state. The test's script shows it with the backup 10 ms later.
The simulator passes the option after a single node's rollback too, so a seed with such a copy would fail its check.

**Tests.** The script fails without the fix. The mutant is `salvage-ignores-a-proposal-that-its-origin-lacks`.

## Record

- Class: A
- State: Fixed
- Test: `salvage_detects_an_older_copy_by_a_proposal_that_its_origin_lacks`
- Cost of the fix: None for latest directories
