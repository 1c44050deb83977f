# `cluster add` admitted a node below the cluster version

FB34. Found by an independent test of the upgrades, by a model.

## How it showed

The version rose while one `cluster add` worked through its list. It then added a node of the previous release and exited with 0. The status was
healthy, and reads through that node failed.

## Cause

The version was read once, from one node, before the first addition. No rule of the status compared a node with the cluster's version.

## Fix

The command adds the node with the oldest release first, which holds the version. It compares that node with the highest version of any node before
and after the additions; a rise in between gives status 4. The status reports a node below the cluster version as `not-joined`.

## Rejected

A check in the configuration log needs a new command, which the log cannot execute before the very rise that it must guard.

Undoing the addition was tried on real processes. The removal after the race succeeds, but it is final: once the node was upgraded, `cluster add` refused
its ID. That is worse than status 4, whose advice to upgrade the node needs no new ID.

A check by the node that receives the command only narrows the race, because the rise can be in the log before that node has applied it. It was not built.

## Test

`survey_counts_no_node_that_is_leaving_or_below_the_cluster_version` in `crates/epochkv/tests/cli/membership_guards.rs` covers the status. The
order needs a race, and has no test in CI.

## Cost

Two surveys per `cluster add`.

The expected failure for a rise between the first check and the addition is `tests/known_issues/tools/add_old_node_during_rise.py`.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `survey_counts_no_node_that_is_leaving_or_below_the_cluster_version`
- Cost of the fix: Two surveys per `cluster add`
- ID in the customer's list: FB34
