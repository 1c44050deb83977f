# A remnant of an earlier release hid the loss of request records

Found by an independent test of the [earlier fix](salvage-lost-request-records.md), by a model.

**Symptom.** Release 0.2.0 had started on a snapshot with a damaged chunk of request records. After a salvage and a restore, a retry applied again, and `resolve` cancelled an applied ID.

**Cause.** Only horizon 0 shows the loss, and that release writes the real horizon. Its `.salvaged` file took precedence over the equally late state from the snapshot that it had set aside.

**Fix.** A new `.salvaged` file has version 4 in its header, which earlier releases ignore. Any other counts as lacking request records, and yields to a replay of the same commands by this release.

**Open.** Once that release has taken a checkpoint, which it often does at once, its file is the only copy of the writes after the snapshot. It includes any [logged retry that its writer has applied again](salvage-replays-retry.md),
whose record looks like that of a first attempt. Preferring the snapshot would drop all of those writes. The expected failure is `remnant_of_the_previous_release_has_no_retry_after_a_checkpoint`.

**Test.** `remnant_of_the_previous_release_does_not_hide_lost_request_records` of the upgrade suite fails without the fix.

**Cost.** The restore of such a remnant expires unused earlier IDs, and needs cluster version 4.

**Superseded** by [a replay that stops keys, and a merge by version](../../salvage-merges-by-version.md).

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `remnant_of_the_previous_release_does_not_hide_lost_request_records`
- Cost of the fix: Unused earlier IDs expire
