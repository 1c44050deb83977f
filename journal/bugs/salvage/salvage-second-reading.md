# `salvage` trusted a second reading that differed from the first

FA12, and the salvage's part of FD4. Found by an independent sweep of injected file faults, by a model.

**Symptom.** One log sector of one of five directories became unreadable between the two passes. `salvage` exited with 0, and the
backup had the old value of all 400 keys. One wrong bit in one read did the same.

**Cause.** The second pass executed the log of the first pass's survey on the state of the second reading, and never compared the two.
Commands that the survey counted as executed were therefore skipped. A directory that was no source was read once, so a wrong bit in
its last frame passed for a torn write, and its report still counted towards the majority.

**Fix.** Every reading goes through `DirectoryView`, which hashes the result of each file operation. Every directory is read twice. If
the digests differ, the new reading replaces the survey, the written range files are removed, and the second pass restarts with a new
plan. After seven differences the directory is left out, with a `damage` line. Comparing positions and frontiers was rejected: it lists
the differences that somebody has thought of, and the digest covers all.

**Tests.** `no_single_faulty_read_changes_a_salvage` fails or corrupts each read of a salvage in turn, and
`directory_whose_readings_never_agree_is_left_out` corrupts all. Half of the simulator's salvages are repeated with one faulty read,
and with a sector that stays unreadable from some read on. The mutant `salvage-assumes-equal-readings` removes the comparison. Only the second fault
finds it, since the replay itself compares the readings within one pass.

**Cost.** Directories that are no source are read twice instead of once. Each difference repeats the second pass.

## Record

- Class: A
- State: Fixed
- Test: `no_single_faulty_read_changes_a_salvage`
- Cost of the fix: Directories that are no source are read twice instead of once
- ID in the customer's list: FA12, FD4
