# `can-stop` approved the only holder of a range

An independent test of the membership changes, by a model, found it. A move's target was killed before the closing reached it. `can-stop`
approved the former member, which was then emptied, and all 60 keys were lost.

**Cause.** The command examined only the ranges whose newest route had the node. Three related checks had similar gaps. A ready node counted
as a voter without a replica of the route. A node was ready without an assigned replica if it had ever deleted one of that range, as a
move's target does with an abandoned copy. `declare-lost` saw only the replicas of current members.

**Fix.** Every range must keep its majority, as the manual says. Listing the former members would not suffice, because one that does not
answer reports nothing. A voter needs a reported replica of the route, a deleted replica counts only from the route's epoch, and
`declare-lost` examines all replicas of the node.

**Test.** `no_node_can_stop_while_a_range_is_stalled`, `ready_member_counts_for_a_majority_only_with_a_replica_of_the_route`,
`replica_that_was_deleted_before_a_route_does_not_count_for_it`, `former_member_that_still_has_a_replica_is_not_declared_lost`.

## Record

- Class: A
- State: Fixed
- Test: `no_node_can_stop_while_a_range_is_stalled`
- Cost of the fix: While any range is stalled, `can-stop` approves no node
