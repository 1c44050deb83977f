# One transient read error in the replay dropped the rest of the log

FA1. An independent test of the disks, by a model, found it by failing one `pread` with `LD_PRELOAD`.

**Symptom.** The node started as trusted, with every replica as it was before the unreadable frame. With a stale minority it served old
values, and these then replaced the data of the intact replicas.

**Cause.** A start reads the log twice. The first reading decided whether the log was damaged, and the second built the replicas. Nothing
compared them, so the second could halt the replicas at a gap that the first had not reported. In the other order, one failed read made
the node set aside an intact log, which with one replica per range ended its service. One failed read of a snapshot did the same to its replica.

**Fix.** Each reading of the log yields a `LogOutline`: its segments, its end, its count of batches and the indexes of its gaps. If two
differ, the start fails with `ReadingsDiffer` before it has changed a file, and the next start decides again. A snapshot that seems damaged is read again, and a
reading that passes all checksums decides. All these readings bypass the page cache, which would repeat a wrong read.

**Tests.** `one_faulty_read_stops_the_start_or_has_no_effect` (`crates/node/tests/durability/read_faults.rs`) fails or corrupts each read of a
start in turn. It fails without the comparison. The simulator now gives half of the starts during its faults one such read (FD4). It catches the mutants
`damage-in-the-replay-alone-is-ignored` and `log-continues-before-its-replayed-end`, which restore this bug and [the next](log-open-drops-frame.md).

**Cost.** A start reads the log from the device twice, and exits after a transient fault in it.

## Record

- Class: A
- State: Fixed
- Test: `one_faulty_read_stops_the_start_or_has_no_effect`
- Cost of the fix: A start reads the log from the device twice, and exits after a transient fault in it
- ID in the customer's list: FA1, FD4
