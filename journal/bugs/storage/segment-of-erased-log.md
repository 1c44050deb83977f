# A segment of an erased log continues the new log

Found by seed 9747 of the default family, at 0.5.0.

**Symptom.** A node is emptied, and logs the first part of the configuration range's image at position 4. Its second segment is then replaced by the copy from before the erasure, which also starts at
position 5, in the middle of an earlier image. The start fails with `this release cannot read the data directory`. Without an image at the boundary, the segment's records were replayed as the node's
own, and could hide votes. No run has shown such a loss.

**Cause.** A segment named its predecessor only by sequence number, end offset and last position, and `synced-position` named only a position. All of them repeat after an erasure or a rollback.

**Fix.** Each segment has a digest of its salt and its frames' payload checksums. The successor's header and `synced-position` name it, and a difference is damage of the log. So is a logged image that
cannot be decoded, which still covers the logs of earlier releases.

| Option | Result |
|---|---|
| Each header has its predecessor's salt | Not enough. The segment in which two continuations of a copied directory diverge has one salt in both, and nothing names the newest segment. Two of the mutants are these gaps. |
| The same only from cluster version 6 | Not needed. Both headers had unused fields, which 0.4.0 ignores and writes as 0, so a node can still go back. |
| The simulator accepts a refused start | Rejected: it weakens the check. |
| **A digest of the content, in the successor and in `synced-position`** | Chosen. |

**Cost.** One XXH3 of 4 bytes per sync, and no further write or byte. A `synced-position` from another log now counts as damage if its position is in the newest segment. The segments that an earlier
release has ended stay unchecked until the next checkpoint. Two continuations that differ in one frame pass with a probability of 2⁻³².

**Tests.** `foreign_segments.rs` of the storage crate replaces each segment in turn. Its mutants are `segment-follows-any-predecessor`, `any-segment-ends-the-log` and `segment-digest-is-only-its-salt`.

## Record

- Class: A
- State: Fixed
- Test: `segment_from_before_an_erasure_is_damage`, `segment_from_before_a_rollback_is_damage`, `undecodable_image_with_valid_checksums_is_log_damage`
