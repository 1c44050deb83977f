# After a reboot, a damaged last frame counted as torn

**Row.** FA3. An earlier review knew the cause by reading, and an independent test of the disks, by a model, showed it on real processes.

**Symptom.** After a power loss of all machines, one bit of one node's last synced frame was wrong. The node dropped the frame without a
trace. A truthful `confirm-disks --none-restored` made it trusted, so it closed the epoch with two stale members and lost the write.
With one replica no command was needed.

**Cause.** Without a marker, a frame that was torn before its sync looks like one that was damaged after it. Recovery assumed the first.

**Fix.** Recovery now classifies the bytes after the last valid frame.

| Finding | Verdict |
|---|---|
| A header of this segment with an error, or a frame of at most 512 bytes with a wrong payload | No interrupted write causes that, so the log is damaged. |
| A longer frame with a valid header and a wrong payload, and no matching marker | It is dropped, with a warning. The node durably records the boot. `confirm-disks` names the node, and leaves unverified every replica that no later epoch has named. |

An unverified replica proves nothing about what it lacks, so an ordinary power loss recovers as before. A closing can be undecidable
between two such nodes, so `--accept-dropped-frames` lets the operator take the risk instead of emptying a directory.

**Rejected.** Treating every invalid last frame as damage makes an ordinary power loss of three machines permanent. Searching for one wrong
bit by the checksum misjudges about one torn frame of 64 KiB in 8,000.

**Second fix.** The first left two cases: a last frame whose header is destroyed completely leaves no trace, and a range with one replica must serve after
a torn frame, so it also served after a damaged one above 512 bytes. `salvage` exited with 0 in both. The log now writes the position of each frame to the file
`synced-position`, after the frame's sync, and syncs that before the batch counts as durable. A log that ends before this position is damaged, for a start and
for `salvage`, at every cluster version. A frame directly beyond the position [counts as torn](dropped-frame-in-quorum.md), and the table above applies to the others.

| Rejected | Why |
|---|---|
| A commit record behind the frame | The next frame overwrites it, and a cut or one erased region removes both. |
| The position in the frame's own sync | After a power loss the position can be durable and the frame torn, which looks like damage again. |
| A checksum per sector | A torn sector can hold garbage, as a damaged one does. |
| A gate on cluster version 4 | Earlier releases ignore the file and only append, so its position stays a lower bound after a downgrade. |

**Third fix.** A log that an earlier release wrote last has no such file. Let frame F follow the log L in a zeroed segment. In one history the power fails after only
F's first sector is written, and nothing is acknowledged. In the other F is synced and acknowledged, and the disk then zeroes its other sectors. The directories are equal, so
a range with one replica now waits for `confirm-disks --accept-dropped-frames` in both, and its salvage has status 1. The same holds for a segment that ends at its last frame.
`salvage` also prints a `damage` line for each such invalid frame. An opening no longer rewrites a current `synced-position`: a second power loss could tear that write, and this
release's own torn frame would then need the operator. The tests are `only_replica_of_an_earlier_release_serves_once_its_dropped_frame_is_accepted`,
`salvage_reports_that_the_only_replica_of_an_earlier_release_may_lack_a_frame` and `power_loss_during_the_opening_keeps_the_evidence_of_a_torn_frame`. Each fails without its fix.
The cost is one command if a single replica reboots for its upgrade after a torn or a large write.

**Fourth fix.** A later independent test, by a model, zeroed the first 512 or 4,096 bytes of release 0.2.0's last frame. The zeroed header counted as the end of the log, although the
payload followed, so a single replica served the previous value and `salvage` exited with 0. A zeroed header with any non-zero byte after it in the segment now counts as an invalid last frame,
unless `synced-position` has reached the frame before the last valid one. That always holds after this release's own power loss, so its reused segments never need an operator. An opening keeps the
outdated position until the next frame, so the evidence outlasts a restart. The test is `zeroed_header_before_a_payload_is_reported_without_a_current_synced_position`, which fails without the fix;
`stale_bytes_after_zeros_are_no_frame_after_a_power_loss_of_this_release` guards the exception. The cost is one command after a reboot for the upgrade, if a reused segment has 32 stale zero bytes at the log's end.

**No fix is possible** for the rest of those logs. It also applies if this release's `synced-position` is lost together with the frame.

| Faulty history | Equal directories | Why they must serve |
|---|---|---|
| The disk zeroes all of F, with its header. | F was never written. | That is every clean log of an earlier release after a reboot. |
| The disk replaces the header of F by other bytes than zeros. | F was never written, and a reused segment has those bytes. | That is a clean log of an earlier release after its first checkpoints. |
| F is damaged on a whole majority of a range's members, and all members answer. | One power loss has torn F on those members. | A cluster must serve after a power loss, and damage on a majority is outside the fault model. |

The expected failure is `only_replica_of_an_earlier_release_does_not_serve_without_an_erased_frame`.

**Tests.** `every_wrong_bit_in_the_last_frame_is_reported` and `confirmation_does_not_trust_a_log_that_has_dropped_a_frame_even_after_a_restart` for the first fix; they now
remove the file. For the second, `synced_last_frame_that_is_erased_in_part_or_whole_is_damage` and `crash_never_lowers_the_synced_position` in the storage tests, and
`only_replica_does_not_serve_without_a_damaged_frame_of_several_sectors` in the node's. All fail without their fix.

**Cost.** After a torn write without that file, a range with only three running members needs a fourth, `declare-lost` or the option. Each batch takes two syncs in sequence instead of one,
and one more sector. In two alternating runs of `log_latency -- 1 0 4` (dev profile, load average about 140), the median with reused segments rose from 0.9 and 0.4 ms to 2.0 and 1.4 ms.
The first start of this release needs 8 KiB of disk. A file-by-file copy of a running node's
directory can count as damaged.

## Record

- Class: A
- State: Fixed
- State at 0.3.0: Partly fixed. [Row 1](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `only_replica_of_an_earlier_release_serves_once_its_dropped_frame_is_accepted`
- Cost of the fix: After a torn write without that file, a range with only three running members needs a fourth, `declare-lost` or the option
- ID in the customer's list: FA3
