# A one-way cut between two members skips versions within a call

Found by an independent test of [the fix for a gateway's fault](gateway-fault-skips-versions.md), by a model. 0.4.0 has it too.

**Symptom.** After a cut of 3.5 s, an open call jumps by 30 to 45 versions at one end of the link, and by 1 to 4 at a node that the cut does not touch. No last state is lost.

**Cause.** Read, not traced. The cut causes switches, and replicas catch up by a copy, which ends their subscriptions. The gateway subscribes again without telling the client. The simulator accepts that, because any fault of 1 s counts as a replica's failure.

**Fix.** Not tried. A lead: end the call as `UNAVAILABLE`, as at the end of a session.

## Record

- Class: A
- State: Open
- Test: `one_way_cut_between_members_ends_the_call_before_a_gap`, an expected failure
