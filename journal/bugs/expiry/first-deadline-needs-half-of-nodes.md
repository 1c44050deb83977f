# A cluster's first deadline was refused while most nodes were down

Found by an independent test of deadlines, by a model. With six of ten nodes down, a range with four of its five replicas refused `SET lock 1 EX 2`.

**Cause.** A majority of the clocks counted only from the first use of a deadline on, however long the node had run.

**Fix.** If the first probes reach no majority, the last one of gossip counts. A node whose gossip has never covered half of the nodes still refuses. Probes at each start would end that, but would connect all nodes of every cluster; that was not tried. Trusting fewer clocks would let a wrong minority expire keys.

**Cost.** That first deadline waits for 750 ms.

## Record

- Class: B
- State: Partly fixed after 0.4.0
- Test: `first_deadline_needs_only_the_earlier_gossip_of_half_of_the_nodes`, and the expected failure `first_deadline_needs_only_a_majority_of_its_range`
- Cost of the fix: That first deadline waits for 750 ms.
