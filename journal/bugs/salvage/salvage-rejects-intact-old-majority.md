# `salvage` calls an intact bare majority of an earlier release incomplete

**Open.** Found by an independent test of the storage fixes, by a model. It is a regression of [the check for truncated segments](salvage-truncated-segment.md).

**Symptom.** Nodes of `d8188ae`, `9e211bb` or `2370959` took large frames and stopped cleanly. `salvage` of two of three directories exited with 1:
"the log of node 2 may have lost its end". The backup is written, but is not certified as complete.

**Cause.** After large frames those releases prepare no zeros, so each frame extends the file, and the file ends at its last frame. `salvage` counts that as an uncertain end.

**Attempts, by reading the earlier log writer.** Such a file that is cut at a frame boundary has exactly the bytes that it had before the next frame was written.

| Other evidence | Why it does not decide |
|---|---|
| A record of a clean stop | Those releases log none. |
| The segment's intended size | It is not stored, and a segment can end anywhere below it. |
| The other directory of the majority | It need not have a write that the cut log and the absent member acknowledged. |
| Counting only a cut within a frame or a sector | An interrupted copy usually ends at a sector, and most frames have one sector. It would give status 0 without acknowledged writes again. |

So no fix is possible. Nodes 1 and 2 end at a frame boundary in both of two histories. In the first, all nodes stopped there. In the second, nodes 1 and 3 then acknowledged a write
in one more frame, and node 1's copy was cut before that frame. `salvage` of nodes 1 and 2 reads the same bytes, and status 0 is wrong in the second. Logs of this release do not have the problem.

The check stays, because the earlier bug, a silent loss, was worse than a false status 1. One more member's directory gives status 0.

**Test.** `salvage_accepts_a_bare_majority_whose_segments_end_at_their_last_frames` in the upgrade suite is expected to fail.

## Record

- Class: C
- State: Open at 0.3.0
- Test: `salvage_accepts_a_bare_majority_whose_segments_end_at_their_last_frames`
