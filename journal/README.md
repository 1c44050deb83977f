# Journal

One entry per design decision: the problem, the options with their numbers, what failed, and the choice. Figures are from the time of
the entry; the pages in [`docs/`](../docs) describe the present. [Design details](details/README.md) has the thresholds and special cases that those omit.

## Bugs since 0.4.0

Each bug has [an entry](bugs/README.md), with its fix's cost. [The record of the independent tests](review-of-first-fixes-0.5.0.md) has the verdicts on changed tests, and the leads. "Fixed" means at cluster version 6.
[The open bugs](open-bugs-0.5.0.md) lists each known issue with its test that is expected to fail, and the few that have none. [The last check of the promises](promise-check-0.5.0.md) lists the manual's exceptions.

| Group | Fixed | Open after an attempt | Not tried |
|---|---|---|---|
| Backups, restores and salvage | All 7 known ones, and 13 new ones, among them [a salvage that applied an aborted transaction](bugs/salvage/salvage-applies-aborted-transaction.md). The merge of request records has unit tests only; its seeds were not replayed. | [A salvage of different moments](bugs/salvage/salvage-splits-transactions.md) is refused, but keeps partial transactions under `--accept-data-loss`. [No general repair exists](one-history.md); [a rollback](salvage-rollback.md) lost more acknowledged writes, [can apply an aborted one](bugs/salvage/salvage-rollback-applies-aborted-transaction.md), and is off by default. [A restore on a link that slows](bugs/backups/restore-fails-when-link-slows.md). | Series and cursors wholly below version 6 |
| Deadlines | The 5 known rows, apart from the cases beside them; 21 new ones | **Early expiry after [a step while most nodes are down](bugs/expiry/step-while-majority-is-down.md)**, if they restart together or reach no survivor. Wrong remaining times, each with a suspension: [right after it](bugs/expiry/condition-compares-early-deadline.md), [with a step during it](bugs/expiry/suspension-after-step-gives-wrong-time.md), and [beside a node that missed a step](bugs/expiry/missed-step-applied-to-later-keys.md) (regression). Late expiry: [a copy within 3 s of a restart](bugs/expiry/restart-extends-copied-duration.md), [a write just before a step](bugs/expiry/step-after-write-expires-late.md), and [some reverted backward steps](bugs/expiry/reverted-backward-step-delays-expiry.md) (both regressions). Refusals: [the first deadline needs half of the nodes](bugs/expiry/first-deadline-needs-half-of-nodes.md), and [a reboot after a step or suspension](bugs/expiry/reboot-after-suspension-refuses-reads.md) (both regressions). | [A suspension before a reverted step extends a deadline](bugs/expiry/suspension-extends-deadline-after-revert.md) (wrong answer; regression). Late expiry after a [backward step](bugs/expiry/lock-outlives-clock-correction.md) (regression; analysed, with no code) |
| Scripts and `MULTI` | All 6 known ones, and 3 new ones | [A failed `WATCH` of redis-py 4](bugs/redis/failed-watch-aborts-later-transaction.md) | |
| Scripts under `ONCE` | All 7 known ones, and 4 new ones, with [`EXECABORT` under differing settings](bugs/redis/resent-exec-gets-execabort.md) | A `TTL`'s bytes in records from below version 6, which cannot be told from a value | |
| Clients and operators' checks | Python, `can-stop`, `confirm-disks` and a release's overflow; 16 new ones | [The Rust client's `get_many` reports no hold](bugs/clients/get-many-reports-no-hold.md) (its fix gave wrong deadlines, and was undone). Double execution by go-redis: [before 9](bugs/redis/go-redis-resends-long-pipeline.md), [after a pause](bugs/redis/go-redis-guard-affects-other-libraries.md), and [in an upload of over 3 s](bugs/redis/go-redis-long-upload-resent.md). Three further guards [broke other clients](bugs/redis/lower-case-guard-breaks-other-clients.md) or [caused resends](bugs/redis/go-redis-withheld-replies-cause-resend.md), and were undone. The remaining guard refuses one configuration of ioredis, and [go-redis's `FullDuplex`](bugs/redis/go-redis-full-duplex-refused.md) (regressions). [An expired ID beside slow peers](bugs/request-ids/unknown-write-has-expired-id.md). [Two releases with one ID](bugs/transactions/release-id-collides-on-leg.md). Slow [scans](bugs/clients/slow-scan-of-several-nodes-times-out.md) and [uploads](bugs/clients/slow-upload-hedges-exceed-timeout.md) on several nodes. | [go-redis in one region behind a slow link](bugs/redis/go-redis-guard-resets-in-one-region.md) (double execution; analysed, with no code). [A retried release after an overflow](bugs/transactions/retried-release-after-overflow.md), and [a slow mismatch of a hold's UUID](bugs/transactions/hold-mismatch-exceeds-request-timeout.md) (both regressions). An expiry at a counter's limit. [A late retry of a failed hold names another failure](bugs/transactions/expired-retry-names-another-failure.md) (wrong answer). |
| Local reads | All 3 known rows, and 1 new one | | |
| Security | All 5 known rows, and 2 new ones | | |
| Watches | Both known causes of skipped versions, 4 new ones, and the known stalls and false expiries of cursors | Stalled watches delay a large response by 3 s. [A killed backup delays events by 10 s](bugs/backups/interrupted-backup-delays-watches.md), and [one of many ranges for longer](bugs/backups/rounds-outlast-pause.md). | [A watch of all keys at the peak](bugs/watches/watch-of-all-keys-overloads-gateway.md). [A resumed watch beside a stalled range](bugs/watches/resumed-watch-waits-for-first-range.md). |
| Memory and crashes | Copied values, the start's memory, the panic and the exits on a full disk; 11 new ones, with [a limit of 512 MiB](bugs/disk-and-memory/small-memory-limit-kills-nodes.md) | | A default bound above small machines' memory. [A needed node exceeds its bound](bugs/disk-and-memory/returning-node-exceeds-limit.md), and [no room for remnants](bugs/storage/set-aside-log-blocks-rebuild.md): analysed, with no code |
| Waits of transactions | The hot keys' backlog, the spreading stall, [sold-out legs](sold-out-chains.md), [a sudden rise](bugs/overload/sudden-rise-fails-bookings.md) and the strict pin; 6 new ones | A stall still spreads through dependent transactions. [Beyond the capacity, failures outlast the load](overload-feedbacks.md) by 1 to 2 s on a quiet machine, and starved nodes stop voting. [Crossed chains through different origins](bugs/transactions/crossed-conditions-block-keys.md). [990 nodes on 180 cores collapse under bookings](where-the-time-goes.md#bookings-through-relays). [Late mass expiries](bugs/expiry/hold-expiries-fail-bookings-or-lag.md). [Backups above 70% of the capacity](bugs/backups/further-pause-releases-all-drains.md) (the fix delayed watches, and was undone). [Fewer conditional transactions on two hot keys](bugs/transactions/lower-chain-throughput.md) (regression). | [Small limits](bugs/transactions/small-limits-void-attempts.md). [Concurrent transactions on one Redis connection](bugs/redis/common-key-serializes-transactions.md). [A split under overload](bugs/overload/split-under-overload-lowers-goodput.md). [A sell-out with slow votes](bugs/transactions/sell-out-with-slow-votes-delays-bookings.md). |
| Failover of transactions | Cut links, long outages, dead relays and [the stall at a member's return](return-of-a-member.md); 3 new ones | [A node with half of the CPU time that it needs](bugs/slow-members/slow-node-fails-bookings.md). [The large switch fails bookings without spare CPU time](bugs/overload/stall-counts-as-transaction-overload.md). [A member that fails during a closing](bugs/consensus/recovery-names-silent-member.md). | **[Virginia's loss at the peak fails requests in every region](bugs/transactions/region-loss-near-a-hot-legs-capacity.md)**, on 45 machines. [A partial partition with relays](bugs/transactions/partial-partition-stalls-relayed-transactions.md). [Stalled keys after a majority's damage](bugs/transactions/coordinator-stalls-keys-after-damage.md). |
| Damaged logs | A start that refused a mixed image, and [a segment of another log](bugs/storage/segment-of-erased-log.md) | | |
| Full disks and placement | Deletes that free no space, substitutes' quotas, refused moves, failing targets and a full start; 4 new ones | [A reboot beside a member without room for its delta](bugs/disk-and-memory/left-out-member-stalls-after-reboot.md). [A repair beside an own copy that barely progresses](bugs/placement/slow-own-copy-lets-repair-overfill.md). | Growth from 45 to 50 nodes. [A region's only node](bugs/placement/only-node-of-region-keeps-replicas.md). [A range too large for any target](bugs/placement/large-range-blocks-repair.md). |
| Starts and addresses | The stop record at a signal, new addresses, a blocked state directory, and unpurged tombstones | | [Three intact nodes serve nothing](bugs/rollbacks/late-report-of-replaced-disk.md). Records from fast clocks keep a node full. |
| Backups that stop, and imports | One unreachable node, a replaced node, failed runs, 25,000 ranges, S3's retries, holds and checkpoints; 1 new one | [A late resume after a purge](bugs/import-export/resumed-import-version-floor.md) | `FULL` after a failed split. Empty ranges after repeated imports. |
| Procedures and reports | Kubernetes, systemd, the rolling restart, false alerts, endpoints, the dashboard, five messages and the documents' contradictions; 2 new ones | [`cluster add` during a rise](bugs/placement/add-below-cluster-version.md) | `ipv4:A,B`, a mistyped `cluster_name`, and salvage's status for whole data |
| Catch-up and recovery | A slow copy's refusals, a stuck donor, a restarted leader; 2 new ones | [The first attempt of a return over slow links stalls its ranges](bugs/slow-members/return-waits-for-overloaded-channel.md) | A returning majority, [a large rebuild](bugs/slow-members/rebuild-delays-writes.md), [a starved node with many ranges](bugs/overload/slow-node-with-many-ranges-stays-out.md), [switches without spare CPU time](bugs/overload/policy-ignores-cpu-time.md), slow disks and packet loss |
| Wrong clocks and request IDs | | | All rows of the known issues |
| The tests' faults | Format 5 is recorded. The known issues' scripts can fail. Three wrong checks of the simulator, a panic of the history checker, and nine weakened tests. | [A fault test that needs its own CPUs](bugs/tests/speed-targets-in-fault-tests.md). [Other weaker tests](review-of-first-fixes-0.5.0.md#of-the-last-fixes). | Two lost seeds; the simulator's bounds on late holds, missing results and salvage's exempt keys |

[Where the time goes](where-the-time-goes.md) has the speed targets since 0.4.0, each with its measurement, and the limits at full size.

## Consensus

- [One log structure for three protocols](shared-lanes.md)
- [EPaxos recovery and reconfiguration](epaxos-recovery-and-reconfiguration.md)
- [A planned switch without phase 1](planned-switch.md)
- [What a marker may prove](markers-and-rollbacks.md)
- [Votes per stream](stream-votes.md)
- [Leases, held messages and the host label](leases-and-held-messages.md)
- [A contended key in dependency order](contended-dependencies.md)
- [Operators' commands that run twice, late or under a wrong clock](operator-commands.md)
- [A reboot after a clean stop](clean-stops.md)
- [Proposing at an exact timestamp](exact-timestamps.md)
- [Key batches, and one execution interface](key-batches.md)
- [Quorums after reboots](quorums-after-reboots.md)

## Transactions, expiry, watches and local reads

- [Expiry and holds](expiry-and-holds.md)
- [The origin and the proposer of transactions](transaction-origin.md)
- [The store's part of transactions](transaction-store.md)
- [Views and settlement in the node](transaction-views.md)
- [The speed of transactions](transaction-speed.md)
- [A majority confirms a duration](confirmed-durations.md)
- [Local reads](local-reads.md)
- [Reads of absent keys](reads-of-absent-keys.md)
- [Transactions beyond capacity](transaction-overload.md)
- [Watches](watches.md)
- [Sessions of watches that retransmit](watch-sessions.md)
- [One clock for deadlines](one-clock-for-deadlines.md)
- [Conflicts between clocks](clock-conflicts.md)
- [Clock steps of uncertain length](uncertain-clock-steps.md)
- [Holds and tokens with prefixes](holds-and-prefixes.md)
- [Reserved bytes](reserved-bytes.md)
- [Bounded waits in a key's queue](bounded-waits.md)
- [The routing of transactions](transaction-routing.md)
- [Transactions through stalls and sudden rises](transaction-stalls.md)
- [Chains of dependent transactions](sold-out-chains.md)
- [Bookings beside a slow node](slow-nodes-and-bookings.md)
- [What sustains an overload of bookings](overload-feedbacks.md)
- [The pace of expiries](expiry-pacing.md)
- [The cost of a booking](cost-of-a-booking.md)

## Policy and placement

- [The policy's cost model and its damping](policy-cost-model.md)
- [Splitting by load in one round](splitting-by-load.md)
- [Placement by weighted copysets](placement-copysets.md)
- [A full or slow node costs no more than a dead one](capacity.md)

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
- [Incremental checkpoints](incremental-checkpoints.md)
- [One size for the store's pages](page-size.md)
- [Refusals where the files cannot decide](restore-refuses-what-it-cannot-know.md)
- [Running only at cluster version 4 or later](running-only-at-version-4.md)
- [A salvage stops keys, and merges by version](salvage-merges-by-version.md)
- [Incremental backups](incremental-backups.md)
- [Snapshots, and the restore's speed](snapshots.md)
- [Whole states of one history](one-history.md)
- [The rollback of a salvage](salvage-rollback.md)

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
- [The return of a member](return-of-a-member.md)
- [The stall after a failure](stall-after-a-failure.md)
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
- [Receipts for resumed imports](import-receipts.md)
- [Redis libraries resent pipelines](redis-resends.md)
- [Transactions and expiry in the Redis frontend](redis-transactions.md)
- [What the end of a request ID's lifetime promises](request-id-promise.md)
- [Splitting the server into crates](server-crates.md)
- [Transactions, expiry and holds in gRPC, the libraries and the command line](transaction-interfaces.md)
- [Bytes between regions](bytes-between-regions.md)
- [Containers and generated clients](containers.md)
- [The cost of a cycle](cost-of-a-cycle.md)
- [The interval of cycles follows the load](interval-by-load.md)
- [Batches and asyncio in Python](python-batches.md)
- [Lua scripts in the Redis frontend](redis-scripts.md)
- [Scripts that match Redis](script-compatibility.md)
- [The request records of scripts](script-request-records.md)
- [One client's share of a node](client-shares.md)
- [The request queue under overload](request-queue.md)
- [Token names and prefixes](token-prefixes.md)
- [Generated reference pages](generated-reference-pages.md)

## Testing

- [What the simulator found](simulator-findings.md)
- [Exhausting five replicas with the production code](model-check.md)
- [Faults on real processes](process-fault-findings.md)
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
- [CI as one dependency graph](ci-graph.md)
- [Checking transactions that return no versions](transaction-checker.md)
- [Transactions in the simulator](transaction-simulation.md)
- [The 29 ways in which 0.3.0 lost data or answered wrongly](wrong-answers-of-0.3.0.md)
- [Fresh seeds before 0.4.0](fresh-seeds.md)

## Reviews

- [A review of the fixes for disks, backups and upgrades](fault-review-disks.md)
- [A review of the fixes for clocks, memory, ranges and connections](fault-review-limits.md)
- [Review of the fixes for damaged files, salvage and operator commands](review-of-damage-salvage-and-removal.md)
- [A second look at the lease fixes](review-of-leases.md)
- [Review of transactions, holds and expiry](review-of-bookings.md)
- [Review of import receipts and of a request ID's lifetime](review-of-import-and-id-lifetime.md)
- [Review of mixed versions (incomplete)](review-of-mixed-versions.md)
- [Review of the quorum rule](review-of-quorums.md)
- [Review of the Redis frontend, and of five rows' arguments](review-of-redis.md)
- [Review of the salvage merge and the restore refusals](review-of-salvage-and-restore.md)
- [Review of snapshots, restore and salvage](review-of-snapshots.md)
- [Review of versions, and the last wrong answers](review-of-versions.md)
- [Review of full nodes and capacity-aware placement](review-of-capacity.md)
- [Review of local reads](review-of-local-reads.md)
- [Review of the changed tests](review-of-changed-tests.md)
- [Review of increments and of confirmed durations](review-of-storage-and-durations.md)
- [Review of watches and incremental backups](review-of-watches-and-backups.md)
- [The promise check before 0.4.0](promise-check-0.4.0.md)
- [Review of the dropped tests, and of upgrades at size](review-of-dropped-tests.md)
- [Review of logged durations, `is_caught_up` and token prefixes](review-of-logged-durations-catch-up-and-prefixes.md)
- [Review of the rewritten manual](review-of-the-manual.md)
- [Review of the release](review-of-the-release.md)
- [Independent tests of the first fixes for 0.5.0](review-of-first-fixes-0.5.0.md)

## Measurement

- [The baseline, and measurements against it](baseline.md)
- [The load generator](load-generator.md)
- [Finding etcd's best rate, and timing the interfaces again](etcd-comparison.md)
- [Tuning at peak load](peak-load-tuning.md)
- [Runs on separate machines](separate-machines.md)
- [Bookings on separate machines](bookings-on-separate-machines.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Power loss, packet loss and memory limits on separate machines](power-and-packet-loss.md)
- [Five replicas of 67 million records](large-nodes.md)
- [Earlier measurements of the cost of the fixes in 0.3.0](cost-of-fixes.md)
- [The measurements of release 0.4.0](measurements-0.4.0.md)
- [The measurements of release 0.5.0](measurements-0.5.0.md)
- [The promise check before 0.5.0](promise-check-0.5.0.md)
- [The three failures at scale, with default settings](three-failures-at-scale.md)
- [300 nodes with Redis clients and transactions](redis-clients-on-300-nodes.md)
- [A return without spare CPU time](return-without-spare-cpu.md)
- [Prefetching before 0.4.0](prefetching-before-0.4.0.md)

## Targets

| Target of 0.4.0 | Measured | Result |
|---|---|---|
| Each of the 29 wrong answers is fixed, an upgrade step or in the fault model | [All 29](wrong-answers-of-0.3.0.md) | Met |
| An independent check of the six changes and their replaced tests | [V](review-of-versions.md), [R](review-of-redis.md), and [the dropped tests](review-of-dropped-tests.md), whose lost coverage is restored. [A few tests of the quorum rule](review-of-quorums.md) were not read. | Met, with that gap |
| Three Redis libraries apply 600 writes of one key once, within three round trips | `tests/redis/test_pipelines.py`. CI has go-redis 5; 9.7.3 ran [in the review](review-of-redis.md). | Met |
| The new quorum rule is model-checked in three protocols | [With mutants of the old rule](quorums-after-reboots.md) | Met |
| Data and backups of four formats open, and 0.3.0 upgrades under load | `.ci/suites/upgrade` | Met |
| `.ci/run` passes three times in a row, each within 15 minutes | [863 s from a fresh clone, and then 686 s](ci-graph.md#runs-before-the-release). The third run is that of the commit which records these two. | Two recorded |
| `.ci/extended` passes | At `63122821`, and at `e64be474`, which has the final product code: 242 simulator mutants, 90 of the store, and the installation | Met |
| Separate crates, one execution interface, format 4 recorded, version 5 | All exist | Met |
| The opening's cores and write p99 are no worse than at `95d4efa8` | [0.4.0](measurements-0.4.0.md): 13.5, 13.1, 13.6 cores at 262, 244, 240 ms. `95d4efa8`: 12.2, 12.6, 12.6 at 242, 238, 239. The baseline: 18.0, 20.0, 19.8 at 496, 489, 477. [The last attempt](prefetching-before-0.4.0.md) gained 2%. | **Missed**: 7% more cores, 2% more latency |
| Redis pipelines on many keys are no slower than at `95d4efa8` | [40 to 110% slower under `ONCE`](redis-transactions.md); otherwise 0 to 44%, on a busy machine | **Missed** |
| Transactions, holds, expiry and snapshots in every interface | Built. Independent tests of [bookings](review-of-bookings.md), [Redis](review-of-redis.md) and [snapshots](review-of-snapshots.md) found no partial or repeated booking. After a suspension, a key can still [expire early](confirmed-durations.md#measurements-in-the-log-and-in-copies) in a restored backup or at a memory bound. | Met, with that wrong answer |
| Multi-leg opening: p99 of 270 ms | [797, 556, 320 on one machine](measurements-0.4.0.md), which it saturates with 19.4 cores; no failure. [On 50 machines](bookings-on-separate-machines.md) whose hosts withheld CPU time: 705 to 1,312 in the median region, and 0.07 to 0.31% fail. [The changes](transaction-speed.md). | **Missed** |
| 100,000 bookings/s at 300 ms, beside PostgreSQL | [45 nodes](measurements-0.4.0.md): 42% fail; 635, 286, 310 ms at 40,000/s on 20 cores. Five nodes hold 10,000/s below 1 s on 3 to 4.4 cores; batched PostgreSQL holds 100,000/s on 1.3 to 1.8. | **Missed** |
| Twelve keys: 300 ms | They collapse at 11,250/s; 282 ms at 6,000/s, in one run | **Missed** |
| Sold-out legs with cancellations: 300 ms | 270, 294, 265 | Met |
| 100,000 holds expire: back within 3 s, same p99 | [The median delay is 3.4 s in one run, and over 5 s in two](measurements-0.4.0.md). The p99 rises from about 270 to 800 to 1,258 ms. No booking fails. | **Missed** |
| A killed node: no failed booking, worst second 1,000 ms | [0.7, 2.8 and 3.3% of the writes fail](measurements-0.4.0.md) on a saturated machine. At half the rate none fails, and the worst second is 743 to 822 ms. | **Missed** |
| Single-key opening within 3% | Against 0.3.0: p99 2% higher, cores 7% higher | **Missed** |
| 100,000 fresh seeds with transactions and 200,000 in all pass; the design's mutants | [200,000 on the final code](fresh-seeds.md), about half with transactions: no safety failure, and two liveness failures. Two earlier seeds still fail too. All 242 simulator mutants are caught. | **Missed** by four seeds |
| Resident memory under overwrites: 1.5 times the data | [1.42](capacity.md) on a node with 5 million records; [1.16](page-size.md) in the store with growing values | Met at that size |
| A full, slow or stalled node needs no operator (B2, B3) | [Built](capacity.md) and [reviewed](review-of-capacity.md). The growth from 45 to 50 ran only in the state machine. | **Partly met** |
| 5 disk bytes per client byte; restart in 20 s (B4) | [4.3 to 5.1](incremental-checkpoints.md); [15 to 26 s](large-nodes.md) to read 67 million records, and 117 s more to catch up under load | Borderline; **missed** |
| Five replicas of 67 million records for 15 minutes, through a restart and a rebuild | [249 million operations are linearizable](large-nodes.md); 0.6 to 1.5% failed in the phases with a fault | Met once, with those failures |
| Restore of 1,000,000 records/s; rebuild in 90 s with the p99 within 10% (B5) | [320,000](snapshots.md); [455 s](large-nodes.md) on links of 61 MB/s, and the p99 rose from 305 to 410 to 550 ms | **Missed** |
| A clean reboot needs no operator (B6) | [With `durable_marker`](clean-stops.md); otherwise the status prints the command. No real reboot ran. | Met |
| Goodput of 90% at three times the capacity (B7) | [Writes alone](request-queue.md): 95 to 97%. In the mix, writes keep 98% and reads are shed first, so results per second are 44%. [Bookings](transaction-overload.md): 108% in one run. [A greedy client](client-shares.md) starves no other address. [A returning majority](return-without-spare-cpu.md) still fails requests for 9 to 10 s. | **Partly met** |
| SIGTERM fails no call (B8); `/healthz` during a recovery (B9) | Fixed, each with a test | Met |
| Opening: 8 cores and 230 ms; night: 3.5 cores | The opening as above. [Night: 6.7, 6.0, 5.8](measurements-0.4.0.md). | **Missed** |
| Bytes between regions per write: 600 in the opening, 1,200 at night | [684; 1,565](measurements-0.4.0.md). With [`sparse_repair`](bytes-between-regions.md), 580; 1,177. | **Missed** by default |
| Get in half of etcd's time; put in at most etcd's | [0.87 against 1.35 ms; 2.43 against 2.30](cost-of-a-cycle.md) | **Missed** |
| Four times the peak; shorter stalls after a failure | [Half of the writes fail at four times the peak](measurements-0.4.0.md); none at twice. Worst second: kill 652 to 987 ms (target 550), pause 1,272 to 1,929 (650), region 2,156 to 2,740 (1,000). Not worked on. | **Missed** |
| Local reads: p50 of 2 ms, p99 of 10, cores within 20% | [45 nodes at half the peak](measurements-0.4.0.md): p50 4.2 to 4.5 ms, p99 20 to 41, hot keys 31 to 44, write p99 up to 4% higher, twice the cores, at most 96 ms more stall. The whole peak saturates the machine: p50 17 to 45. [Two](review-of-local-reads.md) [independent tests](promise-check-0.4.0.md) found no stale read. `delay-swings` [causes no switch](three-failures-at-scale.md). | **Missed** |
| Watches: 150,000 writes/s for 10% more cores, 150 ms, 10,000 idle ones | [45 nodes](measurements-0.4.0.md): kept up in five of six runs, with at most 4% more cores and an event p99 of 26, 33, 39, 105 and 404 ms. In the sixth, 43% of the writes failed, for an unknown reason. [10,000 idle watches](watches.md) take at most 255 MiB. [An independent test](review-of-watches-and-backups.md) found no missed state. | Met in four of six runs |
| An increment's size and time follow the changes; a backup adds at most 10% to the p99 | [The size does, the time partly](incremental-backups.md). [A full backup on 45 nodes](measurements-0.4.0.md) adds 0 to 9.8% to the p99 in six runs. | **Partly met** |
| 18 cases of Redis libraries, and a lock through a kill | [In `.ci/suites/redis`](redis-scripts.md). [The promise check](promise-check-0.4.0.md) found two lost or misreported script writes, which are fixed. | Met |
| Python: 50,000 requests/s | [Batches 52,000 to 106,000; asyncio 52,000 to 78,000, and 34,000 to 54,000 across five regions](python-batches.md) | Met, except asyncio across regions |
| Part C, containers, named tokens | [Manifests and a Node.js client are tested](containers.md); the image was never built. [Tokens](token-prefixes.md) and the dashboard's four faults are done. The script of `ipv4:A,B` still fails, because `h2` rejects that authority. | **Partly met** |
| The independent promise check, repeated after the last fix | [57 rounds](promise-check-0.4.0.md) found two script bugs, which are fixed. In the repeat on the final code nothing was lost or repeated; a watch skipped versions, twice without an explanation, and one control did not fail. | Run, with those finds |
| The brief's three failures, also with transactions; 300 nodes | [Every check passed](three-failures-at-scale.md), in shortened runs. The large switch fails 8% of the writes with transactions, and carries only 23,450 parts. [300 nodes](redis-clients-on-300-nodes.md) recover from a restart and an overload. | **Partly met** |
| A README of 700 words; a manual of 20,000 for users and 15,000 of internals | By `wc -w`, with tables and code: 790; 38,000, of which 9,000 are generated; 14,700. [A newcomer's review](review-of-the-manual.md). | **Missed** for the users' part |

### Targets of 0.2.0

The state at release 0.2.0. [performance.md](details/performance.md), [separate-machines.md](details/separate-machines.md) and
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

Each bug has its own entry. [The index](bugs/README.md) lists them by subsystem.
