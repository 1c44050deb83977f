# A cluster that restarted with new addresses stalled

FB11. Found by an independent test of the operator's tools, by a model.

## How it showed

15 nodes restarted with new addresses and updated seeds, and never served.

## Cause

Only the configuration log spread addresses, and its members dialed each other's old ones.

## Fix

A node that has moved announces its address to its seeds every second until it is listed. A seed answers with all recent announcements. The two
messages need cluster version 4.

## Test

`members_of_the_configuration_log_find_each_other_through_a_seed` in `crates/node/tests/address_changes.rs`.

## Cost

None while no address changes.

The expected failure for the stall below cluster version 4 is `members_of_the_configuration_log_find_each_other_below_cluster_version_4`.
That for members without a common seed is `members_of_the_configuration_log_find_each_other_without_a_common_seed`.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `members_of_the_configuration_log_find_each_other_through_a_seed`
- Cost of the fix: None while no address changes
- ID in the customer's list: FB11
