# A repair never ends if its range is too large for every target

It has been known since [the capacity rules](../../capacity.md) were built, and is the remainder of [the refused moves](refused-moves-keep-node-full.md).

**Symptom.** A range of 1.2 MB loses a member, and the two spare nodes have a limit of 1 MB each. It still has four voters 141 s later.

**Cause.** Placement knows only the mean size of a replica, and nothing splits a range for a target's refusal.

**No fix was tried.** The refusal would have to carry the target's room, and the splits would need a bound for a cluster that has no room at all.

**Tests.** `crates/simulator/tests/regressions/capacity.rs`. In the control an operator splits the range, and both parts get five voters.

## Record

- Class: B
- State: Open
- Test: `repair_of_a_range_that_fits_no_node_ends_without_an_operator`, an expected failure
