# A lock from before a correction of fast clocks outlives its duration

Found by an independent test of deadlines, by a model. A lock of 8 s was present 29 s later, after the clocks were corrected by -300 s.

**Cause.** Only a forward step keeps the earlier time for earlier durations, and a measurement is dropped after 2 s.

**Fix.** None is safe with the present key record, by reasoning. Under clocks that are 300 s fast, `PX 300000` and a `PXAT` of 600 s after the true time store the same deadline and duration. After the correction, the first must end in 300 s and the second in 600 s.
Keeping the fast time for earlier keys would thus end keys early while all clocks are right. The record needs the kind of its deadline, which those of 0.4.0 lack.

The timer would also need a second scan by the earlier time. Starts from before and after a backward step overlap, so a record shows its time only while its start is still in the future.

**Cost.** None.

## Record

- Class: B
- State: Open
- Test: the expected failure `duration_from_before_a_backward_step_ends_on_time`
- Cost of the fix: None.
