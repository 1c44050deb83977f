# A node that missed a split stored its keys twice

Part of FB30 (K10). Found by the simulator's fresh seeds: `default` 110203944 and 111201828 of release 0.2.0. One case remains.

## How it showed

A node exceeded its memory bound after it had missed a split.

## Cause

It copied the parts, and kept the parent until the configuration log had recorded them.

## Fix

| Change | When it helps |
|---|---|
| A holder of the parent asks a holder of the first part for the closing, and gets it if it is still at hand. | The node can execute the closing, and needs no copy. |
| The node postpones its copy while a majority of the part runs without it. | That majority records the part, which removes the parent first. |
| The first copy of a part removes the parent, if a later epoch of the parent is closed. | The parts need this node at once. It never voted in that later epoch, and can still copy it. |
| The last copy of a part removes the parent, unless a part is trusted less. | The node holds the parent's last epoch. It then has what the closing would have left. `oldest-upgrade` seed 1036 found this case. |

Only the first part causes a request, because each answer lists all parts.

The second change first counted the running members, whether or not they reached each other. If every connected majority included this node, the part stalled. A review by a model
found that before a release. It now uses the [rule of slow and full members](../slow-members/slow-member-stalls-range.md), and
`node_that_missed_a_split_copies_the_parts_if_their_running_members_are_not_connected` fails without it.

## The remaining case

A node that holds the parent's last epoch, cannot execute its closing, and is needed for a majority of the parts holds both until it has copied the last part, or they are recorded.

| Option | Why not |
|---|---|
| Remove that parent with the first part | The node could not hold that epoch again, so the loss of the only closer would stall the parts that it has not copied. |
| Delete the part's keys from the parent | Snapshot files, donors and salvage would all have to handle a replica with holes. Not tried. |

## Tests

Three simulator scripts, which exceed the bound without the fix: `node_that_missed_a_split_copies_the_parts_after_the_removal_of_the_parent`,
`node_that_cannot_execute_a_split_removes_the_parent_with_its_last_copy_of_a_part` and
`node_that_missed_a_switch_and_a_split_removes_the_parent_with_its_first_copy_of_a_part`.

## Cost

While the configuration log cannot record a split, a node that missed it holds no part, unless the part loses its majority.

The expected failure for the remaining case is `node_that_cannot_execute_a_split_stays_within_its_bound_while_it_copies_the_parts`.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `node_that_missed_a_split_copies_the_parts_if_their_running_members_are_not_connected`
- Cost of the fix: While the configuration log cannot record a split, a node that missed it holds no part, unless the part loses its majority
- ID in the customer's list: FB30
