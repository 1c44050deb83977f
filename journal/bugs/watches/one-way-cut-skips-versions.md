# A one-way cut between two members skips versions within a call

Found by an independent test of [the fix for a gateway's fault](gateway-fault-skips-versions.md), by a model. 0.4.0 has it too.

**Symptom.** After a cut of 3.5 s, an open call jumps by 30 to 45 versions at one end of the link, and by 1 to 4 at a node that the cut does not touch. No last state is lost.

**Cause.** A switch leaves out an end of the link, which catches up by a copy and so ends its subscriptions. The gateway subscribed again without telling the client. The simulator accepted that, because any
fault of 1 s counted as a replica's failure. In 160 simulated runs, over three protocols, five cuts and every node, only the ends of the link lost their subscriptions. On real processes, an untouched
node skipped versions only after an earlier cut, which had made it subscribe to another replica. That fits a source at an end of the next cut, but was not traced.

**Fix.** A source that loses live keys sends `Interrupted`, and the call fails as `UNAVAILABLE` after the changes before it. That covers every path: a copy, a switch that leaves the replica out, a lost majority, and
a part of a split that has arrived as a snapshot. Only a move and falling behind still continue within the call, and the simulator accepts no other cause.
Eight cuts on three and five real nodes gave seven gaps of 31 to 199 versions before, and seven ended calls without a gap afterwards.

| Option | Verdict |
|---|---|
| End the call at every end of a subscription | Not built. It needs no new message, but each move of a rebalancing would restart all watches of a wide prefix. |
| The source closes the session | Not built. It would also end that gateway's watches of healthy ranges. |
| Fetch the missed versions from another replica | Not built. Replicas keep commands only briefly, and no states. See [the design](../../watch-sessions.md). |

**Cost.** One item of cluster version 6; below that version the bug remains. The resume covers all ranges of the watch, so their keys can skip versions too. The libraries resume by themselves, so their
callers get the latest states, as after any failure of a replica.

## Record

- Class: A
- State: Fixed
- Test: `one_way_cut_between_members_ends_the_call_before_a_gap`
