# Without `O_DIRECT`, a restart built on a cached frame whose sync had failed

FA7, known as K17 from a review. An independent test, by a model, reproduced it with a real failed writeback on ext4.

**Symptom.** After a failed sync the node exited, restarted, and acknowledged further writes. After a reboot its log had a corrupt frame before those writes,
and every replica was unusable.

**Cause.** Linux marks the pages of a failed writeback as clean and keeps them. The restart read the frame from the cache, and its own sync wrote nothing. Separately,
the data directory's entry in its parent was synced only if the node had created the directory.

**Fix.** Every reading of the log first drops the cached pages of all segments. Pages that are still dirty stay, and the sync at the opening of the log writes them or fails. A start
also syncs the directory's ancestors within its file system, as far as its user can read them.

**Tests.** `log_does_not_continue_after_a_frame_that_only_the_cache_has` (`crates/storage/tests/page_cache.rs`), which fails without the fix. The sync of the
ancestors has no test.

**Cost.** A start reads the log from the device.

## Record

- Class: A
- State: Fixed
- Test: `log_does_not_continue_after_a_frame_that_only_the_cache_has`
- Cost of the fix: A start reads the log from the device
- ID in the customer's list: FA7
