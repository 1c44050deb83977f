# A restarted node refused deadlines without the configuration log

Found by an independent test of the core, by a model. Three of the log's five members were down, and 7 of 10 nodes ran.

**Cause.** Its only sources were its range peers and the log's members.

**Fix.** All nodes are sources. [The design](../../one-clock-for-deadlines.md) has the options.

**Cost.** None beyond the probes.

## Record

- Class: B
- State: Fixed
- Test: `restarted_node_sets_deadlines_without_the_configuration_log`
- Cost of the fix: None beyond the probes.
