# A range purged seconds-old tombstones although no node was full

An independent test of expiry and watches, by a model, found it.

**Symptom.** 12,000 expiring keys of 4 kB expired a cursor of age 16 s, where the manual promises 9 minutes. The release of a confirmed hold got `NOT_FOUND`.

**Cause.** A range above `max_range_bytes` purged all its tombstones instead of splitting, if they were over half of it.

**Fix.** Only a full member causes that purge. Such a range splits like any other, and ordinary compactions remove its tombstones after ten minutes.

**Cost.** Short-lived keys take memory for those ten minutes, and can cause more splits.

## Record

- Class: C
- State: Fixed
- Test: `oversized_range_keeps_the_tombstones_of_a_young_cursor`
