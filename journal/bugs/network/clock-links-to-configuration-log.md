# Every starting node linked to the members of the configuration log

Row FB30. Found by the simulator's fresh seeds.

## How it showed

`default` seeds 110019289, 110405721 and 112400189 at `2370959` opened a link that the placement does not explain.

## Cause

Every starting node, and every node without a replica, asked those members for the time, so each of them had a link to every node. The check exempts the first
second after a change of the directory, where nearly all of these links opened.

## Fix

In a grid, a node asks as many of its neighbors.

## Test

`nodes_without_a_replica_do_not_all_ask_the_configuration_log_for_the_time` counts 305 such links without the fix, and none with it.

## Cost

None.

## Record

- Class: B
- State: Fixed
- Test: `nodes_without_a_replica_do_not_all_ask_the_configuration_log_for_the_time`
- Cost of the fix: None
- ID in the customer's list: FB30
