# After a reboot, a damaged last frame counted as torn

**Row.** FA3. An earlier review knew the cause by reading, and an independent test of the disks, by a model, showed it on real processes.

**Symptom.** After a power loss of all machines, one bit of one node's last synced frame was wrong. The node dropped the frame without a
trace. A truthful `confirm-disks --none-restored` made it trusted, so it closed the epoch with two stale members and lost the write.
With one replica no command was needed.

**Cause.** Without a marker, a frame that was torn before its sync looks like one that was damaged after it. Recovery assumed the first.

**Fix.** Recovery now classifies the bytes after the last valid frame.

| Finding | Verdict |
|---|---|
| A header of this segment with an error, or a frame of at most 512 bytes with a wrong payload | No interrupted write causes that, so the log is damaged. |
| A longer frame with a valid header and a wrong payload, and no matching marker | It is dropped, with a warning. The node durably records the boot. `confirm-disks` names the node, and leaves unverified every replica that no later epoch has named. |

An unverified replica proves nothing about what it lacks, so an ordinary power loss recovers as before. A closing can be undecidable
between two such nodes, so `--accept-dropped-frames` lets the operator take the risk instead of emptying a directory.

**Rejected.** Treating every invalid last frame as damage makes an ordinary power loss of three machines permanent. Searching for one wrong
bit by the checksum misjudges about one torn frame of 64 KiB in 8,000.

**Still open.** With one replica, a damaged last frame above 512 bytes is dropped after a reboot with only the warning, because such a range
must also recover from a torn one, and `salvage` reports it only [if another directory could tell](bug-salvage-truncated-segment.md). A last frame whose header is destroyed completely leaves no trace, and is an undetected
rollback. Both need a checksum per sector or a second sync per batch.

**Tests.** `every_wrong_bit_in_the_last_frame_is_reported` in the storage tests, and
`confirmation_does_not_trust_a_log_that_has_dropped_a_frame_even_after_a_restart` in the node's. Both fail without the fix.

**Cost.** After a torn write, a range with only three running members needs a fourth, `declare-lost` or the option.
