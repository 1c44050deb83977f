# A region's only node keeps its replicas while it is full or slow

It has been known since [the capacity rules](../../capacity.md) were built.

**Symptom.** Nine nodes are in five regions, and node 1 is alone in its own. 77 s after its disk has filled or it has become slow, all 20 ranges still have four voters, although four nodes could take its replicas.

**Cause.** Placement makes no move that reduces the spread over regions unless an operator asks for it. It treats an unreachable node in the same way: that run also ends with four voters.

**No fix was tried.** Two replicas in one region make the loss of that region cost two voters, and each return of the node would move all its data twice.

**Tests.** `crates/simulator/tests/regressions/capacity.rs`. The control drains the full node, and ends with five voters.

## Record

- Class: C
- State: Open
- Test: `only_node_of_a_region_is_replaced_if_it_stays_full` and `only_node_of_a_region_is_replaced_if_it_stays_slow`, expected failures
