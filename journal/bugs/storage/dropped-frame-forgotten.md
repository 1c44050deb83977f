# Below cluster version 4, a restart forgot a dropped frame

Found by a third independent test of the trust levels, by a model. It is a gap of the [fix of FA3](damaged-last-frame.md).

**Symptom.** During a rolling upgrade a node dropped a damaged last frame and restarted once more. A truthful `confirm-disks --none-restored` then lost an acknowledged write.

**Cause.** The metadata of earlier versions has no field for the boot that dropped the frame, and that boot's first batch overwrites the frame.

**Fix.** Before that batch, the node durably creates the empty file `dropped-frame-<boot>`, which earlier releases ignore. A start and `salvage` read it. A start at
version 4 removes it.

The end positions of earlier boots were forgotten in the same way, and [have files too](../rollbacks/rollback-report-sent-once.md#below-cluster-version-4).

**Test.** `restart_keeps_a_dropped_frame_below_cluster_version_4`.

Since [the log records its synced position](damaged-last-frame.md), the node in the tester's script finds damage and is unusable. The script then stops, because it waits for
`confirm-disks` to list that node as unverified. The test above removes `synced-position`, and so still covers this fix.

**Cost.** Below version 4, a restart withdraws `--accept-dropped-frames` for the replicas that have not switched since.

## Record

- Class: A
- State: Fixed
- State at 0.3.0: Partly fixed. [Row 1](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `restart_keeps_a_dropped_frame_below_cluster_version_4`
- Cost of the fix: Below version 4, a restart withdraws `--accept-dropped-frames` for the replicas that have not switched since
- ID in the customer's list: FA3
