# A starting node with a slow clock reported an unknown outcome with an expired ID

A remainder of [FB7](generated-ids-expired.md). Found by an independent test of the core, by a model.

**Symptom.** One of three nodes is 300 s behind, and restarts during a partition of 2.5 s. A gRPC `Put` without an ID ends as unknown, and `resolve` answers *expired* for the returned ID. No data is lost, and nothing executes twice.

**Cause.** Until a node has the cluster's time, its frontends generate IDs from the machine's clock. Once an attempt had left, a timeout or a second attempt made the outcome unknown.

**Fix.** A write with such an ID waits before its first attempt, until the node has the cluster's time, or some peers' readings and none of them is over 30 s ahead. If the ID has lost half of its lifetime by then, the write is refused, and
clients retry it with a new ID. Waiting only for the cluster's time would stop the writes of a node whose clock sources are mostly down, although their range has a majority. So if the first peers to report are as slow as the node, the case remains.

**Cost.** The first writes after a start wait for a peer's gossip. Without any peer they are refused after the request timeout.

## Record

- Class: C
- State: Fixed, unless the first peers to report have the same slow clock
- Test: `id_from_the_slow_clock_of_a_starting_node_gets_no_unknown_outcome`; `id_from_the_slow_clock_of_a_starting_node_is_refused_beside_a_peer_that_is_as_slow` (expected to fail)
- Cost of the fix: The first writes after a start wait for a peer's gossip
- ID in the customer's list: FB7
