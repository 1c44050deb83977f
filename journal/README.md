# Journal

One entry per design decision: the problem, the options with their numbers, what failed, and the choice. Figures are from the time of
the entry; the pages in [`docs/`](../docs) describe the present.

## Consensus

- [One log structure for three protocols](shared-lanes.md)
- [EPaxos recovery and reconfiguration](epaxos-recovery-and-reconfiguration.md)
- [A planned switch without phase 1](planned-switch.md)
- [What a marker may prove](markers-and-rollbacks.md)
- [Votes per stream](stream-votes.md)
- [Leases, held messages and the host label](leases-and-held-messages.md)
- [A contended key in dependency order](contended-dependencies.md)
- [Operators' commands that run twice, late or under a wrong clock](operator-commands.md)

## Policy and placement

- [The policy's cost model and its damping](policy-cost-model.md)
- [Splitting by load in one round](splitting-by-load.md)
- [Placement by weighted copysets](placement-copysets.md)

## Storage

- [Packed in-memory state](packed-state.md)
- [Write-ahead log I/O](write-ahead-log.md)
- [Confining damage to its range](confined-damage.md)
- [The cluster version](cluster-version.md)
- [Versions and request IDs after a restore](restore-versions.md)
- [A backup is a read](backup-reads.md)
- [Trusting state that is rebuilt from damaged files](verified-bases.md)
- [Salvage closes the epoch](salvage-closes-the-epoch.md)
- [The disk space of the log](disk-space-of-the-log.md)

## Runtime and interfaces

- [Splitting the node into parts](node-parts.md)
- [Pacing the core thread's cycles](cycle-pacing.md)
- [Using several cores](several-cores.md)
- [Running ahead of the log's sync](pipelined-sync.md)
- [The fixed cost of a cycle](fixed-cost.md)
- [One wake-up per cycle](one-wake-up.md)
- [The cost per operation, from execution downwards](cost-per-operation.md)
- [The cost of a link](link-cost.md)
- [Changing the carrier without a stall](carriers.md)
- [Opening and checking peer connections](peer-connections.md)
- [Bounded links](bounded-links.md)
- [Requests during a rebuild](requests-during-a-rebuild.md)
- [Hiding packet loss](packet-loss.md)
- [Overload](overload.md)
- [Detecting failed and slow members](failure-detection.md)
- [A restart on all cores](restart.md)
- [200,000 ranges on five nodes](many-ranges.md)
- [One memory budget per node](memory-budget.md)
- [The Rust client and the gRPC stream](client.md)
- [Request IDs under wrong clocks](request-id-expiry.md)
- [Keeping two clusters apart](cluster-identity.md)
- [Descriptors and silent connections](connection-admission.md)
- [A second process with a node's ID](duplicate-node-ids.md)
- [Checking and rotating credentials](credential-rotation.md)
- [Scans that read ahead](scan-read-ahead.md)
- [Redis pipelines over a wide-area network](redis-pipelining.md)
- [What the code assumes about its platform](platform-assumptions.md)
- [Reporting problems](health.md)
- [The client's dependencies and the admin messages](api-crate.md)

## Testing

- [What the simulator found](simulator-findings.md)
- [Exhausting five replicas with the production code](model-check.md)
- [Faults on real processes](process-fault-findings.md)
- [A review of the fixes for disks, backups and upgrades](fault-review-disks.md)
- [A review of the fixes for clocks, memory, ranges and connections](fault-review-limits.md)
- [Review of the fixes for damaged files, salvage and operator commands](review-of-damage-salvage-and-removal.md)
- [A second look at the lease fixes](review-of-leases.md)
- [The tests of the known faults, run on the previous release](fault-rows.md)
- [Checking the votes per stream](checking-stream-votes.md)
- [Three loosened fault tests](loosened-fault-tests.md)
- [Auditing the log thread, the datagrams and the node's threads](audit.md)
- [Checking 150 million operations](history-checker.md)
- [Owning the processes of a local cluster](local-cluster-processes.md)
- [20,000 ranges on 1,000 local nodes](many-nodes-on-one-machine.md)
- [Injecting delay and partitions](injected-delay.md)

## Measurement

- [The baseline, and measurements against it](baseline.md)
- [The load generator](load-generator.md)
- [Finding etcd's best rate, and timing the interfaces again](etcd-comparison.md)
- [Tuning at peak load](peak-load-tuning.md)
- [Runs on separate machines](separate-machines.md)

## Targets

The state at release 0.2.0. [performance.md](../docs/performance.md), [separate-machines.md](../docs/separate-machines.md) and
[testing.md](../docs/testing.md) have the commands and every run.

| Target | Measured | Result |
|---|---|---|
| Each known fault of lost data or wrong answers has a test that fails at `9e211bb` | [13 of 13 rows](fault-rows.md); the version number by hand | Met |
| Seed families find the divergence, the stall, the stale reads and the double execution within 20,000 seeds | Each within 1,500 | Met |
| 1,000,000 fresh seeds pass | 8 of 1,000,930 fail at `4520e40`; none is unsafe, and one is a permanent stall | **Missed** |
| Data of both releases opens, and `9e211bb` upgrades one node at a time | `.ci/suites/upgrade` | Met |
| The independent audit and the mutation suite | No violation in 1,597,342 attempts; 120 of 120 mutants caught | Met |
| Opening: write p99 of 230 to 232 ms, and no higher than `d8188ae` | 1,718, 230 and 294 on a busy host; `d8188ae` 247, 261 and 289. On another: 279, 251 and 236; `d8188ae` 339, 256 and 254 | **Missed** in five of six runs |
| Opening: 10 cores, and then 8 | 11.9 to 15.9 in six runs; `9e211bb` 17.5 to 19.5 | **Missed** |
| Night: 5 cores, and a home read p99 of 5 ms | 8.5 to 9.9 cores and 6 to 25 ms on a busy host; 6.3 to 7.9 and 4.5 to 4.8 in single phases | **Missed** |
| Five 8-core machines: 1,100,000 operations/s at 260 ms | The capacity is about 800,000, as at `9e211bb`; only 275,000 met both conditions | **Missed** |
| 15 times etcd's operations per core | 14.5 | **Missed** |
| No phase of `opening-imperfect` is worse | Not run | **Open** |
| No interface is slower than at `d8188ae` | Writes are mostly faster. The command line, gets, unary batches and Redis `SCAN` are slower | **Missed** |
| No more on disk than `d8188ae` | 16 to 17 GB against 15 | **Missed** |
| The simulator bounds the links, and CI tests a burst of reconnections | Both exist; 3 of the failed seeds open an unexplained link | Partly met |
| 300 nodes on 8 cores recover from a region's restart | With routing clients; not with Redis clients | **Missed** |
| 1,000 nodes at peak, with a checked history | 84 million operations are linearizable | Met |
| There: a write p99 of 300 ms, normal 15 s after a fault, no failed request | 591 to 1,402 ms; 27 s after a restart; failures after the healing and the restart of all | **Missed** |
| There: 64 peers, 8 threads, 64 MiB beyond the data | 52 peers, but 999 during the first split; 12 threads; about 100 MiB with data | **Missed** |
| Loss, slow disks and failures on 45 separate machines | Not run. The [carriers](carriers.md) and the goodput under overload have improved | **Open** |
| Local reads, transactions, watches, expiry, merges, and the rewritten manual | Not started | **Open** |

The three gaps that matter most:

1. **The cost per operation with cold caches.** It keeps the opening at 12 to 16 cores, and saturates the one core thread of a large machine.
2. **A cluster that is short of CPU time fails requests,** and sometimes does not recover: on a busy host, with Redis clients on 300 nodes, and once on five machines.
3. **The permanent stall of `damage-split` seed 113307439.** [Its fix](verified-bases.md#fresh-seeds) is known, and lacks a scripted test.
