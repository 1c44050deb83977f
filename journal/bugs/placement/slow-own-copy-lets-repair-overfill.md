# A repair overfills a node whose own copy takes over 30 s

Found by an independent test, by a model. It is the remainder of [an earlier bug](moves-fill-node-that-catches-up.md), and release 0.4.0 has it too.

**Symptom.** An emptied node needed 66 s to copy its own range of 10 MB. It first refused a repair of 10 MB, then accepted it, and ended at 119% of `max_data_bytes` with a vote in one of nine ranges.

**Cause.** `MoveBudget::track_own_copies` takes a count that has not changed for 30 s for a missing donor, although the copy is arriving.

**Failed attempt.** Each snapshot part of a range with this node as a member restarted the 30 s. The test below still failed, and the change was withdrawn. That failure was not traced: the test's parts may be over 30 s apart. The change was not run on real processes.

**Tests.** The expected failure `repair_does_not_fill_a_target_whose_own_copy_is_slow` (`crates/simulator/tests/regressions/capacity.rs`), in which a node with a limit of 2 MB stores 2.4 MB.

## Record

- Class: B
- State: Open
- Test: `repair_does_not_fill_a_target_whose_own_copy_is_slow`
