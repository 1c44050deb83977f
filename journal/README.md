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
- [Reproductions whose steps a fix has outdated](outdated-reproductions.md)
- [Checking the votes per stream](checking-stream-votes.md)
- [Three loosened fault tests](loosened-fault-tests.md)
- [Auditing the log thread, the datagrams and the node's threads](audit.md)
- [Checking 150 million operations](history-checker.md)
- [Owning the processes of a local cluster](local-cluster-processes.md)
- [20,000 ranges on 1,000 local nodes](many-nodes-on-one-machine.md)
- [Injecting delay and partitions](injected-delay.md)
- [Checks that changed with release 0.3.0, and untried leads](changed-checks.md)

## Measurement

- [The baseline, and measurements against it](baseline.md)
- [The load generator](load-generator.md)
- [Finding etcd's best rate, and timing the interfaces again](etcd-comparison.md)
- [Tuning at peak load](peak-load-tuning.md)
- [Runs on separate machines](separate-machines.md)

## Since 0.3.0

- [A write for a copy with the original's name executed on the original](bug-copy-with-same-name.md)
- [SIGTERM failed the calls of generated gRPC clients](bug-grpc-graceful-stop.md)
- [CI as one dependency graph](ci-graph.md)
- [A reboot after a clean stop](clean-stops.md)
- [Proposing at an exact timestamp](exact-timestamps.md)
- [Expiry and holds](expiry-and-holds.md)
- [Receipts for resumed imports](import-receipts.md)
- [Incremental checkpoints](incremental-checkpoints.md)
- [Key batches, and one execution interface](key-batches.md)
- [One size for the store's pages](page-size.md)
- [Quorums after reboots](quorums-after-reboots.md)
- [Redis libraries resent pipelines](redis-resends.md)
- [Transactions and expiry in the Redis frontend](redis-transactions.md)
- [What the end of a request ID's lifetime promises](request-id-promise.md)
- [Refusals where the files cannot decide](restore-refuses-what-it-cannot-know.md)
- [Review of transactions, holds and expiry](review-of-bookings.md)
- [Review of import receipts and of a request ID's lifetime](review-of-import-and-id-lifetime.md)
- [Review of mixed versions (incomplete)](review-of-mixed-versions.md)
- [Review of the quorum rule](review-of-quorums.md)
- [Review of the Redis frontend, and of five rows' arguments](review-of-redis.md)
- [Review of the salvage merge and the restore refusals](review-of-salvage-and-restore.md)
- [Review of snapshots, restore and salvage](review-of-snapshots.md)
- [Review of versions, and the last wrong answers](review-of-versions.md)
- [Running only at cluster version 4 or later](running-only-at-version-4.md)
- [A salvage stops keys, and merges by version](salvage-merges-by-version.md)
- [Splitting the server into crates](server-crates.md)
- [Checking transactions that return no versions](transaction-checker.md)
- [Transactions, expiry and holds in gRPC, the libraries and the command line](transaction-interfaces.md)
- [The origin and the proposer of transactions](transaction-origin.md)
- [Transactions in the simulator](transaction-simulation.md)
- [The store's part of transactions](transaction-store.md)
- [Views and settlement in the node](transaction-views.md)
- [The 29 ways in which 0.3.0 lost data or answered wrongly](wrong-answers-of-0.3.0.md)
- [Review of full nodes and capacity-aware placement](review-of-capacity.md)
- [The speed of transactions](transaction-speed.md)
- [Review of local reads](review-of-local-reads.md)
- [Review of the changed tests](review-of-changed-tests.md)
- [Bytes between regions](bytes-between-regions.md)
- [A majority confirms a duration](confirmed-durations.md)
- [Containers and generated clients](containers.md)
- [The cost of a cycle](cost-of-a-cycle.md)
- [Incremental backups](incremental-backups.md)
- [Five replicas of 67 million records](large-nodes.md)
- [Local reads](local-reads.md)
- [Batches and asyncio in Python](python-batches.md)
- [Reads of absent keys](reads-of-absent-keys.md)
- [Lua scripts in the Redis frontend](redis-scripts.md)
- [Review of increments and of confirmed durations](review-of-storage-and-durations.md)
- [Review of watches and incremental backups](review-of-watches-and-backups.md)
- [Transactions beyond capacity](transaction-overload.md)
- [Watches](watches.md)

## Targets

| Target of 0.4.0 | Measured | Result |
|---|---|---|
| Each of the 29 wrong answers is fixed, an upgrade step or in the fault model | [All 29](wrong-answers-of-0.3.0.md). The test of receipts during a split passes without its fix. | Met, with that gap |
| An independent check of the six changes and their replaced tests | [V](review-of-versions.md) and [R](review-of-redis.md) now have one. Eight dropped upgrade tests and 18 Redis tests were judged by name, and recordings have 500 rows, not 20,000. | **Partly met** |
| Three Redis libraries apply 600 writes of one key once, within three round trips | `tests/redis/test_pipelines.py`. CI has go-redis 5; 9.7.3 ran [in the review](review-of-redis.md). | Met |
| The new quorum rule is model-checked in three protocols | [With mutants of the old rule](quorums-after-reboots.md) | Met |
| Data and backups of four formats open, and 0.3.0 upgrades under load | `.ci/suites/upgrade` | Met |
| `.ci/run` passes three times in a row, each within 15 minutes | [A pass in 813 s](ci-graph.md#runs-with-watches-and-local-reads), with warm dependencies; the next run found a bug | **Open** |
| `.ci/extended` passes | At `ab5436ac`, 201 of 202 simulator mutants were caught; the last one's seed failed without it, on [a link that the check did not list](ci-graph.md#runs-with-watches-and-local-reads). Not run on later commits. | **Open** |
| Separate crates, one execution interface, format 4 recorded, version 5 | All exist | Met |
| The opening's cores and write p99 are no worse than at `95d4efa8` | `466a58d4`: 14.2, 14.9, 14.3 cores at 242, 238, 239 ms. `95d4efa8`: 13.0, 12.9, 12.7 at 240, 240, 239. Alternating on a quiet machine, thin LTO, 45 nodes; every check passed. | **Missed**: 11% more cores |
| Redis pipelines on many keys are no slower than at `95d4efa8` | [40 to 110% slower under `ONCE`](redis-transactions.md); otherwise 0 to 44%, on a busy machine | **Missed** |
| Transactions, holds, expiry and snapshots in every interface | Built. Independent tests of [bookings](review-of-bookings.md), [Redis](review-of-redis.md) and [snapshots](review-of-snapshots.md) found no partial or repeated booking. A suspension [followed at once by a majority's restart](review-of-storage-and-durations.md) can still make a deadline early. | Met, with that bug |
| Multi-leg opening: p99 of 270 ms | 331, 310, 302 at 20.6 cores, without a failure, at `466a58d4`. [The changes](transaction-speed.md). | **Missed** |
| 100,000 bookings/s at 300 ms, beside PostgreSQL | 44% fail; 276 to 286 ms at 40,000/s. PostgreSQL was not run. | **Missed** |
| Twelve keys: 300 ms | They collapse at 11,250/s; 279 ms at 6,000/s | **Missed** |
| Sold-out legs with cancellations: 300 ms | 276 | Met |
| 100,000 holds expire: back within 3 s, same p99 | [With 20,000 on three CPUs](transaction-overload.md), no booking fails, the p99 doubles, and 56% of the holds take over 5 s | **Missed** |
| A killed node: no failed booking, worst second 1,000 ms | No failure; 1,129 ms in one run | **Missed** |
| Single-key opening within 3% | p99 2% higher, cores 5% higher | **Missed** |
| 100,000 fresh seeds; the design's mutants | [18,000 at earlier commits](transaction-simulation.md). [Of 18,000 more, three fail](ci-graph.md#fresh-seeds). The rule of amendment 1 has no mutant. | **Open** |
| Resident memory under overwrites: 1.5 times the data | [1.42](capacity.md) on a node with 5 million records; [1.16](page-size.md) in the store with growing values | Met at that size |
| A full, slow or stalled node needs no operator (B2, B3) | [Built](capacity.md) and [reviewed](review-of-capacity.md). The growth from 45 to 50 ran only in the state machine. | **Partly met** |
| 5 disk bytes per client byte; restart in 20 s (B4) | [4.3 to 5.1](incremental-checkpoints.md); [15 to 26 s](large-nodes.md) to read 67 million records, and 117 s more to catch up under load | Borderline; **missed** |
| Five replicas of 67 million records for 15 minutes, through a restart and a rebuild | [249 million operations are linearizable](large-nodes.md); 0.6 to 1.5% failed in the phases with a fault | Met once, with those failures |
| Restore of 1,000,000 records/s; rebuild in 90 s with the p99 within 10% (B5) | [320,000](snapshots.md); [455 s](large-nodes.md) on links of 61 MB/s, and the p99 rose from 305 to 410 to 550 ms | **Missed** |
| A clean reboot needs no operator (B6) | [With `durable_marker`](clean-stops.md); otherwise the status prints the command. No real reboot ran. | Met |
| Goodput of 90% at three times the capacity (B7) | [Bookings](transaction-overload.md): 5,945/s at a capacity of about 5,500, in one run of 15 nodes. Single keys, and the stalls of a returning node and of a greedy client: not started. | **Partly met** |
| SIGTERM fails no call (B8); `/healthz` during a recovery (B9) | Fixed, each with a test | Met |
| Opening: 8 cores and 230 ms; night: 3.5 cores | The opening as above. [Night: 5.5 to 5.9](cost-of-a-cycle.md). | **Missed** |
| Bytes between regions per write: 600 in the opening, 1,200 at night | [678; 1,557](bytes-between-regions.md). With `sparse_repair`, 580; 1,177. | **Missed** by default |
| Get in half of etcd's time; put in at most etcd's | [0.87 against 1.35 ms; 2.43 against 2.30](cost-of-a-cycle.md) | **Missed** |
| Four times the peak; shorter stalls after a failure | Not started | **Open** |
| Local reads: p50 of 2 ms, p99 of 10, cores within 20% | [3.5 ms, 8.9 to 11.3 ms, 2.2 times the CPU time](local-reads.md), on 10 nodes of a busy machine. [An independent test](review-of-local-reads.md) with one shared clock found no stale read. | **Missed** |
| Watches: 150,000 writes/s for 10% more cores, 150 ms, 10,000 idle ones | [3% more; 26 to 83 ms; at most 255 MiB](watches.md), on five nodes. [An independent test](review-of-watches-and-backups.md) found no missed state. | Met on five nodes |
| An increment's size and time follow the changes; a backup adds at most 10% to the p99 | [The size does, the time partly; at most 7.7%, but 47% in the worst second](incremental-backups.md), on five nodes | **Partly met** |
| 18 cases of Redis libraries, and a lock through a kill | [In `.ci/suites/redis`](redis-scripts.md). Scripts and the Python batches have had no independent test. | Met |
| Python: 50,000 requests/s | [Batches 52,000 to 106,000; asyncio 52,000 to 78,000, and 34,000 to 54,000 across five regions](python-batches.md) | Met, except asyncio across regions |
| Part C, containers, named tokens | [Manifests and a Node.js client are tested](containers.md); the image was never built. `ipv4:A,B`, the dashboard's four faults, and tokens' names and prefixes remain. | **Partly met** |
| The promise check, the final measurements and the manual | Not started | **Open** |

### Targets of 0.2.0

The state at release 0.2.0. [performance.md](../docs/performance.md), [separate-machines.md](../docs/separate-machines.md) and
[testing.md](../docs/internals/testing.md) have the commands and every run.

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

## Bugs

This table is the state at release 0.3.0. [A later entry](wrong-answers-of-0.3.0.md) has the present state of class A, and its tests.

The classes are model-labelled: A is lost data, a wrong answer, double execution or security; B a stall, a crash or a hang; C another promise; D a fault of the tests. A row is an ID in
the customer's list. A partly fixed bug has a remaining case, which its entry describes. The table names each entry's first test and cost, and scripts are in `tests/known_issues/`.
The cost in speed has been measured only [for the fixes together](../docs/performance.md#cost-of-the-fixes-in-030).

Remaining cases without an expected failure: 190,000 ranges, an exit on a frozen file system, a restore's cutoff from one machine's clock, a bare majority at 20% packet loss (only one link's delay has one), a load whose split fails, a rollback that an import's sample misses, a mistyped name on the only upgraded node, and Redis clients that hold the buffers with queued writes.

| Class | Row | Bug | State | Test | Cost of the fix |
|---|---|---|---|---|---|
| A | FA31 | [`salvage` exits with 0 on an older copy of a directory](bug-salvage-older-copy.md) | **Open** | `tools/salvage_older_copy.py` |  |
| A |  | [With a node down, one clock that is under 15 s behind makes expired IDs execute](bug-small-clock-step-beside-stopped-node.md) | **Open** | `slightly_slow_clock_beside_stopped_nodes_executes_no_expired_id` |  |
| A | FA3 | [After a reboot, a damaged last frame counted as torn](bug-damaged-last-frame.md) | Partly fixed | `only_replica_of_an_earlier_release_serves_once_its_dropped_frame_is_accepted` | After a torn write without that file, a range with only three running members needs a fourth, `declare-lost` or the option |
| A | FA3 | [Below cluster version 4, a restart forgot a dropped frame](bug-dropped-frame-forgotten.md) | Partly fixed | `restart_keeps_a_dropped_frame_below_cluster_version_4` | Below version 4, a restart withdraws `--accept-dropped-frames` for the replicas that have not switched since |
| A | FA3 | [A replica with a dropped frame counted among four usable answers](bug-dropped-frame-in-quorum.md) | Partly fixed | `two_replicas_with_dropped_frames_wait_for_the_fifth_at_cluster_version_3` | With such a log, four rebooted members wait for the fifth, for `declare-lost`, or for `confirm-disks`, and conflicting commands can make all five wait |
| A | FA5 | [A snapshot that the log did not vouch for was trusted](bug-snapshot-of-another-log.md) | Partly fixed | `snapshot_of_another_boot_at_the_position_of_the_checkpoint_is_not_used` | About 11 bytes per file in each checkpoint |
| A | FA8 | [An abandoned move ran after its targets were removed](bug-abandoned-move.md) | Partly fixed | `next_coordinator_does_not_run_an_abandoned_move_to_a_removed_node` | A drain waits for one verification of each range that has abandoned a move to the node, and so for that range's majority |
| A | FA10 | [Balancing gave up an intact member of a degraded range](bug-balancing-a-degraded-range.md) | Partly fixed | `drain_below_version_4_waits_while_a_range_has_a_bare_majority` | `cluster add`, `drain` and `remove` do not finish while a range that should move has only 3 of 5, or 2 of 3, members |
| A | FA15, FA16 | [Backups lacked the expired request IDs, and depended on the source's clocks](bug-backup-expired-ids.md) | Partly fixed | `id_that_the_second_release_removed_is_not_cancelled_after_a_restore` | The executable of 0.2.0 cannot be told from that of `9e211bb`, so it is refused in the same cases |
| A | FA19 | [A pipelined command ran behind a failed one on its key](bug-redis-pipeline-order.md) | Partly fixed | `refusal_behind_an_unanswered_command_drains_the_pipeline_before_its_key_is_released` | An immediate `TRYAGAIN` takes 100 ms, and up to 1 s on a connection that never pauses; the replies behind it wait too |
| A | FA20, FA37 | [IDs with a lifetime executed again after a removal](bug-removed-ids-without-trace.md) | Partly fixed | `id_that_the_second_release_removed_is_not_cancelled_after_an_upgrade` | A removal switches every range of its prefix once, and `resolve` of an unknown permanent ID there then answers *expired* instead of *cancelled* |
| A | FA24, FA31 | [A retry of a removed permanent ID executed again](bug-removed-permanent-id-executes.md) | Partly fixed | `retry_of_a_removed_permanent_id_never_executes_also_after_a_restart_or_a_restore` | 8 bytes per removed ID, and the key plus about 15 bytes per key and block, stay in memory |
| A | FA26, FC10 | [An import dropped, cut or mixed records, and exited with 0](bug-import-misreads-files.md) | Partly fixed | `record_above_the_header_is_an_error` | The check takes 24 bytes per record instead of 16 |
| A | FA30 | [An empty data directory passed for a new node](bug-empty-node-identity.md) | Partly fixed | `init_of_nodes_that_started_without_their_volumes_needs_force` | An empty node without a record waits until a seed with data runs |
| A | FA31 | [A resent write without a request ID applies again](bug-resent-write-without-id.md) | Partly fixed | `dev_refuses_a_counter_update_without_a_request_id` | `INCR` outside `ONCE` on `dev` needs the setting |
| A | FA31 | [Reverted machines and two rollbacks can lose acknowledged writes](bug-reverted-machines.md) | Partly fixed | `process_resumed_with_a_corrected_clock_is_stopped_by_a_peer_that_knows_a_later_position` | One comparison per frame |
| A | FA31 | [An ID executed once after its lifetime under slow clocks](bug-slow-clock-executes-expired-id.md) | Partly fixed | `node_with_a_slow_clock_executes_no_id_that_has_expired_by_the_majority` | Such a write takes a further hop |
| A |  | [A backward step soon after a start deleted live request records](bug-backward-step-deleted-live-records.md) | Partly fixed | `backward_step_after_a_start_frees_no_record_whose_lifetime_has_not_elapsed` | Nodes that started with fast clocks stay full for the lifetime of their IDs, counted from the correction or a later restart |
| A |  | [Gossip that had waited made right clocks look slow](bug-delayed-clock-readings.md) | Partly fixed | `node_that_starts_late_executes_no_expired_id` | A peer that returns with a slower clock counts up to 3.5 s later |
| A |  | [A start accepted a cut that also removed the record of the upgrade](bug-truncation-before-upgrade-record.md) | Partly fixed | `start_treats_a_truncated_segment_as_damage_below_cluster_version_4` | A node that reboots for its upgrade after large writes can warn of a dropped frame, and then counts like one that has dropped it |
| A |  | [A Redis library reported a refusal for a write that was applied](bug-refusal-of-resent-write.md) | Partly fixed | `resend_of_an_applied_write_to_an_isolated_node_is_unknown` | A refused `ONCE` write gets `UNKNOWN` |
| A |  | [After an earlier release's restore, a removed ID executed again](bug-restore-by-earlier-release.md) | Partly fixed | `restore_by_an_earlier_command_line_is_refused` | Upgraded nodes refuse an earlier release's `restore` |
| A |  | [After the salvage of a damaged snapshot, an applied request ID executed again](bug-salvage-lost-request-records.md) | Partly fixed | `id_whose_record_was_in_a_damaged_chunk_is_expired_after_a_salvage` | Unused earlier IDs expire, and the restore needs cluster version 4 |
| A |  | [A node's exit truncated the errors of a Redis pipeline](bug-redis-exit-truncates-errors.md) | Partly fixed | `slow_client_that_repeats_its_writes_reads_every_error_of_its_pipeline` | The exit waits for Redis clients |
| A |  | [`salvage` applied a logged retry a second time](bug-salvage-replays-retry.md) | Partly fixed | `logged_retry_is_not_applied_to_a_snapshot_that_has_lost_its_record` | Ambiguous writes are skipped |
| A |  | [A remnant of an earlier release hid the loss of request records](bug-salvage-earlier-remnant.md) | Partly fixed | `remnant_of_the_previous_release_does_not_hide_lost_request_records` | Unused earlier IDs expire |
| A |  | [One damaged directory overrode an intact majority](bug-salvage-remnant-outranks-majority.md) | Partly fixed | `intact_majority_outranks_a_remnant_of_an_epoch_without_commands` | None |
| A |  | [A node whose monotonic clock had stopped executed expired IDs](bug-frozen-node-executes-expired-id.md) | Partly fixed | `node_whose_monotonic_clock_was_stopped_executes_a_live_id_and_no_expired_one` | Such an ID takes a further hop |
| A |  | [A proposal executed long after its ID's lifetime](bug-proposal-expired-in-partition.md) | Partly fixed | `proposal_that_expired_during_a_partition_does_not_execute` | One switch; after a majority's outage, reads wait 1.2 s and a switch for an absent proposer |
| A |  | [A confirmed copy and its original were both trusted](bug-moved-directory-confirmed.md) | Partly fixed | `moved_directory_is_confirmed_only_with_the_statement_that_its_original_is_emptied` | A moved directory needs `--originals-emptied` once |
| A |  | [A wrong clock of the command line set a restore's cutoff](bug-restore-cutoff-from-wrong-command-line.md) | Partly fixed | `backup_by_a_fast_command_line_expires_no_new_id` | Retries of writes after the backup are expired |
| A |  | [A salvage dropped skipped writes that an intact directory had](bug-salvage-skipped-writes.md) | Partly fixed | `skipped_write_is_taken_from_an_intact_directory_of_an_earlier_epoch` | Both ranges stay in memory |
| A |  | [After a pause of the voters, an expired write executed after a read that missed it](bug-read-after-pause-precedes-expired-write.md) | Partly fixed | `read_after_a_pause_of_the_voters_waits_for_the_backlog_of_the_leader` | After such a pause, reads wait for a round trip or a switch |
| A |  | [After freezes of all nodes, one after the other, every node executed expired IDs](bug-sequential-freezes-execute-expired-id.md) | Partly fixed | `sequential_freezes_execute_a_live_id_and_no_expired_one` | An expired ID can then time out |
| A |  | [A leader with a slow clock ordered a proposal that had expired in a partition](bug-slow-leader-orders-expired-backlog.md) | Partly fixed | `leader_with_a_wrong_clock_orders_a_live_backlog_and_no_expired_one` | None |
| A |  | [One start dropped all skipped writes](bug-salvage-saved-remnant.md) | Partly fixed | `skipped_write_is_copied_into_a_saved_remnant` | Two digests per saved remnant |
| A |  | [A healthy node made redis-py send a pipeline 11 times](bug-redis-backpressure-resend.md) | Partly fixed | `replies_behind_an_unanswered_write_do_not_count_as_requests` | Small commands can fill a connection's 32 MiB |
| A |  | [Commands for a copy of a cluster executed on the original](bug-copy-commands-reach-original.md) | Partly fixed | `commands_for_a_copy_do_not_execute_on_the_original` | One header per call, and a round trip for a client that has only `cluster_id` |
| A |  | [An import that resumed from a checkpoint of 0.2.0 undid deletes](bug-import-resumes-old-checkpoint.md) | Partly fixed | `import_that_resumes_an_earlier_release_stops_at_an_uncertain_record` | One read per unfinished record after such a checkpoint |
| A |  | [An import into the original resumed the checkpoint of its copy](bug-copy-import-resumes-other-cluster.md) | Partly fixed | `import_neither_resumes_nor_supersedes_a_checkpoint_with_another_cluster_name` | After a rename, resuming needs the removal of the checkpoint's name. A client of 0.2.0 nodes starts up to 1 s later. |
| A | FA1, FD4 | [One transient read error in the replay dropped the rest of the log](bug-replay-read-error.md) | Fixed | `one_faulty_read_stops_the_start_or_has_no_effect` | A start reads the log from the device twice, and exits after a transient fault in it |
| A | FA2 | [One wrong bit at the opening of the log made the node overwrite its last frame](bug-log-open-drops-frame.md) | Fixed | `one_faulty_read_stops_the_start_or_has_no_effect` | A start exits after such a read |
| A | FA4 | [A node overwrote the snapshots of a volume that was mounted after its start](bug-late-mount.md) | Fixed | `operations_stay_in_the_locked_directory_when_its_path_names_another` | A node exits if its data directory is moved or removed while it runs |
| A | FA6 | [After an unrecorded move, a node removed the last copy of acknowledged writes](bug-set-aside-deleted-after-move.md) | Fixed | `remnant_stays_until_the_directory_has_a_later_route` | See the entry |
| A | FA7 | [Without `O_DIRECT`, a restart built on a cached frame whose sync had failed](bug-cached-frame-after-failed-sync.md) | Fixed | `log_does_not_continue_after_a_frame_that_only_the_cache_has` | A start reads the log from the device |
| A | FA9 | [A rolled-back member waited for a command that the others had collected](bug-fetch-below-collected.md) | Fixed | `rolled_back_member_takes_a_copy_when_the_others_have_collected_what_it_fetches` | One new message |
| A | FA9 | [A range stalled when the only holder of a move's successor was quarantined](bug-quarantined-holder-after-move.md) | Fixed | `member_copies_from_a_node_that_a_move_has_removed_when_the_only_closer_is_quarantined` | A catch-up may monitor the nodes of one more epoch |
| A | FA11 | [A move switched to targets that had deleted their copies](bug-stale-learner-report.md) | Fixed | `move_waits_for_a_new_copy_of_a_learner_that_was_ready_in_an_abandoned_attempt` | One more message per second and unfinished copy |
| A | FA12, FD4 | [`salvage` trusted a second reading that differed from the first](bug-salvage-second-reading.md) | Fixed | `no_single_faulty_read_changes_a_salvage` | Directories that are no source are read twice instead of once |
| A | FA13, FC10 | [`restore` exited with 0 without a key](bug-restore-omits-keys.md) | Fixed | `restore_fails_after_one_client_write_to_a_key_that_it_has_not_loaded` | A restore in which a command was repeated reads the backup and the target once more, with a hash per record in memory |
| A | FA14 | [Two backups into one directory destroyed each other](bug-concurrent-backups.md) | Fixed | `directory_that_has_no_range_file_yet_is_refused_to_a_second_command` | A killed command leaves that file, so its directory must be emptied even if it has no range file |
| A | FA17 | [`salvage` used a foreign file, ignored intact ones, and stopped at a file's error](bug-salvage-sources.md) | Fixed | `salvage_reads_intact_files_that_a_start_has_set_aside` | One more replay, and its memory, per start that has set files aside |
| A | FA18 | [In dependency order, a range's backup was a state that never existed](bug-backup-not-one-point.md) | Fixed | `copy_in_dependency_order_is_one_point_of_the_history` | One switch per busy range in dependency order and backup |
| A | FA20 | [`INCRBY` reported a success that had not happened](bug-incrby-false-success.md) | Fixed | `duplicate_of_an_overflowed_increx_is_no_success_of_incrby` | See the entry |
| A | FA21, FA25 | [A removal with `--older-than 0s` took IDs from after its cutoff](bug-removal-after-cutoff.md) | Fixed | `removal_keeps_the_ids_from_after_its_cutoff` | `--older-than 0s` no longer selects IDs that are dated in the future |
| A | FA22 | [Slow clocks made a young permanent ID look old](bug-young-id-looked-old.md) | Fixed | `empty_node_that_restarts_before_it_joins_reports_that_it_lacks_the_earlier_clock_jumps` | After a forward jump, removals keep IDs for longer by its size, and after a restart by the node's downtime plus up to a minute |
| A | FA23 | [An upgrade from version 1 under slow clocks let deleted IDs execute again](bug-upgrade-under-slow-clocks.md) | Fixed | `upgrade_with_clocks_that_stay_behind_applies_nothing_twice` | A cluster that version 1 had left unable to accept new IDs stays so until the operator sets it |
| A | FA24, FA36, FC9 | [*Expired* and *cancelled* did not last](bug-final-answers-that-did-not-last.md) | Fixed | `short_lived_id_that_was_answered_as_expired_never_executes_after_a_removal` | Cancelled permanent IDs stay in memory by default |
| A | FA25 | [The command line and the Python client misreported outcomes](bug-command-line-outcomes.md) | Fixed | `output_error_does_not_change_the_status_of_a_write` | One more thread per data command |
| A | FA25 | [Membership commands reported a refusal after an effect](bug-membership-partial-refusal.md) | Fixed | `change_of_several_nodes_is_refused_only_without_an_effect` | None |
| A | FA25, FA34 | [A truthful `confirm-disks` lost a write](bug-confirm-disks-statement.md) | Fixed | `restored_node_is_rejected_although_its_marker_was_restored_too` | A script that runs `--none-restored` or `--restored` must first read the ID. A node that is named as restored is rebuilt even if it had recovered in an earlier boot |
| A | FA26 | [A resumed import undid deletes and writes](bug-import-resume-repeats-writes.md) | Fixed | `resumed_import_does_not_undo_a_delete` | Request records of an import stay for 10 minutes instead of 1 |
| A | FA27 | [The voyage example leaked capacity, and recreated a deleted leg](bug-voyage-recovery.md) | Fixed | `test_bad_records_do_not_block_the_recovery_of_others` | None |
| A | FA28 | [An export was not durable, replaced a link, and trusted its temporary file](bug-export-output-file.md) | Fixed | `export_follows_a_symbolic_link_and_syncs_the_directory` | One sync, and two hashes per page |
| A | FA29 | [Any client certificate of the authority passed as a node](bug-client-certificate-as-node.md) | Fixed | `peer_needs_a_certificate_with_the_name_of_a_node` | One more parse of the certificate per accepted peer connection |
| A | FA31 | [The default read mode could answer with a stale value](bug-lease-reads-by-default.md) | Fixed | `leader_frozen_with_its_second_clock_answers_no_stale_read_by_default` | Reads in a Multi-Paxos leader's region take a majority round trip, as all other reads did |
| A | FA32 | [A stale image or a later remnant replaced the last copy of a write](bug-remnants-replaced.md) | Fixed | `unexecuted_write_of_a_quarantined_replica_outlasts_a_stale_image` | Such a replica is copied twice, and its remnant takes disk space until the node votes again |
| A | FA33, FD4 | [A long history of restarts hid a foreign boot](bug-foreign-boot-after-many-restarts.md) | Fixed | `remounted_nodes_with_many_boots_are_unusable_in_the_parts_of_a_split` | A node that restarts over 1,024 times during one unfinished switch, whose closing it has not accepted, is unusable in that range until it is rebuilt |
| A | FA35 | [One write applied twice when its node's own retry overlapped a removal](bug-node-retry-after-removal.md) | Fixed | `retry_by_a_node_does_not_execute_after_a_removal` | A write in flight during a removal of its own second can end as *unknown*. While a stamp floor is in the future, a forwarded write with a permanent ID takes one more round trip |
| A |  | [In timestamp order, a range's backup was a state that never existed](bug-backup-in-timestamp-order.md) | Fixed | `three_times_the_capacity_keeps_the_goodput_and_causes_no_recovery` | The copying replica executes no new command of the range until the missing votes have arrived |
| A |  | [An epoch from before a move was closed a second time](bug-closed-epoch-closed-again.md) | Fixed | `member_copies_from_a_node_that_a_move_has_removed_when_the_only_closer_is_quarantined` | A sealer's first answer with a possible move was final for its epoch, so it kept waiting after the rise to version 4 had excluded the move |
| A |  | [A second import resumed from the checkpoint of one that still ran](bug-concurrent-imports.md) | Fixed | `running_import_refuses_a_second_one_only_in_the_same_cluster` | None measured |
| A |  | [A write that a peer had applied could be reported as refused](bug-expired-retry-reported-as-refused.md) | Fixed | `caller_gets_an_unknown_outcome_if_only_a_later_attempt_found_the_id_expired` | An expired ID that is forwarded during a switch can take one more retry |
| A |  | [A rerun of an import did not find its checkpoint](bug-import-checkpoint-not-found.md) | Fixed | `import_into_another_cluster_keeps_the_checkpoint_of_an_interrupted_import` | An import that needs the state directory is refused without a writable home directory, until `XDG_STATE_HOME` is set |
| A |  | [The previous command line still removed cancellations](bug-old-command-line-removed-cancellations.md) | Fixed | `removal_by_the_previous_command_line_is_refused` | A job that removes IDs fails until its executable is upgraded |
| A |  | [Commands behind a refused `SELECT` overwrote database 0](bug-redis-select-ignored.md) | Fixed | `test_replies_are_equal` | A program that ignored the error and used database 0 must correct its URL |
| A |  | [A link reset erased the evidence of a rollback](bug-rollback-report-sent-once.md) | Fixed | `report_of_a_rollback_is_repeated_after_a_link_reset` | Up to 1 KB per metadata record |
| A |  | [`salvage` ignored an uncertain end of a move's target](bug-salvage-successor-log-end.md) | Fixed | `uncertain_end_of_a_move_target_leaves_the_range_incomplete` | After a power loss during a move, `salvage` can need one more directory of the new members |
| A |  | [`salvage` took a truncated segment for intact](bug-salvage-truncated-segment.md) | Fixed | `salvage_reports_a_segment_that_was_cut_short` | One more sync per new segment, and per 256 KiB or larger frame in a file without prepared zeros, as in a bulk load |
| A |  | [`salvage` trusted four directories of which two were truncated](bug-salvage-two-truncated-directories.md) | Fixed | `salvage_doubts_four_directories_of_which_two_may_be_truncated` | Intact directories of an earlier release can need one more member after large writes |
| A |  | [A second start with slow clocks erased a stored correction](bug-second-slow-start-erased-jump.md) | Fixed | `second_start_with_slow_clocks_does_not_age_an_id` | After such starts, removals keep IDs for longer by the size of both corrections |
| A |  | [A start accepted a truncated segment](bug-start-on-truncated-segment.md) | Fixed | `start_treats_a_truncated_segment_as_damage` | A cut that removed only unused space also counts as damage |
| A |  | [A shutdown reversed two pipelined writes of one key](bug-redis-shutdown-order.md) | Fixed | `shutdown_does_not_separate_the_errors_of_a_key` | Commands behind the failed one get `TRYAGAIN` |
| A |  | [A restore into an earlier cluster version lost removed IDs, or named no cause](bug-restore-into-earlier-version.md) | Fixed | `restore_of_an_open_cutoff_into_version_3_is_refused` | One survey per restore |
| A |  | [`salvage` called a range complete although a given log showed a later commit](bug-salvage-ignores-lost-replica.md) | Fixed | `salvage_detects_an_older_copy_by_the_commit_of_a_lost_replica` | One map update per replayed commit |
| A |  | [Slow disks let expired request IDs execute](bug-clock-reading-waits-for-sync.md) | Fixed | `slow_syncs_execute_a_live_id_and_no_expired_one` | None measured |
| A |  | [A second CSV header became a record, and an export left a formula unescaped](bug-csv-headers-and-formulas.md) | Fixed | `header_of_a_concatenated_csv_file_is_an_error` | A record that looks like a header needs an `encoding` column |
| A |  | [`restore` exited with 0 although the target had answered a removed ID](bug-restore-ignored-removed-ids.md) | Fixed | `restore_fails_if_the_target_has_cancelled_an_id_with_a_fingerprint` | A backup with fingerprints is read once more |
| A |  | [The request IDs of missing keys counted as unused](bug-salvage-missing-keys-ids.md) | Fixed | `ids_of_missing_keys_are_expired_after_a_salvage` | Unused earlier IDs expire |
| A |  | [`salvage` accepted an older copy from before a split](bug-salvage-older-copy-across-split.md) | Fixed | `salvage_detects_an_older_copy_from_before_a_split` | None |
| A |  | [A write without an ID failed after a step of a starting node's clock](bug-generated-id-after-own-clock-step.md) | Fixed | `generated_id_is_refused_as_unavailable_after_a_step_of_the_own_clock` | 8 bytes per pending request |
| A |  | [An import that resumed after its request ID had expired wrote records twice](bug-import-late-resume-writes-twice.md) | Fixed | `import_that_resumes_after_its_id_has_expired_writes_each_record_once` | The checkpoint lists the finished records of the expired block |
| A |  | [An abandoned import of a stream made a later one skip records](bug-import-stream-skips-records.md) | Fixed | `overwriting_import_of_a_stream_does_not_resume_after_another_import` | The retry is refused after any import of other records |
| A |  | [A full node answered *expired* from a fingerprint, and the ID executed later](bug-full-node-expiry-from-fingerprint.md) | Fixed | `id_that_a_full_node_answered_as_expired_never_executes_without_its_fingerprint` | On a full node only `resolve` answers those IDs |
| A |  | [A removed ID executed again after a restore into a target with slow clocks](bug-restore-cutoff-from-slow-target.md) | Fixed | `removed_id_does_not_execute_after_a_restore_into_a_target_with_slow_clocks` | The restore is refused until the clocks agree |
| A |  | [A salvage evaluated version conditions without the version floor](bug-salvage-lost-version-floor.md) | Fixed | `version_condition_is_skipped_if_it_depends_on_a_lost_version_floor` | Those writes are skipped, even if the floor was 0 |
| A |  | [A salvage could give status 0 beside a remnant with a later write](bug-salvage-unmarked-commit.md) | Fixed | `intact_majority_outranks_a_remnant_of_an_epoch_without_commands` | Status 1 also for an uncommitted command |
| A |  | [After `fork()`, the Python client returned another process's response](bug-python-fork-swaps-responses.md) | Fixed | `test_child_may_use_only_a_client_that_its_parent_has_not_used` | A child cannot use a client that its parent has used |
| A |  | [A salvage replaced an acknowledged write by uncommitted attempts](bug-salvage-uncommitted-attempt.md) | Fixed | `uncommitted_attempt_of_a_skipped_write_is_not_copied` | Closed logs stay in memory |
| A |  | [One uncommitted command dropped a key's skipped writes](bug-salvage-uncommitted-tail.md) | Fixed | `skipped_write_is_copied_without_the_uncommitted_write_that_follows_it` |  |
| A |  | [A salvage dropped skipped writes with expired records](bug-salvage-expired-record.md) | Fixed | `skipped_write_is_copied_after_its_request_record_has_expired` |  |
| A |  | [A failed skipped write dropped a later one](bug-salvage-inflated-version.md) | Fixed | `skipped_write_is_copied_after_a_skipped_write_that_had_failed` |  |
| A |  | [A client that had pinned no cluster executed a copy's commands on the original](bug-copy-unpinned-client-reaches-original.md) | Fixed | `client_pins_an_endpoint_that_missed_the_vote` | Two more round trips per admin call until a cluster is pinned |
| A |  | [Other connections' waiting replies made redis-py resend a small pipeline](bug-redis-waiting-replies-exhaust-buffers.md) | Partly fixed | `waiting_replies_leave_shared_memory_for_another_pipeline` | With a quarter of the client buffers in use, pipelines above 32,768 commands can be resent |
| A |  | [Small replies made a node close Redis connections that were reading](bug-redis-small-replies-evict.md) | Partly fixed | `concurrent_pipelines_of_small_reads_cause_no_eviction` | Slow clients keep their shared memory; small replies can get `TRYAGAIN` |
| A |  | [A resumed import omitted its first records after a return to older copies](bug-import-resumes-after-rollback.md) | Partly fixed | `import_is_refused_after_a_rollback_of_overwritten_keys` | One read per block, and about 512 when resuming |
| B | FB31 | [A `leaderless` closing can be undecidable after reboots](bug-undecidable-closing.md) | **Open** | `tools/undecidable_closing_after_reboots.py` |  |
| B | FB30 | [A returning node exceeds its data limit](bug-returning-node-exceeds-limit.md) | **Open** | `core/returning_node_exceeds_data_limit.py` |  |
| B |  | [With many ranges, a request waited for sealers that had not visited its range](bug-request-waits-for-idle-sealers.md) | Fixed | `write_waits_for_one_rank_during_a_long_round_of_visits` | Ballots can compete after 0.4 s instead of 1.2 s |
| B |  | [With many ranges and almost no free space, a member that missed no write does not catch up, or exits](bug-empty-deltas-on-full-disk.md) | **Open** | `full_member_fetches_empty_deltas_with_500_free_bytes_per_replica` |  |
| B |  | [After freezes of all nodes and a forward jump, IDs with short lifetimes time out](bug-jump-after-freezes-stalls-live-ids.md) | **Open** | `forward_jump_after_sequential_freezes_executes_a_short_lived_id_and_no_expired_one` |  |
| B |  | [A late report about a replaced disk stalls an intact majority](bug-late-report-of-replaced-disk.md) | **Open** | `late_report_of_an_emptied_disk_leaves_a_bare_majority_available` |  |
| B |  | [A whole cluster that returns to copies from different moments stalls](bug-return-to-staggered-copies.md) | **Open**, outside the fault model | `tools/return_to_staggered_copies.py` |  |
| B | FB2, FB4 | [Snapshots needed more disk space than necessary, and errors restarted a checkpoint](bug-snapshots-without-disk-space.md) | Partly fixed | `start_with_a_damaged_log_names_the_lack_of_disk_space_and_succeeds_with_more` | A start with a damaged log syncs the directory more often |
| B | FB6 | [A short forward jump of the clocks filled a node permanently](bug-future-records-filled-node.md) | Partly fixed | `records_from_a_forward_jump_do_not_keep_a_node_full` | In a range that was full, other IDs that expire within 30 s of those records are answered as expired |
| B | FB6 | [Records of fast clocks with many or long lifetimes, or from a start, kept a cluster full](bug-future-records-other-lifetimes.md) | Partly fixed | `records_from_a_forward_jump_are_freed_when_their_lifetime_has_elapsed` | Each search reads up to 20,000 further records |
| B | FB7 | [New request IDs were answered as expired](bug-generated-ids-expired.md) | Partly fixed | `id_from_the_slow_clock_of_a_starting_node_is_not_answered_as_expired` | None measured |
| B | FB8 | [A restart or a rebuild ended the exemption of version 1 request records](bug-record-exemption-lost.md) | Partly fixed | `request_records_of_an_import_stop_no_write_after_a_restart_at_version_2` | Commit `9e211bb` cannot read a directory that this release has raised from version 1 and that has an exemption |
| B | FB9 | [A second process replaced a running node's entry](bug-duplicate-id-takeover.md) | Partly fixed | `process_replaces_its_entry_only_once_the_listed_address_no_longer_answers` | A new peer address is listed 5 s later |
| B | FB11 | [A cluster that restarted with new addresses stalled](bug-new-addresses-stall.md) | Partly fixed | `members_of_the_configuration_log_find_each_other_through_a_seed` | None while no address changes |
| B | FB13 | [Added nodes took no replica from a full node](bug-added-nodes-skip-a-node.md) | Partly fixed | `one_added_node_per_region_takes_replicas_from_every_overloaded_node` | More links after a growth: up to 16 peers instead of 8 in that test |
| B | FB15 | [Writes to a contended key time out under a strict `leaderless` pin](bug-contended-key-times-out.md) | Partly fixed | `writes_to_one_key_execute_while_a_majority_has_slow_disks` | A write to a contended key waits for the open round and for its own, so it takes up to two slow-path commits |
| B | FB17 | [Switches and retries sustained an overload](bug-sustained-overload.md) | Partly fixed | `policy_switches_few_ranges_while_the_nodes_are_overloaded` | Under overload a real failure is detected up to 8 times later, and a recovery has fewer switches in flight |
| B | FB18 | [Heavy packet loss made running nodes count as failed](bug-packet-loss-fails-nodes.md) | Partly fixed | `link_with_a_light_load_uses_datagrams_while_both_carriers_have_heavy_loss` | A link keeps 4 KiB of small frames, and sends on both carriers while the loss lasts |
| B | FB21 | [Contending conditional puts kept large writes out](bug-large-write-starvation.md) | Partly fixed | `large_writes_to_a_range_without_a_majority_leave_room_for_other_ranges` | An eighth fewer of those puts can be in flight |
| B | FB25 | [Idle readers at the connection limit excluded the operator](bug-idle-connections-exclude-admin.md) | Partly fixed | `idle_readers_at_the_limit_do_not_exclude_an_admin` | On a node with tokens, the refusal follows the first request instead of the connect |
| B | FB27 | [Scans and large values never finished on a slow link](bug-slow-client-link.md) | Partly fixed | `read_is_not_hedged_while_its_answer_arrives` | A write of 1 MiB fails over from a silent node after 5 s instead of 1 s |
| B | FB29 | [A large directory locked out the Rust client and the command line](bug-directory-too-large.md) | Partly fixed | `directory_above_256_mib_is_accepted` | See the entry |
| B | FB30 | [A member that returned late needed a copy instead of a closing](bug-late-member-needs-copy.md) | Partly fixed | `member_that_returns_late_opens_a_stalled_epoch_from_its_closing` | A range without a majority keeps one closed log in memory |
| B | FB30 | [A node that missed a split stored its keys twice](bug-parent-beside-its-parts.md) | Partly fixed | `node_that_missed_a_split_copies_the_parts_if_their_running_members_are_not_connected` | While the configuration log cannot record a split, a node that missed it holds no part, unless the part loses its majority |
| B | FB32 | [A second reboot on an older copy made the right volume unusable](bug-second-reboot-on-older-copy.md) | Partly fixed | `right_volume_is_not_rejected_after_a_second_reboot_on_a_rejected_copy` | None |
| B | FB32, FB5 | [The marker of another continuation made an intact directory unusable](bug-marker-of-another-continuation.md) | Partly fixed | `copy_of_the_cluster_does_not_reject_the_original` | A node counts as rebooted once after its cluster is renamed |
| B | FB34 | [`cluster add` admitted a node below the cluster version](bug-add-below-cluster-version.md) | Partly fixed | `survey_counts_no_node_that_is_leaving_or_below_the_cluster_version` | Two surveys per `cluster add` |
| B |  | [Clients kept a time that the cluster had corrected](bug-client-time-from-isolated-node.md) | Partly fixed | `test_silent_endpoints_leave_time_for_a_write` | Connecting through a node without a majority takes up to a quarter of the timeout longer |
| B |  | [Slow disks on a majority caused endless switches](bug-slow-majority-switch-loop.md) | Partly fixed | `majority_with_slow_syncs_has_time_to_open_an_epoch` | A stalling member that runs, but never opens an epoch, is replaced up to 6 s later |
| B |  | [After a downgrade, a rebuilt log counted as damaged](bug-stale-synced-position.md) | Partly fixed | `stale_synced_position_is_ignored_only_with_a_matching_marker` | Such a start reads the log once more |
| B |  | [A restore returned before the cutoff of its removed IDs was set](bug-restore-returned-before-cutoff.md) | Partly fixed | `removed_id_is_expired_at_the_first_attempt_after_the_restore_of_a_salvage` | About a second for such a restore |
| B |  | [A dead member was not replaced beside a reachable spare node](bug-dead-draining-member-not-repaired.md) | Partly fixed | `dead_member_that_is_drained_with_a_running_one_gets_the_only_reachable_spare_node` | One more switch; a substitute may share a region until the successor returns |
| B |  | [A set-aside log kept the disk full, and the rebuild waited for space](bug-set-aside-log-blocks-rebuild.md) | Partly fixed | `full_member_with_set_aside_files_rebuilds_its_replica_if_a_checkpoint_keeps_its_space` | Such a node uses space below `min_free_disk_bytes`, so heavy deletes can exhaust its disk |
| B |  | [A restore filled one copyset of a cluster that had room](bug-restore-fills-one-copyset.md) | Partly fixed | `import_and_restore_split_a_prefix_with_few_large_values` | Small records beside large ones start in fewer ranges |
| B | FB1 | [Splits kept a second copy of all data on disk](bug-splits-exhaust-disk.md) | Fixed | `checkpoint_after_splits_and_a_damaged_log_need_room_for_only_one_range` | A search sorts its files, and each split costs a checkpoint one more small job |
| B | FB3 | [A member with a full disk fetched its missing replicas until it exited](bug-full-member-fetches-until-exit.md) | Fixed | `full_member_fetches_nothing_while_a_majority_of_the_voters_is_connected` | A range that needs the answer of a member without room for it stalls until the disk has space |
| B | FB3 | [A node with a full disk accepted moving replicas](bug-moves-fill-full-disk.md) | Fixed | `node_with_a_full_disk_refuses_the_replicas_of_a_failed_node` | A range stays degraded until a node of that region has disk space for it |
| B | FB10 | [The guards of `remove`, `declare-lost` and `can-stop` took doubt for safety](bug-membership-guards.md) | Fixed | `tests/cli/membership_guards.rs` | `declare-lost` of a node that has just died waits for the peers' failure timeout |
| B | FB12 | [Healthy ranges were unreachable without the configuration log](bug-routes-need-configuration-log.md) | Fixed | `stalled_range_does_not_hide_the_route_of_another` | At most 24 small messages per tick from a node with such requests |
| B | FB12 | [A short last row of the overlay had a single relay](bug-short-overlay-row.md) | Fixed | `nodes_of_a_region_have_two_common_neighbors_whatever_the_length_of_the_last_row` | A node of the last row has a full row of neighbors, and one that completes it has up to 15 more, with 31 nodes per region |
| B | FB13 | [A refused balancing move blocked a repair](bug-refused-move-blocks-repair.md) | Fixed | `repair_is_planned_without_the_balancing_that_a_full_node_refuses` | A range that needs several kinds of replacement takes up to three switches instead of one |
| B | FB14 | [Read-mostly ranges switch without end](bug-read-mostly-ranges-flap.md) | Fixed | See the entry | After repeated improvements at one demand, a range follows a lasting change of the delays up to 12 minutes late |
| B | FB16 | [Members disagree about who is distant, and switch without end](bug-distant-member-flaps.md) | Fixed | `member_that_is_near_only_to_a_cut_off_one_stays_unnamed` | A distant member returns 10 to 40 s later |
| B | FB19 | [A node with a stalled disk answered no request](bug-stalled-disk-no-answer.md) | Fixed | `requests_time_out_during_a_stalled_sync` | A request that a sync delays beyond its timeout now fails |
| B | FB20 | [A blocked standard error stopped the node](bug-blocked-standard-error.md) | Fixed | `node_with_a_blocked_standard_error_answers_and_ends_at_sigterm` | One more thread per node, and an exit takes 2 s while the log is blocked |
| B | FB22 | [A large Redis pipeline deadlocked](bug-redis-pipeline-deadlock.md) | Fixed | `discarded_command_decides_whether_later_commands_execute` | A client that stops reading for 2 s at its limit gets errors where it had been slowed down |
| B | FB23 | [A Redis connection kept its largest input buffer](bug-redis-input-buffer.md) | Fixed | `connection_that_stalls_behind_a_large_command_releases_its_input_buffer` | A pipeline of large commands allocates a buffer for each |
| B | FB23 | [Each replica kept the peak capacity of its queues](bug-replica-queue-capacity.md) | Fixed | `answered_reads_leave_no_allocation` | A burst above 64 entries allocates its queue again |
| B | FB23, FB24 | [A paused stream lost its connection, or held uncharged memory](bug-paused-stream-frames.md) | Fixed | `repeated_polls_read_nothing_until_other_tasks_have_run` | One more copy of the input that arrives during a pause, and a yield per 64 KiB of input |
| B | FB25 | [One `SCAN MATCH` blocked a node for seconds](bug-redis-match-blocks-node.md) | Fixed | `scan_with_an_expensive_pattern_ends_its_page_early_and_misses_no_key` | A scan with a long pattern and long keys takes more calls |
| B | FB26 | [Failover failed behind a tunnel or load balancer, and for a malformed address](bug-failover-behind-proxies.md) | Fixed | `returns_to_a_closed_tunnel_before_addresses_that_never_opened` | See the entry |
| B | FB28 | [The Rust client panicked with a huge timeout](bug-extreme-client-durations.md) | Fixed | `largest_durations_are_accepted` | See the entry |
| B | FB28 | [One caller's oversized key failed other callers' writes](bug-oversized-probe.md) | Fixed | `probe_with_an_oversized_key_is_a_valid_request` | See the entry |
| B | FB28 | [The Python client failed once the main thread had returned](bug-python-worker-thread.md) | Fixed | `test_client_works_after_the_main_thread_has_returned` | See the entry |
| B | FB30 | [Every starting node linked to the members of the configuration log](bug-clock-links-to-configuration-log.md) | Fixed | `nodes_without_a_replica_do_not_all_ask_the_configuration_log_for_the_time` | None |
| B | FB30 | [A copyset kept an outdated directory](bug-outdated-directory-of-listed-member.md) | Fixed | `listed_member_without_a_replica_of_the_configuration_log_polls_the_directory` | One fetch per 5 s from such a node |
| B | FB33 | [A catch-up discarded the confirmation of a disk](bug-confirmation-lost-in-catch-up.md) | Fixed | `confirmation_of_a_disk_outlasts_its_catch_up` | A later sign that the node has run on another directory withdraws the confirmation, so the operator is asked again |
| B | FB33 | [A member that missed `declare-lost` stalled its ranges](bug-fence-unknown-to-sealer.md) | Fixed | `sealer_that_missed_a_declaration_of_lost_nodes_learns_it_from_the_others` | One small message per seal and member, while a range has a lost member |
| B | FB35 | [A backup failed at its end if its only endpoint had died](bug-backup-endpoint-dies.md) | Fixed | `backup_finishes_after_its_only_endpoint_has_died` | One more read of the directory |
| B |  | [At a round trip of 400 ms, a backup in dependency order failed](bug-backup-fails-in-dependency-order.md) | Fixed | `copy_in_dependency_order_waits_for_a_switch_at_a_round_trip_of_400_ms` | One more read per range in dependency order |
| B |  | [No Rust client could connect behind two silent regions](bug-connect-behind-silent-regions.md) | Fixed | `client_connects_behind_silent_endpoints` | See the entry |
| B |  | [A damaged cluster record kept an intact node from starting](bug-damaged-cluster-record.md) | Fixed | `damaged_record_stops_only_an_empty_node` | None |
| B |  | [Below cluster version 4, the margin for balancing blocked a drain](bug-drain-blocked-in-mixed-cluster.md) | Fixed | `drain_that_is_combined_with_balancing_moves_a_range_with_a_bare_majority` | Such a move has a drain's risk: a range with a bare majority stalls if a target loses its disk just before the switch |
| B |  | [A removal that selected nothing expired new IDs](bug-empty-removal-expired-ids.md) | Fixed | `removal_without_a_selected_record_expires_no_id` | See the entry |
| B |  | [With tokens, an endpoint of another cluster failed every request](bug-foreign-endpoint-token.md) | Fixed | `node_checks_the_cluster_id_before_the_token` | See the entry |
| B |  | [A repair or a drain waited for a full disk, although another node had room](bug-full-disk-blocks-repair.md) | Fixed | `repair_and_drain_use_another_node_if_the_target_is_full` | Each refusal delays the repair by 10 s |
| B |  | [A member with a full disk never fetched a missing replica, so one reboot stalled the range](bug-full-member-stalls-range.md) | Fixed | `full_member_fetches_its_replica_after_a_reboot_of_a_voter` | The count is conservative |
| B |  | [A node kept a corrected time for its request IDs](bug-id-time-without-clock-majority.md) | Fixed | `time_from_before_a_step_of_the_own_clock_gives_no_ids_without_a_majority_of_readings` | A node whose clock alone jumps while it hears no majority generates IDs from that clock, until it hears one |
| B |  | [Records from a forward jump still filled a node in two cases](bug-other-future-records-filled-node.md) | Fixed | `records_with_other_lifetimes_from_a_forward_jump_do_not_keep_a_node_full` | One expired interval per lifetime |
| B |  | [A new Python client never passed a silent region](bug-python-silent-region.md) | Fixed | `test_new_client_passes_a_region_of_silent_endpoints` | A health check before such a failover |
| B |  | [A raised failure timeout and a slow disk caused endless switches](bug-raised-timeout-switch-loop.md) | Fixed | `series_of_slow_batches_makes_a_member_slow_despite_a_raised_failure_timeout` | Under a raised timeout, a member that fails just before an epoch opens is replaced up to 6 s later, unless it is suspected first |
| B |  | [A repaired replica became unusable through the move that removed it](bug-repaired-replica-quarantined-by-move.md) | Fixed | `repaired_replica_stays_a_donor_after_the_move_that_removes_it` | None |
| B |  | [A slow member postponed its copy because it counted a lost voter](bug-slow-member-counts-lost-voter.md) | Fixed | `slow_member_catches_up_at_once_when_a_voter_is_lost` | A slow node sometimes copies earlier than it must |
| B |  | [A slow member postponed a catch-up that its range needed](bug-slow-member-stalls-range.md) | Fixed | `slow_member_catches_up_if_a_voter_reboots_or_the_voters_are_partitioned` | A slow node also catches up while a restarted or leaving voter leaves the others short of a majority |
| B |  | [A split could not be chosen again after one part had a later route](bug-split-closing-refused.md) | Fixed | `split_is_chosen_again_after_one_part_has_a_later_route` | A holder's epoch is weaker evidence against a split than before: only its keys are compared, unless it is a direct successor |
| B |  | [The repair of a version 1 horizon came too late](bug-version-1-repair-delayed.md) | Fixed | `repair_of_a_version_1_horizon_does_not_wait_for_horizon_interval_ms` | None |
| B |  | [A waiting drain blocked the repair that it waited for](bug-waiting-drain-blocks-repair.md) | Fixed | `refused_drain_of_a_bare_majority_replaces_the_unnamed_member_first` | If the only spare node replaces an unreachable member, the drain continues only when that member returns or a further node joins |
| B |  | [A survivor with a new address could not be confirmed](bug-moved-node-blocks-confirmation.md) | Fixed | `disks_of_rebooted_nodes_with_new_addresses_are_confirmed` | While a node is down, a survey can take 3 s longer |
| B |  | [A switch was taken over while it waited for a slow member of a bare majority](bug-takeover-with-dead-minority.md) | Fixed | `ballot_that_needs_a_slow_member_because_a_minority_is_dead_is_not_taken_over` | Such a switch is taken over 7 s later after a lost message |
| B |  | [Retries of removed IDs exhausted a full node's reserve permanently](bug-retries-exhausted-reserve.md) | Fixed | `id_that_a_full_node_answered_as_expired_never_executes_without_its_fingerprint` | They are refused as unavailable |
| B |  | [After a forward jump of skewed clocks, no node executed IDs with short lifetimes](bug-skewed-clocks-look-like-a-pause.md) | Fixed | `short_lived_id_executes_after_a_wrong_forward_jump_of_skewed_clocks` | Short pauses no longer add up before the clocks settle |
| B |  | [A node without a confirmed time refused live IDs as being in the future](bug-unconfirmed-time-refuses-live-id.md) | Fixed | `node_that_starts_with_a_slow_clock_refuses_no_live_id` | A further hop, or a timeout while no replica has a confirmed time |
| B |  | [A move to a slow node never ended, and blocked its range's repair](bug-slow-target-blocks-repair.md) | Fixed | `balancing_move_to_a_slow_node_blocks_no_repair` | Balancing to a slow node is retried every 10 s |
| B |  | [A child's new Python client crashed its parent, and an inherited scan hung](bug-python-fork-crashes-parent.md) | Fixed | `test_inherited_scan_is_refused` | grpcio 1.80 or later |
| B |  | [The move timeout discarded a nearly complete repair](bug-move-timeout-discards-repair.md) | Partly fixed | `repair_with_a_long_copy_stays_in_its_region` | A repair has no timeout, so the range's other changes wait for it, by default also for up to 10 minutes after its member returns |
| B |  | [An import filled one node, because its split ignored its request records](bug-import-split-ignores-request-records.md) | Fixed | `import_splits_counters_by_their_size_with_request_records` |  |
| B |  | [An expired ID was refused as unavailable on every retry](bug-expired-id-refused-on-every-retry.md) | Fixed | `--family oldest-upgrade --seed 1310` |  |
| B |  | [A Python client created before `fork()` hung in the child](bug-python-unused-client-after-fork.md) | Fixed | `test_child_may_use_an_unused_client_with_any_fork_support` | The first call creates the channel |
| B |  | [An expired ID with a long lifetime was refused on every retry](bug-expired-id-with-long-lifetime-refused.md) | Fixed | `id_from_before_the_announced_end_of_an_interval_is_expired_with_any_lifetime` | None measured |
| B | FB10 | [`declare-lost` fenced a running, rebooted node](bug-declare-lost-fences-rebooted-node.md) | Fixed | `running_node_with_an_unverified_disk_is_not_declared_lost` | Stop such a node, or pass `--force` |
| B |  | [`confirm-disks --restored` ignored an outdated `--listing`](bug-confirm-disks-ignores-outdated-listing.md) | Fixed | `disk_is_not_rejected_while_no_node_is_listed` | `--restored` works only during `unverified-disks` |
| C |  | [An intact log of an earlier release counted as torn](bug-intact-old-log-counts-as-torn.md) | **Open** | `confirmation_trusts_an_intact_log_of_an_earlier_release_that_ends_at_its_last_frame` |  |
| C |  | [A late resumed import treats keys that never had a value as uncertain](bug-resumed-import-version-floor.md) | **Open** | `import_that_resumes_late_on_a_restored_cluster_writes_the_absent_keys` |  |
| C |  | [`salvage` calls an intact bare majority of an earlier release incomplete](bug-salvage-rejects-intact-old-majority.md) | **Open** | `salvage_accepts_a_bare_majority_whose_segments_end_at_their_last_frames` |  |
| C |  | [A node that has just started leaves a future ID to a peer with a fast clock](bug-future-id-forwarded-to-fast-clock.md) | **Open** | `future_id_is_refused_after_a_start_beside_a_fast_clock` |  |
| C |  | [Repeated imports of the same keys add nearly empty ranges](bug-repeated-import-adds-ranges.md) | **Open** | `repeated_load_splits_only_ranges_that_far_exceed_a_part` |  |
| C | FB7 | [A starting node with a slow clock reports an unknown outcome with an expired ID](bug-unknown-write-has-expired-id.md) | **Open** | `core/unknown_write_has_expired_id.py` |  |
| C |  | [Slow uploads keep other clients' large writes refused](bug-slow-uploads-starve-writes.md) | **Open** | `slow_uploads_leave_room_for_a_large_write` |  |
| C |  | [Python's first call aborts at the descriptor limit](bug-python-first-call-aborts-at-descriptor-limit.md) | **Open** | `test_first_call_with_one_free_descriptor_does_not_abort` |  |
| C |  | [A blocked drain named no cause](bug-blocked-drain-without-cause.md) | Fixed | `drain_of_a_bare_majority_names_an_absent_member_that_is_draining_too` | The message also appears during the move |
| C |  | [A refusal wrongly blamed a missing majority](bug-unavailable-message.md) | Fixed | `unavailable_error_names_both_possible_causes` | None |
| C |  | [Invalid arguments gave a success or a misleading error](bug-arguments-without-effect.md) | Fixed | `value_that_starts_like_the_help_option_is_a_usage_error` | None |
| C | FC9 | [A removal missed old IDs after `cluster init` under fast clocks](bug-removal-after-future-init.md) | Partly fixed | `removal_by_age_selects_ids_of_a_cluster_that_was_initialized_a_year_ahead` | 4 bytes per permanent or long-lived ID, only in a range whose horizon is ahead |
| C |  | [A generated ID was answered as expired just after slow clocks were corrected](bug-generated-id-expired-at-correction.md) | Partly fixed | `id_that_was_generated_during_a_correction_of_slow_clocks_is_not_answered_as_expired` | None measured |
| C |  | [An import that resumed a checkpoint of 0.2.0 understated its uncertain records](bug-old-checkpoint-understates-uncertain-records.md) | Partly fixed | `import_that_resumes_an_earlier_release_counts_the_uncertain_records_of_all_blocks` |  |
| C | FC1, FD1 | [`cluster status` called a switching cluster stalled](bug-false-stall-in-switch.md) | Fixed | `member_in_a_switch_counts_as_a_voter_only_if_it_is_ready_and_named` | A switch that is blocked although its members answer is reported after 3 s instead of at once |
| C | FC2 | [Nodes did not report `unverified-disks`](bug-unverified-disks-not-reported.md) | Fixed | `each_rebooted_node_of_a_stalled_range_reports_its_unverified_disk` | None |
| C | FC3 | [An isolated empty node stayed ready, and a changed region was silent](bug-unreported-node-problems.md) | Fixed | `isolated_node_without_replicas_is_not_ready` | A node that ran with a changed `region` no longer starts until that is corrected |
| C | FC4 | [A very slow disk was not reported as one](bug-slow-disk-misreported.md) | Fixed | `slow_node_names_its_disk_until_a_sync_is_fast` | One more call to a node whose status takes over 1.5 s |
| C | FC4 | [A lost disk, refused connections and a read-only directory were not reported](bug-unreported-disk-and-connections.md) | Fixed | `check_refuses_a_directory_that_no_user_can_write` | A planned replacement of a disk gives a warning for an hour |
| C | FC5 | [The dashboard kept old credentials](bug-dashboard-stale-credentials.md) | Fixed | `dashboard_reaches_its_peers_after_a_rotation_of_the_authority` | The dashboard's connections are opened again after a reload |
| C | FC6 | [Five faults of the dashboard's page](bug-dashboard-page.md) | Fixed | `queries_of_the_dashboard_are_no_failed_requests` | See the entry |
| C | FC7 | [A full node refused the default add on an existing counter](bug-full-node-refuses-counter-adds.md) | Fixed | `full_node_accepts_an_add_only_to_an_existing_counter_and_with_an_id_that_expires` | One lookup per add, only while a replica is full |
| C | FC8 | [A float lifetime made permanent request IDs](bug-python-float-lifetime.md) | Fixed | `test_float_lifetime_is_rounded_up_and_an_excessive_one_is_rejected` | See the entry |
| C | FC8 | [Writes ran past their timeout](bug-write-exceeds-timeout.md) | Fixed | `elapsed_time_counts_toward_the_timeout` | See the entry |
| C | FC11 | [The default `max_data_bytes` ignored `memory.high`](bug-memory-high-ignored.md) | Fixed | `version_2_limit_of_an_ancestor_applies` | None |
| C | FC12 | [Pages of the manual contradicted each other](bug-contradictory-pages.md) | Fixed | `nearly_full_disk_refuses_growth_but_not_reads_or_deletes` | None |
| C |  | [`can-stop` permitted stopping the target of a move](bug-can-stop-ignored-move-target.md) | Fixed | `target_of_a_move_cannot_stop_together_with_a_member` | With three replicas, one member and the target that replaces it cannot stop together |
| C |  | [`dev` was silent for 60 s while a range waited for the operator](bug-dev-waits-silently.md) | Fixed | `dev_names_the_command_that_a_resumed_cluster_waits_for` | One status call per node every 200 ms while a resumed cluster starts |
| C |  | [A verification waited for one paced snapshot per range](bug-digests-behind-snapshots.md) | Fixed | `round_starts_all_waiting_states_once_the_previous_round_has_ended` | A checkpoint waits for a whole round, as at `2370959` |
| C |  | [A past `fast_clocks_from_s` used up the repair of a range](bug-past-time-used-up-repair.md) | Fixed | `past_time_of_fast_clocks_does_not_prevent_a_later_repair` | See the entry |
| C |  | [Python's writes were refused after a clock correction](bug-python-cached-future-time.md) | Fixed | `test_reading_from_before_a_clock_correction_fails_no_write` | See the entry |
| C |  | [`salvage` exited with 1 although it had written no backup](bug-salvage-status-without-backup.md) | Fixed | See the entry | None |
| C |  | [The second sync halved the limits for a slow disk](bug-second-sync-halved-slow-disk-limits.md) | Fixed | See the entry | A slow disk delays its node's votes by up to 500 ms before its ranges stop waiting for it |
| C |  | [The status and scrapes failed on slow disks while writes succeeded](bug-status-failed-on-slow-disks.md) | Fixed | `status_waits_for_a_fast_sync_and_not_for_a_slow_one` | On a slow disk, a status can show a state that a crash then undoes |
| C |  | [The status said "refuses writes" for a full node that had no key range](bug-status-of-full-node-without-ranges.md) | Fixed | `full_node_blocks_the_writes_of_only_its_own_ranges` | None |
| C |  | [A table's output error was ignored](bug-table-output-error.md) | Fixed | `output_error_does_not_change_the_status_of_a_write` | None |
| C |  | [A request's timeout started again when a stalled sync ended](bug-timeout-restarts-after-stall.md) | Fixed | `requests_from_a_stall_expire_after_its_end_and_later_ones_do_not` | Such a write is unknown also if the node could have refused it |
| C |  | [A write that could not connect printed no JSON](bug-json-missing-after-refusal.md) | Fixed | `write_that_cannot_connect_prints_its_refusal_as_json` | None |
| C |  | [An import failed when its only endpoint stopped](bug-import-reconnects-per-block.md) | Fixed | `import_continues_through_other_nodes_after_its_only_endpoint_stops` | None |
| C |  | [A deleted key of the target made the restore of an old backup refuse](bug-restore-refused-deleted-keys.md) | Fixed | `restore_of_an_earlier_backup_accepts_deleted_keys_but_no_cancelled_id` | A retry can get the target's result |
| C |  | [A drain waited indefinitely for a slow member](bug-drain-waits-for-slow-member.md) | Fixed | `slow_member_catches_up_for_a_drain` | A slow node copies those ranges during the drain |
| C |  | [A damaged snapshot made a start need memory quadratic in a split's parts](bug-salvage-start-quadratic-memory.md) | Fixed | `remnants_share_one_reference_to_each_closed_log` | One map entry per closed log |
| C |  | [A salvage needed CPU time quadratic in a split's parts](bug-salvage-merge-cpu-time.md) | Fixed | `remnant_is_merged_only_with_overlapping_fallbacks` |  |
| C |  | [The error for a node with a wrong `cluster_name` named a remedy that does not work](bug-copy-misnamed-node-blocks-client.md) | Fixed | `refusal_of_a_misnamed_endpoint_names_a_remedy_that_works` | Commands fail unless most endpoints have the right name |
| C |  | [Python's `load_endpoints` omitted the file's `cluster_id`](bug-python-stale-cluster-file.md) | Fixed | `test_endpoints_of_a_stale_cluster_file_are_refused` | Endpoints must be reloaded for a recreated cluster |
| C |  | [A signal during a write lost its generated request ID](bug-signal-loses-request-id.md) | Fixed | `terminated_write_prints_its_request_id_and_keeps_the_signal_status` | Three `unsafe` blocks |
| C |  | [A node without any pending request refused requests as overloaded](bug-answered-requests-count-as-load.md) | Fixed | `answered_requests_do_not_count_as_load` | One check per request |
| C |  | [A generated ID was answered as expired until the next tick](bug-generated-id-expired-before-tick.md) | Fixed | `generated_id_is_refused_before_a_tick_announces_the_end_of_its_expired_interval` | None measured |
| C |  | [A switch that opened late kept a range from following its writers](bug-late-opening-hides-demand-change.md) | Fixed | `leader_follows_writers_after_a_switch_that_opened_late` | A second estimate in each replica |
| C |  | [Python's `close()` deadlocked in a signal handler](bug-python-close-in-handler-deadlocks.md) | Fixed | `test_close_during_channel_creation_closes_the_new_channel` | None |
| C |  | [An interrupt after a Python write's response lost its ID](bug-python-interrupt-after-reply-loses-id.md) | Fixed | `test_interrupt_after_the_response_reports_the_request_id` | None |
| D | FD3 | Eased checks: all of the customer's list are [restored or confirmed](changed-checks.md), and two tests of this release are weaker than their predecessors | Partly fixed | See the entry |  |
| D | FD2 | [The large-switch tests fail on a busy machine](bug-large-switch-tests-intermittent.md) | Fixed | `stalls_far_below_a_raised_failure_timeout_cause_no_switch` | A cluster with a raised `failure_timeout_ms` keeps a slow member voting for longer |
| D | FD2 | [A node that was no longer slow did not vote for minutes](bug-slow-hold-outlasts-its-cause.md) | Fixed | `hold_ends_40_s_after_the_last_stall_despite_many_relapses` | A node that stays slow under load returns, and delays its ranges until it is found slow again, about every 40 s instead of every 320 s |
| D | FD3 | [A slow worker could not finish the verification of many ranges](bug-digest-job-per-range.md) | Fixed | `slow_worker_hashes_many_ranges_between_two_verifications` | None is known |
| D | FD4 | [The audit missed a commit below a majority](bug-audit-misses-a-small-quorum.md) | Fixed | See the entry | 11 s of a run of 435 s, on a debug build and an overloaded machine |
| D |  | [The simulator's operator declared an intact disk restored](bug-simulator-recounts-repaired-damage.md) | Fixed | `late_observation_of_an_old_epoch_does_not_count_a_repaired_rollback_again` | None |
| D |  | [A test took a forwarded read for a lease read](bug-lease-test-takes-forward-for-lease.md) | Fixed | `containers_on_one_kernel_confirm_no_lease_read` | None |
