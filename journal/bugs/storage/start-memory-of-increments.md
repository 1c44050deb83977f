# A start needed up to 22 times the data's size to load increments

Found by an independent test of the disks, by a model.

**Symptom.** 600,000 keys of 120 bytes with small values (78 MiB) were overwritten seven times. The running node took 360 MiB, and each start 1,800 MiB, with a bound of 1,216 MiB.

**Cause.** The merge decoded, copied and sorted every record of every increment before it removed the duplicates: 130 bytes plus the key, for 14 bytes in the file. Up to 16 threads did that at once.

**Fix.** The increments are merged as sorted streams, with one decoded record of each. The threads together hold at most four buffer budgets of increments, or those of one file. Streaming the chunks from the file was not built: with many small increments, one chunk of each is all of them. The limits on a file's size still compare it with `data_bytes`, which now costs only disk space and time.

**Cost.** A start with large increments uses fewer threads.

**Test.** `merge_allocates_nothing_for_each_record_of_the_deltas` counts the allocations, and `threads_hold_no_more_than_the_budget_unless_one_share_exceeds_it` checks the budget.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `merge_allocates_nothing_for_each_record_of_the_deltas`
