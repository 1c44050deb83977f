# A slow member postponed a catch-up that its range needed

An independent test of the operator's tools, by a model, found it.

**Symptom.** One of three members was slow, and had missed two switches. After a reboot of a second member, or a cut link between the other two, the range answered
`no majority` until the slowness and its hold had ended.

**Cause.** `CatchUp::is_needed` had its own count for a slow node: the named, unsuspected members. It included a rebooted member, and both ends of a cut link. A full node
had a [second count](../disk-and-memory/full-member-fetches-until-exit.md), and the wait for the [removal of a parent](../consensus/parent-beside-its-parts.md) a third.

**Fix.** All three use `has_majority_of_peers`: a majority of the other members run their named boots, and form a clique. It shares the clique search with the selection of members.

**Test.** `slow_member_catches_up_if_a_voter_reboots_or_the_voters_are_partitioned` (`crates/simulator/tests/regressions/transfers.rs`) fails without the fix.

**Cost.** A slow node also catches up while a restarted or leaving voter leaves the others short of a majority.

## Record

- Class: B
- State: Fixed
- Test: `slow_member_catches_up_if_a_voter_reboots_or_the_voters_are_partitioned`
- Cost of the fix: A slow node also catches up while a restarted or leaving voter leaves the others short of a majority
