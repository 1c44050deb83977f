# A slow copy made its node's other ranges refuse writes

Found by a review of the fix that stopped such a node from counting as slow, by a model.

**How it showed.** A rebuilding node received one range so slowly that its log passed `max_log_bytes`. The ranges in which it already voted refused writes as overloaded until that range had arrived: 164 of the test's 400 writes were applied.

**Cause.** Each part of a snapshot was logged on arrival, and a replay needs all of them. So no checkpoint could truncate the log until the last one.

**Fix.** If such a snapshot is all that blocks a checkpoint while the log nears its bound, the follower restarts the copy. Until its catch-ups have ended, it then keeps each snapshot's parts in memory, and applies
and logs them at the end. That equals a late arrival, so the replay and the format are unchanged.

Logging the received parts again, without a restart, was rejected: it would hold every image twice in memory. Buffering every snapshot would pause every catch-up at the end of each range.

**Changed test.** The earlier test of this schedule required an excessive backlog, which the fix removes. So nothing covered `record_snapshot_part` any longer.
`excessive_backlog_makes_no_node_slow_while_a_snapshot_arrives` gets that backlog from slow checkpoints, and `node_slow` is 1 without the call. Four schedules with a full disk reached no such backlog.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `slowly_arriving_snapshot_limits_no_writes_and_makes_no_node_slow`
- Cost of the fix: The blocking copies start again once. Each later one is loaded in one cycle and logged in one batch, whose duration was not measured. A node with a full disk still waits.
