# After the salvage of a damaged snapshot, an applied request ID executed again

A lead from a review by a model, reproduced with real processes.

**Symptom.** `salvage` reported a range as incomplete, and the restored cluster had the effect of a write. The retry of its ID applied it a second time, in two cases.

| Damaged chunk of the snapshot | Cause |
|---|---|
| The first, with the epoch and the horizon | Without a horizon the backup omitted the range's expired IDs, although the store still had them. The substitute, all IDs from before the restore, lacks those of clocks that were ahead. |
| One with request records | The backup listed the expired IDs as if the records were complete, so a missing record counted as an unused ID. |

**Fix.** A remnant that may lack request records, or the store's fields, gets horizon 0, so the format of `.salvaged` files is unchanged. For horizon 0 the manifest now has both the known expired IDs
and `may_lack_requests`, for which the restore also expires every earlier ID without a record. The range's keys count as keys with removed permanent IDs.

**The other half of the lead is no bug.** Unused older IDs are answered as expired after such a restore, because nothing tells them from those whose records were lost.

**Open: the retry of a permanent ID whose record was destroyed executes again.** `resolve` answers *expired* for it. Two clusters, of which one has used the ID and the other a neighboring ID
in the same chunk, leave the same sound chunks. The only answer that is safe for both is *expired* for every unknown permanent ID in the chunk's interval. Such an ID has no time,
so that refusal would last forever and include new IDs: all of them if the last chunk is lost, since it has no upper bound. A second copy of the IDs in the snapshot would only move the case to
two damaged chunks, and existing files lack it. An intact replica's directory avoids the case. The expected failure is `permanent_id_whose_record_was_in_a_damaged_chunk_is_not_applied_again`.

**Limit.** An ID with a lifetime also executes again if its record was destroyed and its time is later than the salvage. The report lists the range as incomplete.

**Tests.** In `request_ids/restores.rs`, `id_that_a_jump_has_expired_stays_expired_after_the_loss_of_a_snapshots_epoch` and `id_whose_record_was_in_a_damaged_chunk_is_expired_after_a_salvage`.
Both get *applied* without the fix.

**Cost.** The report has no time for such a range, and the restore needs cluster version 4.

**The remaining limit has ended** with [a refusal](../../restore-refuses-what-it-cannot-know.md).

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `id_whose_record_was_in_a_damaged_chunk_is_expired_after_a_salvage`
- Cost of the fix: Unused earlier IDs expire, and the restore needs cluster version 4
