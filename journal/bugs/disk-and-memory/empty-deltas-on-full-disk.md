# With many ranges and almost no free space, a member that missed no write does not catch up, or exits

Partly fixed. An independent test of the limits on images, by a model, found it. It needs a free space of about 2 kB per replica or less, far below `min_free_disk_bytes`.

**Symptom.** Node 3 of 3 is paused for 7 s, in which clients only read. Node 2 is killed 12 s after it resumes.

| Ranges | Free space | Result |
|---|---|---|
| 1,000 | 1 to 1.5 MiB | Node 3 installs no key range's image, and all ranges are unreadable. Commit 2370959 serves them, with 0 blocks left |
| 3,000 | 8 MiB | The disk reaches 0 blocks, and about 300 ranges are unreadable |
| 3,000 | 5 to 6.5 MiB | Node 3 exits with `No space left on device` |

**Cause.** `has_image_space` compares the encoded parts of an image with the replica's share, an eighth of the free space divided by the replica count.

1. A delta without data still has a header, which exceeds a share of under about 200 bytes. The limit on the sum of small deltas (5b58814) introduced this.
2. A catch-up takes about 2.5 kB of disk per range, and only its image is charged. The rest is probably the records of the switch that names the member again; that was not traced.

**Failed attempt.** With a minimum share of 1 KiB, the 1,000 ranges stay readable, but the disk ends with 0 free blocks (one run). That turns the first row into the last ones,
in which the node loses all of its ranges, so it was not kept.

**Fix.** A range with waiting requests gets a share of 1 KiB. Each counts as 4 KiB against half of the free space, until the next checkpoint.

**What remains.** The ranges beyond that budget still stall: at 2.5 kB each, 1,000 ranges do not fit into 1.5 MiB. The even shares still omit that overhead. With release 0.4.0, 3,000 ranges and
a second node stopped, 1,700 and 2,200 free bytes per replica took the disk to 0 blocks, but the node did not exit in any of four runs.

**Tests.** `full_member_fetches_empty_deltas_with_500_free_bytes_per_replica` (`crates/simulator/tests/regressions/full_disk_images.rs`) fails without the fix.
`full_member_fetches_empty_deltas_that_are_within_its_shares` is its control. The simulator's reported free space does not fall with its writes, and it does not show the exit.
That has [a fix of its own](log-write-without-space.md): a node whose log finds no space now waits for it.

## Record

- Class: B
- State: Partly fixed after 0.4.0
- Test: `full_member_fetches_empty_deltas_with_500_free_bytes_per_replica`; `all_ranges_serve_beside_a_full_member_with_500_free_bytes_per_replica` (expected to fail)
