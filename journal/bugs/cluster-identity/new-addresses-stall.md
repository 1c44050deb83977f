# A cluster that restarted with new addresses stalled

FB11. Found by an independent test of the operator's tools, by a model.

## How it showed

15 nodes restarted with new addresses and updated seeds, and never served.

## Cause

Only the configuration log spread addresses, and its members dialed each other's old ones.

## Fix

A node that has moved announces its address to its seeds every second until it is listed. A seed answers with all recent announcements. The two
messages need cluster version 4.

That needed a seed in common. From cluster version 6, every node that has hints exchanges them with its seeds each second, so it suffices that the seeds connect the nodes.
A hint carries its remaining lifetime, 32 s at its source. Each hop deducts a second, so hints cannot circulate for ever, and the later of two addresses wins.

| Option, not built | Objection |
|---|---|
| Forward the existing answer, which has no lifetime | Two nodes would renew each other's outdated hints. |
| Announce to every node that an answer names | It connects all nodes with each other, and does not pass a seed that has not moved. |

## Test

`members_of_the_configuration_log_find_each_other_through_a_seed`, `members_of_the_configuration_log_find_each_other_without_a_common_seed` and
`hints_cross_a_chain_of_seeds_and_then_expire` in `crates/node/tests/address_changes.rs`.

## Cost

None while no address changes. After a change, a node with hints sends one message per seed and second, until 32 s after the last announcement.

## Record

- Class: B
- State: Fixed at cluster version 6
- State at 0.3.0: Partly fixed
- Test: `members_of_the_configuration_log_find_each_other_without_a_common_seed`
- Cost of the fix: None while no address changes
- ID in the customer's list: FB11
