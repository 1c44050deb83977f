# A node that started with a full disk gave up its replicas at once

Found by the [review of capacity](../../review-of-capacity.md), by a model.

**Symptom.** The node held no replica 30 s after its start, with a `replacement_timeout_ms` of 300 s. A running node keeps them for at least half of that time.

**Cause.** `LimitFilter` has no earlier limit in its first window, so the node reported a limit of 0.

**Fix.** A node with replicas reports no limit of 0 in that window. The configuration log keeps its previous report.

**Tests.** `start_with_a_briefly_full_disk_moves_no_replica`, with the control `node_that_starts_with_a_lastingly_full_disk_is_replaced` (`crates/simulator/tests/regressions/capacity.rs`).

The setup of `node_with_a_full_disk_refuses_the_replicas_of_a_failed_node` relied on the immediate evacuation, so it now has a `replacement_timeout_ms` of 20 s. Its assertions are unchanged.

**Cost.** Its ranges have one voter fewer for half of `replacement_timeout_ms`, counted from its last start.

## Record

- Class: C
- State: Fixed
- Test: `start_with_a_briefly_full_disk_moves_no_replica`
