# The previous command line still removed cancellations

`ids3-old-cli-removes-cancellations`. Found by an independent test of the request ID fixes, by a model.

**Symptom.** In a cluster of version 4, `request-id remove` of release 0.2.0 removed a cancelled ID, whose write then executed.

**Cause.** Nodes still admitted `RemovalStep::RemoveRecords`, which has no exemptions. The simulator sent only that step.

**Fix.** From version 4 on, nodes refuse it at admission, and still execute it from logs. The simulator sends `RemoveUnlessExempt` once a node has version 4.

**Test.** `removal_by_the_previous_command_line_is_refused` in `crates/epochkv/tests/upgrade/stored_data.rs`.

**Cost.** A job that removes IDs fails until its executable is upgraded.

**Before the rise.** An independent review, by a model, pointed out that upgraded nodes still admitted that step during an upgrade. They now refuse it from a client at every version, and admit it only from a peer, so no removal
works through them until the rise. Nodes of an earlier release cannot be changed. The test is `removal_by_the_previous_command_line_is_refused_before_the_rise`.

## Record

- Class: A
- State: Fixed
- Test: `removal_by_the_previous_command_line_is_refused`
- Cost of the fix: A job that removes IDs fails until its executable is upgraded
