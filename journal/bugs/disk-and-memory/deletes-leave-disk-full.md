# Deletes freed no space on a full disk

Found by an independent test of the disks, by a model.

**Symptom.** Node 3 of three held 190 MiB in 20 ranges, and needed 4.5 MiB to vote again. Every 20th key was deleted, which is 9.5 MiB. After 70 s it had freed nothing.

**Cause.** There were four.

| Cause | Fix |
|---|---|
| A member that is left out followed a range only once that had shrunk by a sixteenth | It also follows from 4 KiB, the cost of a catch-up, beyond the size of its request records, whose total fluctuates |
| Its delta needed 32 MiB beyond the replica's size | A delta that shrinks the replica leaves 8 MiB |
| Deletes started a checkpoint only from the log's limit, up to 32 MiB | From 256 KiB they start one within 10 s |
| The deltas grew the log's files, of which a truncation kept 16 MiB beyond the log's limit | On a full disk, the unused files and each new one are within that limit |

**Fix.** See the table. With only the first three, one of two runs ended with 6.8 MiB *less* free space. The run that passed showed log files of up to 8 MiB, which led to the fourth.

**Tests.** `left_out_member_with_a_full_disk_applies_a_few_deletes` (`crates/simulator/tests/regressions/full_disk_images.rs`), `node_with_a_full_disk_releases_the_space_of_a_few_deleted_keys` (`crates/node/tests/durability/disk_space.rs`) and `log_of_a_full_disk_releases_the_files_of_a_burst` (`crates/storage/tests/log.rs`).

**Cost.** While keys are deleted, a full node rewrites the files of their ranges up to every 10 s. If other files then take all free space, its log has up to 16 MiB less to reuse before it waits.

## Record

- Class: B
- State: Fixed
- Test: `left_out_member_with_a_full_disk_applies_a_few_deletes`
