# A node with a full disk accepted moving replicas

FB3. An independent test of the disks, by a model, found it.

**Symptom.** A node below `min_free_disk_bytes` took over the replicas of a failed neighbor, filled its disk, and exited at every start.

**Cause.** `MoveBudget::admit_replica` compared only memory.

**Fix.** The runtime gives the node its free space twice a second. A move is admitted only if twice the size of all admitted replicas, once for the log and once for
the snapshots, fits above the minimum. When the disk becomes full, the node drops the learners whose image has not arrived, and refuses their next offer. The same mistake
was in the catch-up of a member that lacks its replica, such as an emptied node on a small disk: it now waits for space, unless the other voters are no majority.
The configuration log is exempt.

**Tests.** `node_with_a_full_disk_refuses_the_replicas_of_a_failed_node` (`crates/epochkv/tests/fault_suite/disks.rs`) fails without the fix.
`disk_limit_counts_a_moving_replica_twice_and_is_zero_on_a_full_disk` checks the limit. The tests of the waiting member are in [another entry](full-member-stalls-range.md).

**Cost.** A range stays degraded until a node of that region has disk space for it.

## Record

- Class: B
- State: Fixed
- Test: `node_with_a_full_disk_refuses_the_replicas_of_a_failed_node`
- Cost of the fix: A range stays degraded until a node of that region has disk space for it
- ID in the customer's list: FB3
