# One fast host stayed undetected if its neighbor probed first

Found by an independent test of the reads, by a model.

**Symptom.** With one clock 30 ms ahead in a region of two hosts, only the neighbor fell back. 400 of 448 gets in other regions missed an acknowledged write.

**Cause.** Only the prober recorded a conflict. It then answered probes without an interval, so the fast host took a second clock in another region, whose delay hid the error. A node also used dates before any comparison of its clock.

**Fix.** The receiver of a probe compares too, and a node that answers without an interval exchanges heartbeats with the prober instead. Both nodes of a conflict fall back, name each other in the status, and keep comparing. A node uses no date until its second clock has answered. See [the design](../../clock-conflicts.md).

**Cost.** Writes at a node without a second clock wait for the release of each promise, which is one one-way delay later than its date.

## Record

- Class: A
- State: Fixed
- Test: `wrong_host_and_its_neighbor_fall_back_until_the_clock_is_corrected`, `dates_are_unused_until_a_second_clock_has_answered`
- Cost of the fix: Writes at a node without a second clock wait for the release of each promise, which is one one-way delay later than its date
