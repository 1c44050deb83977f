# Added nodes took no replica from a full node

The second half of FB13. An independent test of the operator's procedures, by a model, found it.

## Symptom

15 full nodes got one more node per region. One old node kept all its 100 replicas, so a third of the ranges kept refusing writes.

## Cause

A range can only be assigned to an existing copyset, and a joining node creates two. A node could stay in every copyset that derives from its original
one. Balancing compares the sums of whole copysets, which hide one overloaded node.

## Fix

From cluster version 4, balancing does not end while a node exceeds its region's mean by 20% and by 4 ranges. It adds a copyset in which the region's least
loaded node replaces that one. With 16%, a cluster that grows from 5 to 100 nodes had 19 peers per node; with 25%, 20 nodes plus 5 kept an imbalance of 1.23.

This covers only a large imbalance. When a cluster grows by a ninth, as from 45 to 50 nodes, an old node can keep all its replicas and stay below that limit.

## Attempts for a small growth

Both were measured on the state machine alone, and not applied. An old node that keeps all its replicas in the growth from 45 to 50 nodes has an imbalance of 1.11.

| Rule | Imbalance and most peers, 45 to 50 nodes | The same, 5 to 100 nodes |
|---|---|---|
| The fix | 1.12, 8 | 1.18, 12 |
| A limit of 8% instead of 20% | 1.07, 26 | 1.07, 52 |
| A further copyset of each region's least loaded node | 1.08, 15 | 1.09, 24 |

Each relieves that growth, but exceeds the 12 peers that the test of the long growth permits, and a smaller growth stays within any tolerance. A complete fix needs
the configuration log to know which nodes are full, so that only those get a further copyset. That takes a new replicated command, and was not tried.

## Tests

`placement::one_added_node_per_region_takes_replicas_from_every_overloaded_node` in `crates/control/tests/state` has an imbalance of 1.33 without the fix.

## Cost

More links after a growth: up to 16 peers instead of 8 in that test. The growth from 5 to 100 nodes takes another path, and ends with an imbalance of 1.18
and 12 peers instead of 1.07 and 8.

The expected failure for a small growth is `growth_by_a_ninth_takes_replicas_from_every_node`.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `one_added_node_per_region_takes_replicas_from_every_overloaded_node`
- Cost of the fix: More links after a growth: up to 16 peers instead of 8 in that test
- ID in the customer's list: FB13
