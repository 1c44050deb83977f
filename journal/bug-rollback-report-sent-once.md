# A link reset erased the evidence of a rollback

**Row.** The first lead of part E. An independent test of the core, by a model, reproduced it.

**Symptom.** A node was reverted with its marker. The only running node that had seen its later log position could not send to it for
35 s, or until it restarted once more. The reverted node stayed trusted, and closed an epoch with a stale member, which lost a write.

**Cause.** A peer queued one `PreviousPosition` at the first frame of a new boot, and every reset of the link dropped it. The receiver
also compared the report with the log's end at the running boot's start, which later boots can have taken past the reported position.

**Fix.** A node keeps the positions of a peer's earlier boots, and sends them first on each new link. It forgets them when the peer has
acknowledged them and has then synced two batches, so that a crash cannot undo the verdict. From cluster version 4 the metadata holds
the position at which each of the last 64 boots ended, and a report is compared with that of its boot.

**Test.** The script `report_of_a_rollback_is_repeated_after_a_link_reset`. Its partition fails without the repetition, and its restart
without the recorded positions.

**Not changed.** The lead also notes that a replica whose rollback is found at run time is not quarantined. By reading, that gives no wrong
answer: its files passed the checks of the start, so its state is an earlier true one, like that of any lagging donor, and the receiver's
trust level does not depend on the donor's. A quarantine during a transfer would also take a requested delta for a full image.

**Cost.** Up to 1 KB per metadata record. A node that restarts right after the report of an emptied directory can get it again, and then counts as rebooted.
