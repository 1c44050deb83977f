# A resumed watch delivers nothing while the range of its first key has no majority

It is a cost of the check that a cursor is of the cluster's history, from cluster version 6.

**Symptom.** A watch covers two ranges with disjoint members. It resumes while the first has no majority, and has not delivered a write of the second 9 s later. With the ranges exchanged, it delivers the write.

**Cause.** The cursor names one boot, of the source of its first key. Only that range's list of boots can confirm it, and the gateway grants no scan until then.

**No fix was tried.** A boot for each copyset would enlarge the cursor, and events before the check would let a client of a discarded history continue.

**Tests.** `crates/simulator/tests/regressions/watches.rs`.

## Record

- Class: B
- State: Open
- Test: `resumed_watch_delivers_another_range_while_its_first_has_no_majority`, an expected failure
