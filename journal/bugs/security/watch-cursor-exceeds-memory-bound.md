# An altered watch cursor took a node to 2.5 GiB

Found by an independent test of tokens and limits, by a model.

**Symptom.** A cursor with 500,000 runs and a prefix of 4,000 bytes stalled the node. Without the fix, the test below kept a core busy for ten minutes before it was killed.

**Cause.** Each run became a key with the prefix, and a subscription. Nothing bounded their count.

**Fix.** Runs that start at a range are kept, because any watch has those. The others get 64 KiB, and the excess is merged into its predecessor, which only repeats states. A fixed limit on the size would refuse the valid cursors of clusters with many ranges.

**Cost.** One lookup in the directory per run. The same cursor now takes the node to 114 MiB, and fails no write.

## Record

- Class: B
- State: Fixed
- Test: `cursor_with_many_runs_in_one_range_takes_little_memory_and_misses_no_change`
