# Splits kept a second copy of all data on disk

FB1. An independent test of the disks, by a model, found it.

**Symptom.** Evenly loaded ranges reach `max_range_bytes` together. On a disk that was over half full, the next checkpoint ran out of space
at every attempt, and all writes were refused permanently. No document said how large a disk must be.

**Cause.** The parts of a split depend on their parent's file until they have their own. A checkpoint therefore replaced the parents' files only after
those of all replicas. A start with a damaged log did the same in code of its own, and so could never finish either.

**Fix.** Both use `FileQueue` (`crates/node/src/durability/file_queue.rs`). It takes the replicas in key order, and the file of a removed range follows the last
replica within its keys, in a later group. If such a replica was left out, because it has split again or receives an image, the parent waits for the next search.
The rule uses keys instead of a list of parts, since that also covers nested splits and parts that have left and returned. docs/storage.md gives the size of the disk.

**Tests.** In `crates/node/tests/durability/damaged_files.rs`, `checkpoint_after_splits_and_a_damaged_log_need_room_for_only_one_range` and
`start_with_a_damaged_log_after_splits_needs_room_for_only_one_range` run a node on a file system of at most the documented size. Both fail without the fix.
`crash_after_any_job_of_a_checkpoint_with_splits_loses_no_replica` checks the order.

**Cost.** A search sorts its files, and each split costs a checkpoint one more small job.

## Record

- Class: B
- State: Fixed
- Test: `checkpoint_after_splits_and_a_damaged_log_need_room_for_only_one_range`
- Cost of the fix: A search sorts its files, and each split costs a checkpoint one more small job
- ID in the customer's list: FB1
