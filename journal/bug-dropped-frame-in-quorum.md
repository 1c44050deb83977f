# A replica with a dropped frame counted among four usable answers

Found by a third independent test of the trust levels, by a model. It is a gap of the [fix of FA3](bug-damaged-last-frame.md).

**Symptom.** Three of five nodes acknowledged a write, all machines rebooted, and two of the three had a wrong bit in their last frames. With the
two stale members they closed the epoch without the write, and the third holder panicked when it returned. `salvage` likewise counted a
directory as a full witness once a start had dropped its frame, and accepted any four directories.

**Cause.** Four usable answers suffice because at most one disk is rolled back. A node that knew of a dropped frame answered like any unverified one.
The closing rule of dependency order made the same assumption, even with five reports.

**Fix.** From cluster version 4 such a replica answers both phases with `DiskTrust::DroppedFrame`.

| Rule | Change |
|---|---|
| Quorum | The answer does not count among the four. It counts once every member has answered or is declared lost. |
| Dependency order | The reporter is a possible vote. As an origin, it does not prove that it has not committed. |
| `salvage` | It needs a majority without an invalid or dropped frame, or every member, and uses the same closing rule. |

The simulated operator now accepts dropped frames only after a plain confirmation has left a range stalled for 2 s.

**Still open.** If all members have answered and the stricter rule leaves two conflicting commands unordered, the sealer judges those as before, and counts
`closing_assumes_torn_frames`. The reports are the same whether either command has committed or neither has, so the alternative is that an ordinary power loss
needs an operator. A write is then lost if two of its three holders have lost it. `conflicting_command_survives_two_damaged_frames` is expected to fail.
Below cluster version 4, the answers cannot carry the flag. Since [the log records its synced position](bug-damaged-last-frame.md), a frame that anything
depends on is never dropped. Both cases now need logs that an earlier release wrote last, or the loss of that file too.

**Tests.** The script `two_replicas_with_dropped_frames_wait_for_the_fifth`, `command_is_carried_if_its_commit_and_one_vote_may_be_lost`, and the mutant
`dropped-frame-counts-as-unverified`. The model checker has no dropped frames.

**Cost.** After a power loss that tore a frame, four rebooted members wait for the fifth, for `declare-lost`, or for `confirm-disks`. `DiskTrust` has a
fourth variant, which no status reports.
