# A short last row of the overlay had a single relay

Row FB12. Found by an independent test of moves, by a model.

## How it showed

With 17 nodes per region and the first of each down, no request crossed between the last nodes and the others.

## Cause

One of the two common neighbors of a pair was missing if the last row lacked its column, and a detour rarely found another path within four links.

## Fix

A node of an earlier row takes each missing position, so every pair has two common neighbors.

## Test

`nodes_of_a_region_have_two_common_neighbors_whatever_the_length_of_the_last_row`. The earlier test of the paths now expects 22 neighbors instead of 21 for regions
of 70, 17 and 1 nodes; its other cases are unchanged.

## Cost

A node of the last row has a full row of neighbors, and one that completes it has up to 15 more, with 31 nodes per region. At 1,000 nodes the maximum stays 31.

## Record

- Class: B
- State: Fixed
- Test: `nodes_of_a_region_have_two_common_neighbors_whatever_the_length_of_the_last_row`
- Cost of the fix: A node of the last row has a full row of neighbors, and one that completes it has up to 15 more, with 31 nodes per region
- ID in the customer's list: FB12
