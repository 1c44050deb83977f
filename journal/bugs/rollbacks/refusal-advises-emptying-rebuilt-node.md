# A refusal of `confirm-disks` advised emptying a node that had been rebuilt

Found by an independent test of [the earlier fix](refusal-keeps-restored-node-trusted.md), by a model.

**Symptom.** When no range waited, `--restored` was refused with the advice to empty the node, although it voted again. With another member dead, following that advice stalled the cluster for good.

**Cause.** The advice had no condition.

**Fix.** It names only nodes that do not answer, or have a replica that a rejection would make unusable, and says which restores do not count.

**Cost.** None.

## Record

- Class: B
- State: Fixed
- Test: `only_a_node_that_has_not_voted_since_its_start_is_to_be_emptied`
