# A replica with a dropped frame counted among four usable answers

Found by a third independent test of the trust levels, by a model. It is a gap of the [fix of FA3](damaged-last-frame.md).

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

**Second fix.** If all members had answered and the stricter rule left two conflicting commands unordered, the sealer assumed that the frames were torn, because otherwise
an ordinary power loss would have needed an operator. That dropped an acknowledged write whose commit and one vote were damaged. The reports are the same whether either command has
committed or neither has, as in [the undecidable closing](../consensus/undecidable-closing.md), so the sealer now waits for `confirm-disks`. Only a bare majority still assumes torn frames.
`salvage` keeps the dropped frames when it falls back to the recorded trust levels.

An ordinary power loss does not reach that refusal. A start counts a frame as dropped only if [`synced-position`](damaged-last-frame.md) cannot show that it is torn: the file is
missing, has an invalid slot, or is behind the log. Such a start records a lower position until its first batch, so that a second start draws the same conclusion.

**Still open.** Below cluster version 4, the answers cannot carry the flag. That matters only for logs that an earlier release wrote last, or that have lost `synced-position` too.
The expected failure `two_replicas_with_dropped_frames_wait_for_the_fifth_at_cluster_version_3` loses the write.

**Failed attempt.** Below version 4, such a replica sent its report and its acceptance to no other member. That script then lost no write, but stalled with all five nodes running and upgraded: the configuration
log lacked the two answers, and the version did not rise while it stalled. An intact segment of an earlier release that ends at its last frame also counts as a dropped frame, so an undamaged cluster that reboots for
its upgrade could need `confirm-disks`. The change was not kept.

**Second failed attempt.** Below version 4, such a replica answered as unusable, which earlier releases can decode. The same script then stalled for the remaining 60 s, with all five nodes running and both ranges sealed.

| Rejected by reading | Why |
|---|---|
| Withhold the answers only after an invalid frame | The script's frames are invalid, so it would stall as in the first attempt. So would an ordinary power loss that tears two frames of an earlier release. |
| Let the version rise without the configuration log | Only that log knows every node. A rise without it could exclude a node of an earlier release, and would not help while one runs. |

**Tests.** The script `two_replicas_with_dropped_frames_wait_for_the_fifth`, `consensus/tests/dropped_frames.rs`, and the mutant `dropped-frame-counts-as-unverified`.
`five_reports_with_a_dropped_frame_do_not_show_which_write_has_executed` runs the executions on production replicas, and fails without the second fix. The node's tests have
`torn_frame_beyond_the_synced_position_does_not_count_as_dropped`. The model checker's bounds have no dropped frames.

**Cost.** With such a log, four rebooted members wait for the fifth, for `declare-lost`, or for `confirm-disks`, and conflicting commands can make all five wait. `DiskTrust` has a
fourth variant, which no status reports.

## Record

- Class: A
- State: Fixed
- State at 0.3.0: Partly fixed. [Row 1](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `two_replicas_with_dropped_frames_wait_for_the_fifth_at_cluster_version_3`
- Cost of the fix: With such a log, four rebooted members wait for the fifth, for `declare-lost`, or for `confirm-disks`, and conflicting commands can make all five wait
- ID in the customer's list: FA3
