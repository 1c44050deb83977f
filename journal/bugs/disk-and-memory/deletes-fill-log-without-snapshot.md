# Deletes fill the log of a full disk that has no room for a snapshot

It is the remainder of [the reads that filled the log](reads-fill-log-of-full-disk.md), which an independent test, by a model, found.

**Symptom.** A node has 45 MB of data and 10 MiB free. After about 2,500 deletes of keys of 4 kB, a write of its log finds no space. With 200 MiB free, all 5,000 succeed.

**Cause.** The log is truncated only after a snapshot, and deletes are not refused for its size, because only they can make that file fit.

**No fix was tried.** A refusal just before the end of the space would keep the node's vote, but an operator would still have to free space, as for [the log that waits](log-write-without-space.md).

**Tests.** `crates/node/tests/durability/disk_space.rs`.

## Record

- Class: B
- State: Open
- Test: `deletes_leave_space_for_the_log_of_a_full_disk_without_room_for_a_snapshot`, an expected failure
