# `salvage` called a range complete although a given log showed a later commit

Found by the simulator, in seed 310001836 of `damage-catch-up` at `f9a4e2e`.

**Symptom.** A range of three replicas was called complete, and lacked an acknowledged write. Node 1 was down for the write, and node 2 had been rolled back to a copy
from before it. Node 3 had the write in its log, but its snapshot of the range had an unreadable sector.

**Cause.** The directories of nodes 1 and 2 look like an intact majority. `salvage` compared its closing with the commits of the other replicas, but only of those that
the replay could rebuild. It dropped the records of a replica without a base state, and the commits of one that became a remnant. The same held for a later epoch or a split
that only such a log showed, and for files that a start had set aside.

**Fix.** The replay notes each epoch's highest committed index per lane, and whether it was closed, from every sound batch and every discarded replica. A range is incomplete
if any directory shows a commit outside the closing, a commit in a later epoch, or a chosen closing that no reporting member has accepted. With the latest directories
of a majority, none of these can occur.

**Limit.** The write itself is not recovered, because it has no base state. If the damage also destroys those records, this is the [case without evidence](salvage-older-copy.md).
A `.salvaged` file does not say which of its commands were committed.

**The simulator's check is unchanged.** Its [exemption](../../changed-checks.md#an-exemption-for-salvages-after-a-rollback) for an older copy beside a bad sector did not apply, because a second
fault on node 2, the removal of an unused segment, had reset `is_older_copy`. A seed with that sequence and no evidence can therefore still fail.

**Tests.** The seed has the same trace up to the salvage, and passes. The scripts `salvage_detects_an_older_copy_by_the_commit_of_a_lost_replica` and
`salvage_detects_an_older_copy_by_the_later_epoch_of_a_lost_replica` fail without the fix. Each of the three conditions has a mutant, `salvage-ignores-*`.

**Cost.** One map update per replayed record of a commit, also at a start.

## Record

- Class: A
- State: Fixed
- Test: `salvage_detects_an_older_copy_by_the_commit_of_a_lost_replica`
- Cost of the fix: One map update per replayed commit
