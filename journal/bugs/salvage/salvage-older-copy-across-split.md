# `salvage` accepted an older copy from before a split

Found by an independent test of the [earlier fix](salvage-ignores-lost-replica.md), by a model.

**Symptom.** A bare majority consisted of a stale node and a copy from before a split. A third directory had logged a later write to a part, and had lost that part's snapshot. The status was 0.

**Cause.** The check looked for commits of the majority's own range and of the successors that it had accepted. The parts have other range IDs, and the split had been truncated from the log.

**Fix.** A range is also incomplete if any directory shows that its epoch, or the successor that the majority has accepted, has ended. The evidence is a later epoch on the same keys in a replica,
a remnant, a split or the configuration's routes, or the marker of a removed replica. A majority accepts a closing before any of these exists, so its latest directories cause no false report.

**Limit.** A logged commit does not name its range's keys. Without any such evidence, this is the [open case](salvage-older-copy.md).

**Tests.** The script `salvage_detects_an_older_copy_from_before_a_split` fails without the fix. The mutant is `salvage-ignores-the-parts-of-a-truncated-split`.
The new evidence hid the mutant `salvage-ignores-the-closing-of-a-lost-replica` from the existing scripts, so it has the new script `salvage_detects_an_older_copy_by_the_closing_of_a_lost_replica`.

**Cost.** A salvage keeps one more map of key intervals per directory.

## Record

- Class: A
- State: Fixed
- Test: `salvage_detects_an_older_copy_from_before_a_split`
- Cost of the fix: None
