# A reboot after a clean stop

## Problem

A range has the members A to E, and D and E are down. C stops cleanly, and reboots or gets a new pod. Its marker is gone, so it is unverified, and the range stalls until
`confirm-disks`. Which evidence distinguishes C's current directory from an older copy that was also taken after a clean stop?

## No evidence on C's disks or at A and B does

| | Harmless execution | Faulty execution |
|---|---|---|
| 1 | D and E are unreachable from A and B. C stops cleanly, and tells A and B whatever it wants. | The same. C's disks are copied. |
| 2 | Nothing happens. | C starts, and reaches only D and E. The three close the epoch, and acknowledge a write. |
| 3 | C reboots, and reaches A and B. | C's disks are restored. C reboots, and reaches A and B. |

After step 3, A, B and C have the same files, memory and messages in both executions. The faulty one has one rollback and a partition, so it is inside the fault model, and the
range must not serve. So it cannot serve in the harmless one.

Step 2 cannot be forbidden. `docs/guarantees.md` promises that three members serve after a process restart, and that three intact ones serve after a true `confirm-disks`.
So the evidence must come from D or E, or from storage that step 3 does not restore. The first needs no new rule: with D or E, three other members are trusted.

## Options

| Evidence | Verdict |
|---|---|
| A stop record in the data directory | The copy has it too. |
| A stop record in the state directory, which each start erases | Safe if only the data is restored. But a snapshot of a virtual machine's disks includes that directory, and the documented remedy for a reverted machine is a reboot. One such restore would lose a write, where today every holder must be restored. |
| The last position that A and B saw, or a single-use token that they keep | Step 2 bypasses them, because C's marker makes its restart trusted. This was my first guess. |
| The same, and the stop deletes the marker | A process restart then needs A and B, which breaks the first promise. A true `confirm-disks` in step 2 still bypasses them. |
| The token expires, and step 2 waits for that | It assumes that the clocks of A and B do not stop, and it stalls a majority for as long as a reboot may take. |
| Inode numbers, change times, the volume's serial number | A difference suggests a copy. A block-level rollback in place keeps them all, so equality proves nothing. |
| A monotonic counter in a TPM | Sound on a physical machine. A virtual TPM can be part of the snapshot, and a pod leaves its machine. |
| A stop record in a third directory that is never restored | Sound, but the marker remains as a second proof. A copy of the data uses the record on a new machine, and the original is then trusted on the old one. |
| **A stop record in the marker itself, on a volume that is never copied or restored** | Chosen. One file is the only proof, and it moves with its volume. |

No node can see whether a volume is ever restored. So the operator must state it, once and in advance, with `durable_marker = true`, and it cannot be the default.

## The rule

1. A stop ends the log, appends a stop record with the marker's fields to the marker, and syncs it.
2. A marker with a matching stop record counts under any kernel. It is then judged like any other: the same log is trusted, and a shorter one is unusable.
3. Every start erases the stop record and syncs that before its first batch, whatever its configuration. It also syncs if the record is already erased, because a process
   can crash between the erasure and its sync.

A marker is tied to a kernel only because a reboot can lose its unsynced updates. Steps 1 and 3 show that there were none, so the argument for a process restart applies unchanged.

## Cases

| Case, with D and E down | Operator |
|---|---|
| A process restart, or a new pod on the same host with `marker_directory` on a `tmpfs` of the host | None, as before |
| A clean stop, then a reboot or a new pod on any host, with `durable_marker` and the same marker volume | None |
| The same, on an older copy of the data | None can help: C is unusable, and the range waits for D or E |
| A clean stop and a reboot, with the default configuration | `confirm-disks`, by the argument above |
| A power loss, or SIGKILL and a reboot, also with `durable_marker` | `confirm-disks`. The marker may lack updates. A sync of the marker in each batch would end that, at a second sync per write. |
| A new pod without the marker's volume | `confirm-disks` |

With `durable_marker`, a write can be lost if the data returns to an older copy and the marker's volume matches it: because that volume was restored or cloned too, lost a completed
sync, lost its cached writes in a forced detach without a reboot, or was not mounted during a start in between. A start refuses the setting if both directories are on one file system.

**Not built.** If C's directory records that D or E was declared lost while C was trusted, step 2 is impossible, and A, B and C could serve after any reboot of C. That changes the quorum
rule, needs an operator first, and is not model-checked.

## The status

`cluster status` named only `epochkv cluster confirm-disks`, which changes nothing, and lacks the connection options, `--listing` and the statement. It now prints the commands that
`confirm-disks` prints. Both add a command with `--accept-dropped-frames` if a listed node needs that. A test runs the printed command as it is. It failed on my first version,
because `print_line` escapes line breaks.

## Evidence

`crates/model_check/src/clean_stops.rs` is an abstract model of C's evidence, with up to 7 starts, confirmations and writes. It runs no production code, and omits the evidence that only lowers trust.
In the real system, a reboot before the last start removes the marker that would expose these rollbacks.

| Rule | Result, with a shortest violation |
|---|---|
| No stop record | Holds in 7,750 states, and needs an operator |
| A record that is never restored | Holds in 45,504 states, and needs no operator |
| A record in a restorable directory | Stop, copy, start, write, stop, restore, start |
| A token at A and B | Stop, copy, start with D and E, write, kill, restore, start with A and B |
| The same without a marker | The same, with a confirmation before the write |
| Mutant: the record is not erased | Stop, copy, start, write, kill, restore, start |
| Mutant: the erasure is not synced | Stop, copy, start, write, reboot, restore, start |

| Mutant of the production code | Fails |
|---|---|
| The stop record is ignored | The process test and the simulator script of a clean reboot, and the storage test |
| Every marker counts under any kernel | The process test of the default, the script with a copy, and the storage test |
| The record is not erased | The script with a copy, and the storage test |
| The erasure is not synced | Only the storage test |
| Any position matches the marker | The process test and the script with a copy |

The first form of the script with a copy passed with every mutant. It had one seed and only a power loss as its second stop. It now has 16 seeds and both kinds of stop.

## Review

A model that had not written the rule reviewed it. The argument for the default holds, and so does the rule on one machine. It found two faults, both fixed.

1. **A marker that returns to a running machine.** The model had one machine, and a reboot ended its marker. A pod's volume has several. C stops on machine 1, its data is copied, it starts on
   machine 2 and acknowledges a write, and machine 2 loses power. The start had synced only the erasure of the stop record, so the volume still has machine 1's position under machine 1's kernel.
   Back there, the copy is trusted, although the marker's volume was never restored. The same holds for any persistent `marker_directory`, without the setting.
   A start now also erases another kernel's position, in the same sync. With two machines, the model finds that execution for the old rule, and none for the new one.
   `copy_is_not_trusted_on_the_machine_that_the_marker_has_left` is the test.
2. **A process that exited on a failure wrote a stop record.** One such failure is the discovery that it was resumed from an older memory image, whose documented remedy is a reboot that ends the marker.
   Only a requested stop writes the record now.

New process tests cover that, the gate on version 5, and the setting without `marker_directory`. Still untested: a real reboot or pod, a stop record whose write fails or stalls, and the cost of a marker on a disk.
