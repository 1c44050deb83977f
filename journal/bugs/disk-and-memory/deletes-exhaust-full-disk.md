# Deletes on full disks stopped a majority

Found by a search for other exits beside a full disk, by a model.

**Symptom.** Three nodes had 150 MiB free. Clients deleted absent keys of 1,000 bytes. Within 5 s, two nodes exited with `No space left on device`.

**Cause.** A full node accepts deletes, and each stores a request record. Their reserve was an eighth of `max_data_bytes`, whatever the disk had left.

**Fix.** On a full disk the reserve also ends when the records have grown by a quarter of the free space, or when less than 8 MiB is free, which [the log needs](reads-fill-log-of-full-disk.md). The same load then left 85 of 150 MiB, and 45 of 60 MiB.

**Cost.** From then on, and until records expire or space is freed, the node accepts only deletes of values that are larger than their records.

**Test.** `deletes_do_not_take_the_space_that_the_log_of_a_full_disk_needs`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `deletes_do_not_take_the_space_that_the_log_of_a_full_disk_needs`
