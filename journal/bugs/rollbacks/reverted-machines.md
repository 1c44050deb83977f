# Reverted machines and two rollbacks can lose acknowledged writes

FA31. Found by a review of the manual's admitted limits, by a model. Two cases are fixed.

## A resumed memory image whose clock jumps forward

**Symptom.** The process kept its boot ID, had forgotten its later votes, and was counted again. The only check was for an echo of a time that the process had not reached, and a
guest clock that continues at the true time passes it.

**Fix.** A heartbeat has its boot's log position, which only rises. A peer that gets a lower position with a later time ignores all further link frames of that boot. It answers with the highest possible
echo, at which the process exits (cluster version 4). The peer keeps the later position, so its report makes the restarted node's replicas unusable.

**Test.** `process_resumed_with_a_corrected_clock_is_stopped_by_a_peer_that_knows_a_later_position` in `crates/node/tests/malformed_frames.rs`. No test resumes a real virtual machine.

**Limit.** The image is exposed only if a peer that knows a later position hears it before its log has grown to that position again. Until then it can vote among the other peers.
The expected failure `process_resumed_beside_a_peer_without_a_later_position_loses_no_write`, in the same file, loses an acknowledged increment that way.

**Cost.** One comparison per frame.

## Data directories that are rolled back across a reboot

**Symptom.** Two members rebooted on older copies of their data directories, and the range served without their writes. So did a single replica, and one rolled-back member beside emptied holders.
A review of the remaining cases, by a model, noted that the argument below ignored the state directory.

**Cause.** No log position outside the data volume outlasted a reboot.

**Fix.** A node keeps a synced lower bound of its log's position in its state directory. A shorter log is unusable, as with a marker. The bound never makes a log trusted.

| Risk for an intact directory | Answer |
|---|---|
| A power loss | Only positions that the running boot has synced are written. |
| An emptied node, a new cluster with the old name and paths, or an earlier release that runs in between | Each log ID has its own file. IDs are random, and the positions of one ID only rise. |
| Starts on an older copy before the right volume returns | A boot that continues a log at position `P` under a new ID writes only `P + 1` for the old ID, which a longer log passes. One file per lineage, the first design, would have rejected the right volume after two reboots. |
| A copy of the cluster on the same machine | The file's name depends on `cluster_name` and `marker_directory`, and the marker's rule for copies applies. |
| A deliberate restore of all directories | It needs the deletion of the files, and the error names them. |

**Tests.** `rollback_after_a_reboot_is_detected_until_the_position_file_is_deleted` in the runtime tests, and the last five tests in `crates/node/tests/durability/markers.rs`.
`two_undetected_rollbacks.py --control` rolls back two data directories, and shows the loss with the earlier release only. The simulator has no state directory, so it has no mutant of this rule.

**Limit.** The state directory is rolled back or lost too, or the node moves to another machine, or the copy is from the last second before a crash.

**Cost.** One small synced write per second and state directory, on its own thread. A boot's first sync and a stop wait for one. A restore of all directories needs one more step.

## What no rule of the nodes can fix

A range has the members A, B and C, and the value `old`. C is down, and B's machine is saved. In each pair of executions, every running node has the same disks, memory, marker and
messages. So it answers alike in both: either with `old`, which is wrong in the first, or not at all, which stalls the second.

| Case | First execution | Second execution | A stall in the second means |
|---|---|---|---|
| A reverted machine, or a resumed image | A and B acknowledge `new`. A fails. B is reverted with its memory. C starts. | Nothing is written. B is frozen from the save until the time of the revert. A fails. C starts. | The loss of one replica stops a range whose other two are intact. |
| Two rollbacks | A and B acknowledge `new`, and both reboot on copies of all their disks from before it. C starts. | A and B are off for the same time, and reboot. C starts. | No cluster serves after a power loss. |
| `salvage` with an older copy | A and B acknowledge `new`. The command gets the earlier copy of B, and C. | Nothing is written. The command gets B and C. | No salvage of a majority has status 0. |

In the first and third row `new` is only on A or on disks that are not given, and in the second it exists nowhere. All are the loss of a majority of the range's copies of that write, which the durability promise excludes.

| Further evidence | Verdict |
|---|---|
| Peers' records of positions on disk | Only A saw the later position, and it is down or rolled back itself. |
| A step between the wall clock and the boot clock, or against the peers' clocks | The frozen machine of the second execution has the same step. Distrusting it would make a bare majority wait after any freeze or clock step, which the fault model allows. Tried and rejected; see below. |
| A gap between `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC` | It shows a suspension by the guest's own kernel, and neither a pause nor a clock step. A hypervisor's snapshot leaves none, so it covers only the revert to a hibernated machine. The process would have to exit and drop its marker after every suspension, because a boot that votes cannot become unverified. Possible, but not built: no test can suspend a machine. |
| The VM generation ID, or a counter in a TPM | It would tell the first row's executions apart, on platforms that have one. Linux's `vmgenid` driver has no file with the ID. It sends an event some time after the processes run again, so a vote can precede it. Possible in part, but not built: no test can revert a virtual machine. |

**Failed attempt: the clock step.** A trial build kept the wall clock minus `CLOCK_BOOTTIME` in a file beside the marker. A start that found it changed by over 15 s counted as a reboot.
Three nodes ran with the clock shim. All were killed, the wall clock stepped forward by 20 s, and two started:

| Directories | Without the rule | With it |
|---|---|---|
| One was reverted with its marker | Reads `old` | No answer within 30 s, which is right |
| All intact | Serves | No answer within 30 s |

The 46 tests of `request_ids` passed with the rule. But the second row is only a clock correction and a restart with one node down, under which the fault model promises service. The rule
also misses a guest whose clock is corrected after its node starts, or whose node runs in the image. So it was not kept.

The expected failures are `machine_reverted_with_marker.py`, `two_undetected_rollbacks.py` and `salvage_older_copy.py` in `tests/known_issues/tools/`.

The expected failure for one rollback beside two emptied holders is `rollback_beside_emptied_holders.py`.

## A stalled state directory

An independent test of the position files, by a model, froze their file system. The node then ignored two SIGTERMs, because its last update had no timeout. It now waits for 2 s
(`stop_does_not_wait_for_a_stalled_update_of_the_position_files`). That ends a killable wait, as on NFS, which was not run. A write under `fsfreeze` cannot be interrupted, so that process still exits only after the thaw.
The same test found that the error's advice omitted the marker, which it now names (`deliberate_rollback_succeeds_after_the_steps_in_the_error`).

A start now [fails after a timeout](../operations/blocked-state-directory-hangs-start.md) if the state directory blocks.

## Record

- Class: A
- State: In the fault model
- State at 0.3.0: Partly fixed. [Row 4](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `process_resumed_with_a_corrected_clock_is_stopped_by_a_peer_that_knows_a_later_position`
- Cost of the fix: One comparison per frame
- ID in the customer's list: FA31
