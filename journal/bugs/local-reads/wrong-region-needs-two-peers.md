# A wrong region was detected only beyond its second-shortest delay

Found by an independent test of the reads, by a model.

**Symptom.** With a region 70 ms ahead, and one-way delays of 43 and 89 ms, no node fell back, and 564 of 564 gets were stale.

**Cause.** A node needed conflicts with two peers, and a range has one member in each region. A node with a conflict also sent no time in its heartbeats, so a detected fast region returned to its clocks every 60 s.

**Fix.** One conflict invalidates both bounds, and heartbeats keep their times during it. See [the design](../../clock-conflicts.md).

**Cost.** One wrong clock ends the local reads of every node that detects it.

## Record

- Class: A
- State: Fixed
- Test: `region_that_conflicts_with_only_one_peer_causes_no_stale_read`
- Cost of the fix: One wrong clock ends the local reads of every node that detects it
