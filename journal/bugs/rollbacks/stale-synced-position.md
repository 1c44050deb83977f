# After a downgrade, a rebuilt log counted as damaged

Found by an independent test of the fixes, by a model. It is a regression of [the synced position](../storage/damaged-last-frame.md).

**Symptom.** A node went back to release 0.2.0, which replaced its damaged log. At the next upgrade the intact new log counted as damaged, and the ranges stalled while another node was down.

**Cause.** Earlier releases leave `synced-position` in place when they set a log aside, so it described the previous log.

**Fix.** Below cluster version 4, a start whose marker matches the log removes a `synced-position` that is beyond the log's end. The marker shows that no output depends on a later batch.

**Rejected.** A salt in the file: a log without the segment of that salt can also be an older copy, which must count as damaged.

**Remaining case.** After a reboot there is no marker, so the node counts as damaged and is rebuilt from its peers, which is safe.

**Test.** `stale_synced_position_is_ignored_only_with_a_matching_marker`.

**Cost.** Such a start reads the log once more.

The expected failure for the remaining case is `stale_synced_position_is_ignored_after_a_reboot`.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `stale_synced_position_is_ignored_only_with_a_matching_marker`
- Cost of the fix: Such a start reads the log once more
