# A full or slow node costs no more than a dead one

## Problem

| Script, ten nodes | Before | After |
|---|---|---|
| `full-disk-blocks-writes.py` | Half of all writes failed, and nothing had moved after 330 s | 10 of 2,280 writes failed, all in the first pipeline. The node ended without replicas. |
| `region-repair-fills-node.py` | 71 of 81 replicas went to one region, which filled | The fullest node reached 85%, and 0 of 5,920 writes failed |

The figures before are those of `FAULTS.md`, and those after were the same in two runs. In a third trial, one of ten processes was stopped for 250 of every 500 ms:
after 85 s it had no replica, the cluster was healthy, and 0 of 13,900 writes had failed. The growth from 45 to 50 nodes ran only in the state machine.

There were three causes. A write was refused for the fullest *member*, voting or not.
Placement knew only range counts. A repair had no timeout, because a timeout discards a long copy.

## What each change gains

Each was switched off alone, or with unrelated ones, in `regressions/capacity.rs` and `state/capacity.rs`.

| Change | Without it |
|---|---|
| A full member is left unnamed, like a slow one | Its ranges refuse puts |
| It stops following | A returning node passes twice its limit |
| The coordinator tells it the range's size | It never sees the deletes, and stays full |
| Its return has the backoff of a distant member | A disk that toggles every 3 s causes 20 switches in 60 s, against at most 8 |
| Reports and quotas | Nothing leaves a full or slow node, and a growth from 45 to 50 nodes leaves one full |
| Four substitutes for a region's last node (off with the quotas) | The survivors hold 40 to 81 replicas, against 40 to 57 |
| A limit counts only once it has lasted | A disk that is full for 7 s is evacuated |
| A repair stops at 95% | It takes its target above the limit |
| A learner refuses a copy without progress; an outage of 60 s counts as a refusal | The range stays degraded, and its second repair waits |

## Options that were not built

- **Weights in the balancer.** They feed each report back into every assignment, so nothing bounds the moved data. Quotas with a gap (receive to 85%, give up above 95%) leave balancing by count as it was.
- **Sizes per range in the configuration log.** That is 200,000 changing numbers. The mean suffices, because the target checks the real size. Its cost: a target may keep refusing one large range, which then counts as an unfinished change.
- **A full node as unreachable.** It would lose all replicas for 1% of excess, be empty, and get them all back.
- **A timeout at the coordinator.** It cannot see progress. The learner can, and its refusal needs no new message.

## What failed

- The mean size included nodes that had reported only at their start, when they were empty. It came out at 14 kB for replicas of 100 kB, so balancing returned three ranges that the node refused for ever.
  Using the higher of the node's own mean and the cluster's for both quotas then made a split look like an overflow. Only the receiving quota uses it.
- A node removes its set-aside files once it votes, and a full node no longer voted, so a disk that those files had filled stayed full. An existing test found it. Relaxing the condition for the removal
  would have touched the last copy of data, so the node instead reports room for 20 s after its rebuild.
- The first measurement of the limit could precede the count of the data, which would have made a large node give up replicas after each restart. That was found by reading.

## Resident memory

`overwrite-memory.py` gives 2,081 MiB for 1,462 MiB of data, or 1.42 times, with the pages of [one size](page-size.md). So the factor 1.75 of the bound stays.
The rule for resident memory ran in the simulator and in unit tests, and not under a real control group's limit.

## Details cut from the operator's manual

This is the text from before the rewrite for release 0.4.0, without its links.

### disk-full

The node's disk has less free space than `runtime.min_free_disk_bytes`, by default 1 GiB. Its ranges continue without it, and its replicas
move to nodes with room. A range whose majority needs a full node refuses writes that add data. Reads work, and so do deletes unless the node also has a data-limit. No replica moves to the node, and it rebuilds a missing one only if that range lacks a majority,
and twice the replica's size is free beyond 32 MiB. Otherwise it counts `copy_awaits_disk_space`, and that range stays unavailable.
A node with set-aside files, which only the rebuild frees, also rebuilds for a range with a majority, if a further 2 × `max_range_bytes` are free.
A stale replica likewise waits until twice the data that it lacks, plus the replica's size, is free beyond 32 MiB. It does not wait if that data, with a header of about 200 bytes, is within its share:
an eighth of the free space divided by the node's replica count, and at most 64 KiB. Fetched data that has no snapshot file yet counts as used space once more, and so does the log
at a start or when the disk becomes full, until the next checkpoint. A waiting node keeps measuring what it lacks, at about 4 MB/s, so deleting a range's keys ends the wait.

1. On the node's machine, run `df -h /var/lib/epochkv`.
2. Delete other files from that file system, or enlarge it. **Delete nothing inside the data directory.**

The node votes again without a restart once the free space is 10% above the minimum. The node shrinks its log meanwhile, to about 100 MiB.
If its own data fills the disk, delete keys or add nodes.
