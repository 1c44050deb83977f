# A node overwrote the snapshots of a volume that was mounted after its start

FA4. An independent test of the disks, by a model, found it.

**Symptom.** Nodes started on an empty mount point. When their intact volumes were mounted, the verification "repaired" the volumes' snapshots with the
nodes' own. The ranges stalled permanently, and `salvage` lost the acknowledged writes too.

**Cause.** `OsFileSystem` locked and synced a descriptor of the directory, but opened, listed, renamed and removed by path.

**Fix.** Every operation is relative to the locked descriptor. A thread compares the path's device and inode with the descriptor's every 500 ms, and the node exits if
they differ, so that its service restarts on the volume. What the node wrote to the hidden directory until then counts as that of any other start on a wrong directory.

**Tests.** `operations_stay_in_the_locked_directory_when_its_path_names_another` (`crates/storage/tests/directory.rs`), which fails with
operations by path.

**Cost.** A node exits if its data directory is moved or removed while it runs.

## Record

- Class: A
- State: Fixed
- Test: `operations_stay_in_the_locked_directory_when_its_path_names_another`
- Cost of the fix: A node exits if its data directory is moved or removed while it runs
- ID in the customer's list: FA4
