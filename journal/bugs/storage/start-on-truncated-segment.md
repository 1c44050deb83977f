# A start accepted a truncated segment

Found by a third independent test of the storage, by a model. The [earlier fix](../salvage/salvage-truncated-segment.md) covered only `salvage`.

**Symptom.** A node without a marker started on a segment that was cut at a frame boundary. With one replica, or after `confirm-disks`, a counter had 20 of 40
acknowledged additions. The start extended the file, so `salvage` then called the directory intact.

**Cause.** Only `salvage` checked the size of the file.

**Fix.** The first pass over the log, which both share, reports the cut as damage from cluster version 4. The start sets the log aside, and its replicas are unusable.

Below version 4 an intact file can end at its last frame. [The synced position](truncation-before-upgrade-record.md) exposes a cut there. Without that file the node counts as having
[dropped a frame](damaged-last-frame.md), so a single replica waits for the operator.

**Test.** `start_treats_a_truncated_segment_as_damage`.

**Cost.** A cut that removed only unused space also counts as damage. With one replica that needs `salvage`.

## Record

- Class: A
- State: Fixed
- Test: `start_treats_a_truncated_segment_as_damage`
- Cost of the fix: A cut that removed only unused space also counts as damage
