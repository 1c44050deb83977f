# Membership commands reported a refusal after an effect

FA25. Found by an independent test of the operator's tools, by a model.

## How it showed

`cluster remove 1 2` exited with status 3 after it had drained node 1.

## Cause

The commands send one change per node, and returned the last error as the outcome of all. `declare-lost` counted only the nodes that had
confirmed a fence, not those whose answer was lost. `range split` and `range pin` returned the refusal of a query that followed their command.

## Fix

`drain` and `remove` check the whole list first. All three commands run through `ExecutedChanges`, which turns any error after the first change
into status 4 and names the changes. `declare-lost` reports a refusal only if every node refused. The failure of a wait after `init`, a split or a pin is unknown.

## Test

`change_of_several_nodes_is_refused_only_without_an_effect` in `crates/epochkv/tests/cli/membership_guards.rs`. The lost answer of
`declare-lost` and the waits have no test.

## Cost

None.

## Record

- Class: A
- State: Fixed
- Test: `change_of_several_nodes_is_refused_only_without_an_effect`
- Cost of the fix: None
- ID in the customer's list: FA25
