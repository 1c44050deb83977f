# A repair overfills a node whose own copy takes over 30 s

Found by an independent test, by a model. It is the remainder of [an earlier bug](moves-fill-node-that-catches-up.md), and release 0.4.0 has it too.

**Symptom.** An emptied node needed 66 s to copy its own range of 10 MB. It first refused a repair of 10 MB, then accepted it, and ended at 119% of `max_data_bytes` with a vote in one of nine ranges.

**Cause.** `MoveBudget::track_own_copies` takes a count that has not changed for 30 s for a missing donor, although the copy is arriving.

**Fix.** Each snapshot part of a range with this node as a member restarts the 30 s. That suffices at 64 kB/s in the simulator, and not at 16 or 8 kB/s; at 8 kB/s the copy restarted 28 times. The change was not run on real processes.

**Cost.** A node keeps the room for its own replicas for as long as their copy progresses. A repair that has no other target waits meanwhile, and its range has one voter fewer. That wait was not measured.

**Tests.** `crates/simulator/tests/regressions/capacity.rs` has both rates. In the expected failure `repair_does_not_fill_a_target_whose_own_copy_barely_progresses`, a node with a limit of 2 MB stores 2.4 MB.

## Record

- Class: B
- State: Partly fixed after 0.4.0
- Test: `repair_does_not_fill_a_target_whose_own_copy_is_slow`; `repair_does_not_fill_a_target_whose_own_copy_barely_progresses` (expected to fail)
