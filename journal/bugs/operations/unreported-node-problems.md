# An isolated empty node stayed ready, and a changed region was silent

FC3. Found by an independent test of the operator's tools, by a model.

## How it showed

A cut-off node without replicas was ready and the cluster healthy, while every request through it failed. A node with a changed `region` ran without
a warning, and its replicas never moved back.

## Cause

Readiness and the list of peers came only from replicas. The rejection of a start report was discarded.

## Fix

A node without replicas that suspects all its clock sources is not ready, and lists them as unreachable peers. A node exits with an error when its
node list has another region for its ID.

## Test

`isolated_node_without_replicas_is_not_ready` and `node_with_a_changed_region_exits` in `crates/epochkv/tests/cli/membership_guards.rs`.

## Cost

A node that ran with a changed `region` no longer starts until that is corrected.

## Record

- Class: C
- State: Fixed
- Test: `isolated_node_without_replicas_is_not_ready`
- Cost of the fix: A node that ran with a changed `region` no longer starts until that is corrected
- ID in the customer's list: FC3
