# A segment of an erased log continues the new log

Found by seed 9747 of the default family, at 0.5.0.

**Symptom.** A node is emptied, and logs the first part of the configuration range's image at position 4. Its second segment is then replaced by the copy from before the erasure, which also starts at
position 5, in the middle of an earlier image. The start fails with `this release cannot read the data directory`.

**Cause.** A segment names its predecessor only by sequence number, end offset and last position. All three repeat after an erasure. The replay joined the parts of two images, and took the decoding
error for the format of a later release. The segment header is the same in 0.4.0.

**Fix.** A later release's log is refused by its format version, before the replay. So a logged image that cannot be decoded is now damage of the log: that replica is lost, and the others are unusable
until they have caught up.

**What stays open.** Such a segment is noticed only if an image spans the boundary, or if the marker differs. Otherwise its records are replayed as the node's own, and can hide votes. No run has shown a loss.

| Option | State |
|---|---|
| Each segment header has its predecessor's salt | Removes the cause. It changes the format, and must not be written below cluster version 6. Not tried. |
| The simulator accepts a refused start | Rejected: it weakens the check. |

**Test.** `undecodable_image_with_valid_checksums_is_log_damage`. The open part has no test.

## Record

- Class: A
- State: Partly fixed
- Test: `undecodable_image_with_valid_checksums_is_log_damage`
