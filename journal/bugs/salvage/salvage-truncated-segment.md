# `salvage` took a truncated segment for intact

Found by a second independent test of the operator's tools, by a model.

**Symptom.** The newest segment of one of two remaining directories ended early, as after an interrupted copy. `salvage` exited with 0, and
the counter had 53 of 100 acknowledged additions.

**Cause.** The end of the file passed for the end of the log. It could be one, because large frames extended their file. A dropped last
frame also left the directory a full witness of what it lacked.

**Fix.** The log extends a file to a sector beyond a frame, and syncs that, before it writes the frame. A file of cluster version 4 that ends at or
within its last frame is therefore damage for `salvage`. An older one, and any log that ends in an invalid frame, has an uncertain end: a bare
majority with such a directory needs one more member's. Checking only that the size is a multiple of a sector was rejected, because an interrupted
copy usually ends at one.

With one replica, [the synced position](../storage/damaged-last-frame.md) decides whether an uncertain end lacks an acknowledged write. If an earlier release
wrote the log last, nothing decides it, and the status is 1.

**Tests.** `salvage_reports_a_segment_that_was_cut_short`, `salvage_needs_one_more_directory_beside_an_invalid_last_frame` and
`only_a_cut_lets_the_newest_segment_end_at_its_frames`.

**Cost.** One more sync per new segment, and per 256 KiB or larger frame in a file without prepared zeros, as in a bulk load. It was not measured.
After a power loss, a bare majority of the directories can give status 1.

## Record

- Class: A
- State: Fixed
- Test: `salvage_reports_a_segment_that_was_cut_short`
- Cost of the fix: One more sync per new segment, and per 256 KiB or larger frame in a file without prepared zeros, as in a bulk load
