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
