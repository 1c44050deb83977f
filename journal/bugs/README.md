# Bugs

`scripts/generate_bug_index.py` generates this page. To add a bug, write
`SUBSYSTEM/NAME.md` with a title and the lines `- Class:`, `- State:` and `- Test:`.

The classes are model-labelled. A is lost data, a wrong answer, double execution or a
security fault; B is a stall, a crash or a hang; C is another broken promise; D is a
fault of the tests. A partly fixed bug has a remaining case, which its entry describes.
A state "at 0.3.0" has not been updated since that release;
[the known issues](../../docs/known-issues.md) list the open bugs.

## backups

| Class | Bug | State |
|---|---|---|
| A | [A removed ID executed again after a restore by an earlier release](backups/restore-by-earlier-release.md) | Upgrade step |
| A | [A removed ID executed again after a restore into a target with slow clocks](backups/restore-cutoff-from-slow-target.md) | Fixed |
| A | [A restore did not check the target's cluster version](backups/restore-into-earlier-version.md) | Fixed |
| A | [A series removes old chains before the new one is durable](backups/series-directory-not-synced.md) | Fixed |
| A | [A wrong clock of the command line set a restore's cutoff](backups/restore-cutoff-from-wrong-command-line.md) | Fixed |
| A | [An interrupted `restore` of 0.4.0 into upgraded nodes looks healthy](backups/earlier-restore-is-unmarked.md) | Fixed |
| A | [An interrupted restore looks healthy, and is backed up](backups/interrupted-restore-is-healthy.md) | Fixed |
| A | [Backups lacked the expired request IDs, and depended on the source's clocks](backups/backup-expired-ids.md) | Partly fixed at 0.3.0 |
| A | [In dependency order, a range's backup was a state that never existed](backups/backup-not-one-point.md) | Fixed |
| A | [In timestamp order, a range's backup was a state that never existed](backups/backup-in-timestamp-order.md) | Fixed |
| A | [The timer of a copy extends and removes the original's chains](backups/copy-takes-over-series.md) | Fixed |
| A | [The undo procedure deletes a good key, or stops](backups/undo-deletes-another-key.md) | Fixed |
| A | [Two backups into one directory destroyed each other](backups/concurrent-backups.md) | Fixed |
| A | [`backup` and `export` of 0.4.0 drop transactions at cluster version 6](backups/earlier-command-line-drops-transactions.md) | Fixed |
| A | [`restore` exited with 0 although the target had answered a removed ID](backups/restore-ignored-removed-ids.md) | Fixed |
| A | [`restore` exited with 0 without a key](backups/restore-omits-keys.md) | Fixed |
| B | [A backup failed at its end if its only endpoint had died](backups/backup-endpoint-dies.md) | Fixed |
| B | [A backup failed unless it reached every coordinator](backups/backup-needs-every-coordinator.md) | Fixed |
| B | [A backup's rounds took a node above its memory bound](backups/rounds-exceed-memory-bound.md) | Fixed |
| B | [A removed ID got `TRYAGAIN` after the restore of a salvage](backups/restore-returned-before-cutoff.md) | Partly fixed at 0.3.0 |
| B | [A restore fails on a link that slows down](backups/restore-fails-when-link-slows.md) | Partly fixed |
| B | [A restore filled one copyset of a cluster that had room](backups/restore-fills-one-copyset.md) | Partly fixed at 0.3.0 |
| B | [A restore over a slow link fails, and uses up its target](backups/restore-fails-on-slow-link.md) | Fixed |
| B | [At a round trip of 400 ms, a backup in dependency order failed](backups/backup-fails-in-dependency-order.md) | Fixed |
| B | [One transient S3 error failed a backup or restore](backups/s3-requests-not-repeated.md) | Fixed |
| B | [The files of failed backups ended a series for good](backups/failed-runs-fill-the-volume.md) | Fixed |
| B | [With 25,000 ranges, no round of a backup fitted into its pause](backups/rounds-outlast-pause.md) | Partly fixed |
| C | [A backup's further round releases all deferred drains at once](backups/further-pause-releases-all-drains.md) | Open |
| C | [A chain with missing files displaced a whole one](backups/broken-chain-counts-as-kept.md) | Fixed |
| C | [A deleted key of the target made the restore of an old backup refuse](backups/restore-refused-deleted-keys.md) | Fixed |
| C | [A series run failed because another one had removed its chain](backups/series-removes-base-of-starting-run.md) | Fixed |
| C | [A series run removed a running backup](backups/series-removes-running-backup.md) | Fixed |
| C | [An interrupted backup delayed watch events by 17 s](backups/interrupted-backup-delays-watches.md) | Partly fixed after 0.4.0 |

## clients

| Class | Bug | State |
|---|---|---|
| A | [A Python batch replaced an ID after an unknown outcome](clients/python-batch-renews-unknown-id.md) | Fixed |
| A | [A Redis library reported a refusal for a write that was applied](clients/refusal-of-resent-write.md) | Fixed; the rest is in the fault model |
| A | [A resent write without a request ID applies again](clients/resent-write-without-id.md) | In the fault model |
| A | [After `fork()`, the Python client returned another process's response](clients/python-fork-swaps-responses.md) | Fixed |
| A | [The Python client failed valid requests as invalid](clients/python-valid-requests-called-invalid.md) | Fixed |
| A | [The Rust client's `get_many` reports a deadline that the hold never had](clients/get-many-reports-wrong-hold-deadline.md) | Fixed |
| B | [A Python client that was created before `fork()` hung or failed in the child](clients/python-unused-client-after-fork.md) | Fixed |
| B | [A child's new Python client crashed its parent, and an inherited scan hung](clients/python-fork-crashes-parent.md) | Fixed |
| B | [A large directory locked out the Rust client and the command line](clients/directory-too-large.md) | Partly fixed at 0.3.0 |
| B | [A new Python client never passed a silent region](clients/python-silent-region.md) | Fixed |
| B | [A scan of several nodes times out on a slow link](clients/slow-scan-of-several-nodes-times-out.md) | Partly fixed |
| B | [A slow download failed the health check, and its hedges made it time out](clients/slow-download-fails-health-check.md) | Fixed |
| B | [Failover failed behind a tunnel or load balancer, and for a malformed address](clients/failover-behind-proxies.md) | Fixed |
| B | [No Rust client could connect behind two silent regions](clients/connect-behind-silent-regions.md) | Fixed |
| B | [SIGTERM failed the calls of generated gRPC clients](clients/grpc-graceful-stop.md) | Fixed |
| B | [Scans and large values never finished on a slow link](clients/slow-client-link.md) | Partly fixed |
| B | [The Python client failed once the main thread had returned](clients/python-worker-thread.md) | Fixed |
| B | [The Rust client panicked with a huge timeout](clients/extreme-client-durations.md) | Fixed |
| B | [The hedges of a slow upload make it exceed its timeout](clients/slow-upload-hedges-exceed-timeout.md) | Open |
| B | [With TLS, each Python watch opened a connection](clients/python-tls-watch-connections.md) | Fixed |
| B | [With tokens, an endpoint of another cluster failed every request](clients/foreign-endpoint-token.md) | Fixed |
| C | [A Python client with a prefix token never returned to its first endpoint](clients/python-prefix-token-never-returns.md) | Fixed |
| C | [A Python process aborts if its first call has under four free file descriptors](clients/python-first-call-aborts-at-descriptor-limit.md) | Open at 0.3.0 |
| C | [A failed check repeated a whole burst at another node](clients/failed-check-repeats-burst.md) | Fixed after 0.4.0 |
| C | [A float lifetime made permanent request IDs](clients/python-float-lifetime.md) | Fixed |
| C | [A refusal blamed a missing majority although the range had one](clients/unavailable-message.md) | Fixed |
| C | [A signal during a write lost its generated request ID](clients/signal-loses-request-id.md) | Fixed |
| C | [A sold-out result was true in a Python condition](clients/python-failed-result-is-true.md) | Fixed |
| C | [An endpoint with `http://` was retried as a host name, and `http_proxy` diverted the Python client](clients/endpoint-with-scheme.md) | Fixed |
| C | [An interrupt after a Python write's response lost its request ID](clients/python-interrupt-after-reply-loses-id.md) | Fixed |
| C | [Python's `close()` in a signal handler deadlocked during the first call](clients/python-close-in-handler-deadlocks.md) | Fixed |
| C | [Python's `load_endpoints` omits the file's `cluster_id`](clients/python-stale-cluster-file.md) | Fixed |
| C | [Python's writes were refused after a clock correction](clients/python-cached-future-time.md) | Fixed |
| C | [Writes ran past their timeout](clients/write-exceeds-timeout.md) | Fixed |
| C | [`--endpoints "a:1, b:2"` was refused](clients/endpoints-with-spaces.md) | Fixed |
| C | [`AsyncClient` timed out its own large writes](clients/async-client-has-no-size-limit.md) | Fixed |
| C | [`get_many` reports a hold as a plain key](clients/get-many-reports-no-hold.md) | Partly fixed: for Python and gRPC at cluster version 6 |

## cluster-identity

| Class | Bug | State |
|---|---|---|
| A | [A client that had pinned no cluster executed a copy's commands on the original](cluster-identity/copy-unpinned-client-reaches-original.md) | Fixed |
| A | [A write for a copy with the original's name executed on the original](cluster-identity/copy-with-same-name.md) | Partly fixed |
| A | [An empty data directory passed for a new node](cluster-identity/empty-node-identity.md) | In the fault model |
| A | [Commands for a copy of a cluster executed on the original](cluster-identity/copy-commands-reach-original.md) | Partly fixed at 0.3.0 |
| B | [A cluster that restarted with new addresses stalled](cluster-identity/new-addresses-stall.md) | Fixed at cluster version 6 |
| B | [A second process replaced a running node's entry](cluster-identity/duplicate-id-takeover.md) | Partly fixed at 0.3.0 |
| C | [The error for a node with a wrong `cluster_name` named a remedy that does not work](cluster-identity/copy-misnamed-node-blocks-client.md) | Fixed |

## consensus

| Class | Bug | State |
|---|---|---|
| A | [A move switched to targets that had deleted their copies](consensus/stale-learner-report.md) | Fixed |
| A | [A rolled-back member waited for a command that the others had collected](consensus/fetch-below-collected.md) | Fixed |
| A | [An epoch from before a move was closed a second time](consensus/closed-epoch-closed-again.md) | Fixed |
| A | [The default read mode could answer with a stale value](consensus/lease-reads-by-default.md) | Fixed |
| B | [A `leaderless` closing can be undecidable after reboots](consensus/undecidable-closing.md) | Open at 0.3.0 |
| B | [A member that missed `declare-lost` stalled its ranges](consensus/fence-unknown-to-sealer.md) | Fixed |
| B | [A member that returned late needed a copy instead of a closing](consensus/late-member-needs-copy.md) | Partly fixed at 0.3.0 |
| B | [A named member never got its range while the epochs were short](consensus/named-member-between-short-epochs.md) | Fixed |
| B | [A node that missed a split stored its keys twice](consensus/parent-beside-its-parts.md) | Partly fixed at 0.3.0 |
| B | [A rebuilding node led its ranges again, and requests timed out](consensus/restarted-leader-leads-again.md) | Fixed after 0.4.0 |
| B | [A recovery named a member that had failed during it](consensus/recovery-names-silent-member.md) | Partly fixed |
| B | [A split could not be chosen again after one part had a later route](consensus/split-closing-refused.md) | Fixed |
| B | [A switch was taken over while it waited for a slow member of a bare majority](consensus/takeover-with-dead-minority.md) | Fixed |
| B | [With many ranges, a request waited for sealers that had not visited its range](consensus/request-waits-for-idle-sealers.md) | Fixed |
| B | [Writes to a contended key time out under a strict `leaderless` pin](consensus/contended-key-times-out.md) | Partly fixed at 0.3.0 |

## disk-and-memory

| Class | Bug | State |
|---|---|---|
| A | [A full node answered *expired* from a fingerprint, and the ID executed later](disk-and-memory/full-node-expiry-from-fingerprint.md) | Fixed |
| B | [A member with a full disk fetched its missing replicas until it exited](disk-and-memory/full-member-fetches-until-exit.md) | Fixed |
| B | [A member with a full disk never fetched a missing replica, so one reboot stalled the range](disk-and-memory/full-member-stalls-range.md) | Fixed |
| B | [A member with a full disk stalled its range after a peer's reboot](disk-and-memory/left-out-member-stalls-after-reboot.md) | Partly fixed |
| B | [A node exited when a write of its log found no space](disk-and-memory/log-write-without-space.md) | Fixed after 0.4.0 |
| B | [A node that returns far behind exceeds its data limit](disk-and-memory/returning-node-exceeds-limit.md) | Open at 0.3.0 |
| B | [A node that tombstones had filled did not purge them](disk-and-memory/tombstones-of-last-horizon-never-purged.md) | Fixed |
| B | [A node with a full disk accepted moving replicas](disk-and-memory/moves-fill-full-disk.md) | Fixed |
| B | [A repair or a drain waited for a full disk, although another node had room](disk-and-memory/full-disk-blocks-repair.md) | Fixed |
| B | [Changes of a watched value's deadline exceeded the memory bound](disk-and-memory/watch-copies-value-per-deadline-change.md) | Fixed after 0.4.0 |
| B | [Deletes fill the log of a full disk that has no room for a snapshot](disk-and-memory/deletes-fill-log-without-snapshot.md) | Open |
| B | [Deletes freed no space on a full disk](disk-and-memory/deletes-leave-disk-full.md) | Fixed |
| B | [Deletes on full disks stopped a majority](disk-and-memory/deletes-exhaust-full-disk.md) | Fixed after 0.4.0 |
| B | [Reads of several keys filled the log of a full disk](disk-and-memory/reads-fill-log-of-full-disk.md) | Fixed |
| B | [Retries of removed IDs exhausted a full node's reserve permanently](disk-and-memory/retries-exhausted-reserve.md) | Fixed |
| B | [Snapshots needed more disk space than necessary, and errors restarted a checkpoint](disk-and-memory/snapshots-without-disk-space.md) | Partly fixed at 0.3.0 |
| B | [Splits kept a second copy of all data on disk](disk-and-memory/splits-exhaust-disk.md) | Fixed |
| B | [The log grew without bound while a snapshot could not be written](disk-and-memory/log-grows-while-snapshots-fail.md) | Fixed after 0.4.0 |
| B | [Under a memory limit of 512 MiB, the kernel killed nodes with default settings](disk-and-memory/small-memory-limit-kills-nodes.md) | Fixed after 0.4.0 |
| B | [With many ranges and almost no free space, a member that missed no write does not catch up, or exits](disk-and-memory/empty-deltas-on-full-disk.md) | Partly fixed after 0.4.0 |
| C | [A bulk load makes a healthy cluster refuse reads of several keys](disk-and-memory/bulk-load-refuses-multi-key-reads.md) | Fixed |
| C | [A full node refused the default add on an existing counter](disk-and-memory/full-node-refuses-counter-adds.md) | Fixed |
| C | [After a restart on a full disk, the log preallocated the last free space](disk-and-memory/restart-preallocates-free-space.md) | Fixed |
| C | [The default `max_data_bytes` ignored `memory.high`](disk-and-memory/memory-high-ignored.md) | Fixed |

## expiry

| Class | Bug | State |
|---|---|---|
| A | [A burst of deadlines expired a key early](expiry/burst-drops-measurement.md) | Fixed |
| A | [A correction of the clocks while a node was down gave its keys a wrong time](expiry/clock-correction-during-restart.md) | Fixed |
| A | [A forward step while a majority is down expires earlier keys early](expiry/step-while-majority-is-down.md) | Partly fixed |
| A | [A node that had missed a step applied it to later keys](expiry/missed-step-applied-to-later-keys.md) | Partly fixed |
| A | [A node that saw a clock step late reported wrong remaining times](expiry/step-seen-late-gives-wrong-time.md) | Fixed |
| A | [A restart after a forward step of the clocks expired all earlier keys](expiry/restart-drops-unsettled-step.md) | Fixed after 0.4.0 |
| A | [A restored key expired early after a suspension](expiry/restored-deadline-early.md) | Fixed |
| A | [A script deleted its key by a wrong clock](expiry/script-uses-gateway-clock.md) | Fixed after 0.4.0 |
| A | [A second step of the clocks expired all earlier keys](expiry/second-step-expires-keys.md) | Fixed after 0.4.0 |
| A | [A starting member confirmed an expiry before it had resumed its logged step](expiry/starting-member-confirms-early-expiry.md) | Fixed |
| A | [A suspension during an unsettled clock step added its length to remaining times](expiry/suspension-after-step-gives-wrong-time.md) | Partly fixed |
| A | [After an outage, a suspension added its length to remaining times](expiry/suspension-after-outage-gives-wrong-time.md) | Fixed |
| A | [After two forward steps, a restarted node reported too long a remaining time](expiry/merged-steps-give-wrong-time.md) | Fixed |
| A | [An extension after a forward step of the clocks shortened its hold](expiry/unsettled-step-shortens-holds.md) | Fixed after 0.4.0 |
| A | [An overdue key blocked a rate limiter](expiry/overdue-key-blocks-rate-limiter.md) | Fixed |
| A | [Deadlines were late after a pause, and `GT` and `LT` replied the opposite](expiry/deadline-late-after-pause.md) | Fixed |
| A | [One clock just ahead of the old time shortened a step by up to 1 s](expiry/small-rise-shortens-a-step.md) | Fixed |
| A | [One fast clock in a bare majority set the remaining time](expiry/bare-majority-remaining-time.md) | Fixed after 0.4.0 |
| A | [One region's clocks decided on deadlines](expiry/wrong-region-sets-deadlines.md) | Fixed |
| A | [One suspended node extends deadlines after a reverted forward step](expiry/suspension-extends-deadline-after-revert.md) | Open |
| A | [The record of a returning node ended the keys of rebooted peers early](expiry/record-of-a-gap-ends-keys-early.md) | Fixed |
| A | [Three fast clocks of ten expired keys early](expiry/copyset-clocks-expire-keys-early.md) | Fixed |
| A | [`GT` and `LT` compared with a deadline that a resumed machine had set early](expiry/condition-compares-early-deadline.md) | Partly fixed |
| A | [`PTTL` in the transaction that set the deadline was too low by a suspension](expiry/transaction-reads-early-deadline.md) | Fixed for cluster version 6 |
| A | [`PTTL` was too high](expiry/remaining-time-extends-deadline.md) | Fixed |
| B | [A cluster's first deadline was refused while most nodes were down](expiry/first-deadline-needs-half-of-nodes.md) | Partly fixed after 0.4.0 |
| B | [A lock from before a correction of fast clocks outlives its duration](expiry/lock-outlives-clock-correction.md) | Open |
| B | [A restart extended a duration in later copies](expiry/restart-extends-copied-duration.md) | Partly fixed |
| B | [A restarted node refused deadlines without the configuration log](expiry/restarted-node-refuses-deadlines.md) | Fixed |
| B | [After a brief backward step of the clocks, earlier locks outlive their TTL](expiry/reverted-backward-step-delays-expiry.md) | Partly fixed |
| B | [An overdue hold keeps all its units while one leg has no majority](expiry/overdue-hold-waits-for-every-leg.md) | Open |
| B | [Keys from just before a forward step expired late by that step](expiry/step-after-write-expires-late.md) | Partly fixed |
| B | [Keys outlived their duration after a correction of the clocks](expiry/late-after-clock-correction.md) | Fixed |
| B | [One wrong clock in a bare majority refuses new deadlines](expiry/wrong-clock-in-bare-majority-refuses-deadlines.md) | Open |
| C | [A mass expiry failed bookings, and the expiries of a rush fell behind](expiry/hold-expiries-fail-bookings-or-lag.md) | Partly fixed after 0.4.0 |
| C | [After a step or a suspension, a reboot of all machines refuses reads of expiring keys](expiry/reboot-after-suspension-refuses-reads.md) | Open |
| C | [Single expiries disabled the pacing of a later mass expiry](expiry/single-expiries-disable-pacing.md) | Fixed after 0.4.0 |

## import-export

| Class | Bug | State |
|---|---|---|
| A | [A late import skips keys with a deadline](import-export/late-import-keeps-deadlines.md) | Fixed |
| A | [A rerun of an import did not find its checkpoint](import-export/import-checkpoint-not-found.md) | Fixed |
| A | [A resumed import omitted its first records after a return to older copies](import-export/import-resumes-after-rollback.md) | Fixed; the rest is in the fault model |
| A | [A resumed import undid deletes and writes](import-export/import-resume-repeats-writes.md) | Fixed |
| A | [A second CSV header became a record, and an export left a formula unescaped](import-export/csv-headers-and-formulas.md) | Fixed |
| A | [A second import resumed from the checkpoint of one that still ran](import-export/concurrent-imports.md) | Fixed |
| A | [An abandoned import of a stream made a later one skip records](import-export/import-stream-skips-records.md) | Fixed |
| A | [An export was not durable, replaced a link, and trusted its temporary file](import-export/export-output-file.md) | Fixed |
| A | [An import dropped, cut or mixed records, and exited with 0](import-export/import-misreads-files.md) | Fixed; the rest is in the fault model |
| A | [An import into the original resumed the checkpoint of its copy](import-export/copy-import-resumes-other-cluster.md) | Partly fixed at 0.3.0 |
| A | [An import that resumed after its request ID had expired wrote records twice](import-export/import-late-resume-writes-twice.md) | Fixed |
| A | [An import that resumed from a checkpoint of 0.2.0 undid deletes](import-export/import-resumes-old-checkpoint.md) | Upgrade step |
| A | [The rerun of an import in a restored cluster undoes writes](import-export/import-restarts-after-restore.md) | Fixed |
| B | [An import filled one node, because its split ignored its request records](import-export/import-split-ignores-request-records.md) | Fixed |
| C | [A late resumed import treats keys that never had a value as uncertain](import-export/resumed-import-version-floor.md) | Partly fixed |
| C | [A write that could not connect printed no JSON](import-export/json-missing-after-refusal.md) | Fixed |
| C | [An import failed when its only endpoint stopped](import-export/import-reconnects-per-block.md) | Fixed |
| C | [An import stopped for good at a hold, and blamed the clocks](import-export/import-stops-at-hold.md) | Fixed |
| C | [An import that resumed a checkpoint of 0.2.0 understated its uncertain records](import-export/old-checkpoint-understates-uncertain-records.md) | Partly fixed at 0.3.0 |
| C | [An overwriting import left the checkpoint of the interrupted one that it had finished](import-export/checkpoint-of-other-mode.md) | Fixed |
| C | [Repeated imports of the same keys add nearly empty ranges](import-export/repeated-import-adds-ranges.md) | Open at 0.3.0 |
| C | [Two ordinary CSV files were imported with a wrong key or value](import-export/csv-mark-and-shifted-row.md) | Fixed |

## local-reads

| Class | Bug | State |
|---|---|---|
| A | [A detected step was forgotten at chronyd's next update](local-reads/chrony-bound-trusted-after-step.md) | Fixed |
| A | [A node that restarted after a clock step accepted a contradicted bound](local-reads/restart-accepts-chrony-after-step.md) | Fixed |
| A | [A wrong region was detected only beyond its second-shortest delay](local-reads/wrong-region-needs-two-peers.md) | Fixed |
| A | [One fast host stayed undetected if its neighbor probed first](local-reads/fast-host-stays-undetected.md) | Fixed |
| A | [Releases, scripts, refusals and backups relied on the clocks](local-reads/writes-rest-on-local-reads.md) | Fixed |

## network

| Class | Bug | State |
|---|---|---|
| A | [Any client certificate of the authority passed as a node](network/client-certificate-as-node.md) | Fixed |
| B | [A key refused transactions while its leader alone could not hear another range](network/cut-off-coordinator-blocks-key.md) | Fixed after 0.4.0 |
| B | [A paused stream lost its connection, or held uncharged memory](network/paused-stream-frames.md) | Fixed |
| B | [Above 48 nodes, a cut between two regions failed most transactions of one](network/region-cut-fails-relayed-transactions.md) | Fixed after 0.4.0 |
| B | [Above 48 nodes, one dead relay failed transactions on healthy ranges](network/dead-relay-fails-transactions.md) | Fixed after 0.4.0 |
| B | [Every starting node linked to the members of the configuration log](network/clock-links-to-configuration-log.md) | Fixed |
| B | [Heavy packet loss made running nodes count as failed](network/packet-loss-fails-nodes.md) | Partly fixed at 0.3.0 |
| B | [One caller's oversized key failed other callers' writes](network/oversized-probe.md) | Fixed |
| B | [One cut link to a leader failed all transactions of a node](network/one-cut-link-fails-transactions.md) | Fixed after 0.4.0 |

## operations

| Class | Bug | State |
|---|---|---|
| A | [The command line and the Python client misreported outcomes](operations/command-line-outcomes.md) | Fixed |
| A | [The voyage example leaked capacity, and recreated a deleted leg](operations/voyage-recovery.md) | Fixed |
| A | [`can-stop` approved the only holder of a range](operations/can-stop-approves-only-holder.md) | Fixed |
| B | [A Kubernetes update stopped a third pod while two were down](operations/kubernetes-update-ignores-failed-pods.md) | Fixed |
| B | [A blocked standard error stopped the node](operations/blocked-standard-error.md) | Fixed |
| B | [A blocked state directory made a start hang](operations/blocked-state-directory-hangs-start.md) | Fixed |
| B | [A short last row of the overlay had a single relay](operations/short-overlay-row.md) | Fixed |
| B | [The manual's `durable_marker` settings stopped a node under the systemd unit](operations/durable-marker-fails-under-systemd.md) | Fixed |
| C | [A lost disk, refused connections and a read-only directory were not reported](operations/unreported-disk-and-connections.md) | Fixed |
| C | [A scraper of Prometheus's classic format rejected the metrics](operations/metric-type-info.md) | Fixed |
| C | [A stalled range raised no critical alert if its last member was cut off](operations/cut-off-member-masks-stall.md) | Fixed |
| C | [A table's output error was ignored](operations/table-output-error.md) | Fixed |
| C | [An isolated empty node stayed ready, and a changed region was silent](operations/unreported-node-problems.md) | Fixed |
| C | [An isolated node made the status `stalled`, although every key served](operations/isolated-node-reports-stalled-key.md) | Fixed |
| C | [Critical alerts fired while every key served](operations/left-out-replica-reports-lost-majority.md) | Fixed |
| C | [Five faults of the dashboard's page](operations/dashboard-page.md) | Fixed |
| C | [Four messages named the wrong cause](operations/messages-name-the-wrong-cause.md) | Fixed |
| C | [Invalid arguments gave a success or a misleading error](operations/arguments-without-effect.md) | Fixed |
| C | [Pages of the manual contradicted each other](operations/contradictory-pages.md) | Fixed |
| C | [The dashboard kept old credentials](operations/dashboard-stale-credentials.md) | Fixed |
| C | [The dashboard showed an earlier or a partial state in four cases](operations/dashboard-shows-earlier-state.md) | Fixed |
| C | [The rolling restart stopped after one node on a degraded cluster](operations/rolling-restart-stops-on-full-cluster.md) | Fixed |
| C | [The status said "refuses writes" for a full node that had no key range](operations/status-of-full-node-without-ranges.md) | Fixed |
| C | [`dev` was silent for 60 s while a range waited for the operator](operations/dev-waits-silently.md) | Fixed |
| C | [`node --check` as root passed a key that the node could not read](operations/check-as-root-misses-unreadable-key.md) | Fixed |

## overload

| Class | Bug | State |
|---|---|---|
| B | [A long cycle of a proposer repeated all of its attempts](overload/busy-proposer-repeats-attempts.md) | Fixed after 0.4.0 |
| B | [A sudden rise below the capacity failed bookings](overload/sudden-rise-fails-bookings.md) | Fixed after 0.4.0 |
| B | [Bookings sustained an overload after its end](overload/bookings-sustain-overload.md) | Partly fixed after 0.4.0 |
| B | [Contending conditional puts kept large writes out](overload/large-write-starvation.md) | Partly fixed at 0.3.0 |
| B | [Each replica kept the peak capacity of its queues](overload/replica-queue-capacity.md) | Fixed |
| B | [Idle readers at the connection limit excluded the operator](overload/idle-connections-exclude-admin.md) | Fixed |
| B | [Origins took a short stall for overload](overload/stall-counts-as-transaction-overload.md) | Partly fixed after 0.4.0 |
| B | [Switches and retries sustained an overload](overload/sustained-overload.md) | Partly fixed at 0.3.0 |
| B | [The policy's switches overload a cluster that served its load before them](overload/policy-ignores-cpu-time.md) | Open |
| C | [A node with many ranges stays slow on a machine that is short of CPU time](overload/slow-node-with-many-ranges-stays-out.md) | Open |
| C | [A node without any pending request refused requests as overloaded](overload/answered-requests-count-as-load.md) | Fixed |
| C | [A split by load under an overload of wide transactions halves their goodput](overload/split-under-overload-lowers-goodput.md) | Open |
| C | [Slow uploads keep other clients' large writes refused](overload/slow-uploads-starve-writes.md) | Open at 0.3.0 |
| C | [The failure of a node near or above the capacity fails bookings and stalls keys](overload/node-failure-near-the-capacity.md) | Open |
| C | [The goodput falls for some seconds when the load rises just above the capacity](overload/goodput-dips-above-capacity.md) | Open |
| C | [The inquiries' backoff lets keys count as stalled](overload/inquiry-backoff-stalls-keys.md) | Fixed after 0.4.0 |

## placement

| Class | Bug | State |
|---|---|---|
| A | [A range stalled when the only holder of a move's successor was quarantined](placement/quarantined-holder-after-move.md) | Fixed |
| A | [An abandoned move ran after its targets were removed](placement/abandoned-move.md) | Fixed, with an upgrade step |
| A | [Balancing gave up an intact member of a degraded range](placement/balancing-a-degraded-range.md) | Partly fixed at 0.3.0 |
| A | [Membership commands reported a refusal after an effect](placement/membership-partial-refusal.md) | Fixed |
| B | [A dead member was not replaced beside a reachable spare node](placement/dead-draining-member-not-repaired.md) | Partly fixed at 0.3.0 |
| B | [A drain counted an unusable replica as its margin](placement/drain-counts-unusable-holder.md) | Fixed |
| B | [A move to a slow node never ended, and blocked its range's repair](placement/slow-target-blocks-repair.md) | Fixed |
| B | [A node that substituted for a dead one gave up no replica when it filled](placement/full-substitute-keeps-replicas.md) | Fixed |
| B | [A refused balancing move blocked a repair](placement/refused-move-blocks-repair.md) | Fixed |
| B | [A repair never ends if its range is too large for every target](placement/large-range-blocks-repair.md) | Open |
| B | [A repair overfills a node whose own copy takes over 30 s](placement/slow-own-copy-lets-repair-overfill.md) | Partly fixed after 0.4.0 |
| B | [A repair returned for ever to a target that failed during each copy](placement/repair-retries-failing-target.md) | Fixed |
| B | [A repair with a long copy alternated for ever between briefly suspected targets](placement/repair-alternates-between-targets.md) | Fixed |
| B | [A repaired replica became unusable through the move that removed it](placement/repaired-replica-quarantined-by-move.md) | Fixed |
| B | [A waiting drain blocked the repair that it waited for](placement/waiting-drain-blocks-repair.md) | Fixed |
| B | [Added nodes took no replica from a full node](placement/added-nodes-skip-a-node.md) | Partly fixed at 0.3.0 |
| B | [After a power loss, ranges waited for the dead target of a move](placement/wait-for-dead-move-target.md) | Fixed |
| B | [Below cluster version 4, the margin for balancing blocked a drain](placement/drain-blocked-in-mixed-cluster.md) | Fixed |
| B | [Healthy ranges were unreachable without the configuration log](placement/routes-need-configuration-log.md) | Fixed |
| B | [Moves overfilled a node that was catching up](placement/moves-fill-node-that-catches-up.md) | Fixed after 0.4.0 |
| B | [Placement repeated refused moves for ever, and chose no other range](placement/refused-moves-keep-node-full.md) | Fixed |
| B | [The guards of `remove`, `declare-lost` and `can-stop` took doubt for safety](placement/membership-guards.md) | Fixed |
| B | [The move timeout discarded a nearly complete repair](placement/move-timeout-discards-repair.md) | Partly fixed at 0.3.0 |
| B | [The repair of a version 1 horizon came too late](placement/version-1-repair-delayed.md) | Fixed |
| B | [`cluster add` admitted a node below the cluster version](placement/add-below-cluster-version.md) | Partly fixed at 0.3.0 |
| C | [A blocked drain named no cause if the absent member was draining too](placement/blocked-drain-without-cause.md) | Fixed |
| C | [A drain waited indefinitely for a slow member](placement/drain-waits-for-slow-member.md) | Fixed |
| C | [A node that started with a full disk gave up its replicas at once](placement/start-with-full-disk-evacuates.md) | Fixed |
| C | [A region's only node keeps its replicas while it is full or slow](placement/only-node-of-region-keeps-replicas.md) | Open |
| C | [`can-stop` permitted stopping the target of a move](placement/can-stop-ignored-move-target.md) | Fixed |

## policy

| Class | Bug | State |
|---|---|---|
| B | [Read-mostly ranges switch without end](policy/read-mostly-ranges-flap.md) | Fixed |
| C | [A switch that opened late kept a range from following its writers](policy/late-opening-hides-demand-change.md) | Fixed |

## redis

| Class | Bug | State |
|---|---|---|
| A | [A healthy node made redis-py send a pipeline 11 times](redis/redis-backpressure-resend.md) | Fixed |
| A | [A node's exit truncated the errors of a Redis pipeline](redis/redis-exit-truncates-errors.md) | In the fault model |
| A | [A pause inside a go-redis pipeline applied a write four times](redis/go-redis-guard-resets-at-pause.md) | Fixed |
| A | [A pipelined command ran behind a failed one on its key](redis/redis-pipeline-order.md) | Promise changed |
| A | [A resolve gave a token the values of keys outside its prefixes](redis/resolve-returns-script-reply.md) | Fixed |
| A | [A resolve reported an encoded deadline as the key's value](redis/resolve-returns-encoded-deadline.md) | Fixed for records of cluster version 6 |
| A | [A script passed negative zero to a command as `-0`](redis/script-number-arguments.md) | Fixed |
| A | [A script stopped at an omitted library function, and its earlier writes stayed](redis/script-omission-applies-half.md) | Fixed |
| A | [A script that had written was answered with `UNAVAILABLE`](redis/script-write-reported-as-unavailable.md) | Fixed |
| A | [A script's write was lost when a later script of its round undid it](redis/script-write-undone-in-its-round.md) | Fixed |
| A | [A shutdown reversed two pipelined writes of one key](redis/redis-shutdown-order.md) | Fixed |
| A | [Commands behind a refused `SELECT` overwrote database 0](redis/redis-select-ignored.md) | Fixed |
| A | [Four rare cases gave a script another effect than in Redis](redis/script-rare-departures.md) | Fixed |
| A | [In one region, go-redis resends a steady upload during a stall](redis/go-redis-guard-resets-in-one-region.md) | Open |
| A | [Other connections' waiting replies made redis-py resend a small pipeline](redis/redis-waiting-replies-exhaust-buffers.md) | Fixed |
| A | [Small replies made a node close Redis connections that were reading](redis/redis-small-replies-evict.md) | Fixed |
| A | [The guard for go-redis 8 cut off bulk loads, and let go-redis 9 repeat writes](redis/lower-case-guard-breaks-other-clients.md) | Fixed |
| A | [The guard's own errors made go-redis apply writes four times](redis/go-redis-refusals-cause-resend.md) | Fixed |
| A | [The guards against resends refuse other libraries' commands, and miss a longer pause](redis/go-redis-guard-affects-other-libraries.md) | Partly fixed |
| A | [The retry of an applied script got `ERR`](redis/script-retry-gets-size-error.md) | Fixed |
| A | [The rule for streams let go-redis apply a plain pipeline twice](redis/go-redis-stream-rule-causes-resend.md) | Fixed |
| A | [With no fault, go-redis applied a long pipeline's writes up to four times](redis/go-redis-resends-long-pipeline.md) | Partly fixed |
| A | [Withheld replies made go-redis apply a pipeline twice on a healthy cluster](redis/go-redis-withheld-replies-cause-resend.md) | Fixed |
| A | [`EXECABORT` denied an applied transaction after its token had changed](redis/resent-exec-gets-execabort.md) | Fixed |
| A | [`EXEC` applied half of a transaction that had a time above 2^52 ms](redis/multi-incompatible-command-applies-half.md) | Fixed |
| A | [`INCRBY` reported a success that had not happened](redis/incrby-false-success.md) | Fixed |
| A | [`RESOLVE` said `applied` for a script without effect](redis/resolve-confirms-script-without-effect.md) | Fixed |
| A | [`table.insert` with a fractional index lost an element](redis/script-replaced-functions.md) | Fixed |
| A | [go-redis resends a pipeline with an upload of over 3 s during a stall](redis/go-redis-long-upload-resent.md) | Open |
| B | [A Redis connection kept its largest input buffer](redis/redis-input-buffer.md) | Fixed |
| B | [A large Redis pipeline deadlocked](redis/redis-pipeline-deadlock.md) | Fixed |
| B | [A token with the role `read` stalled other clients' scripts](redis/script-exceeds-cpu-limit.md) | Fixed |
| B | [Each conflict of a script stored a copy of its keys' values](redis/script-conflicts-fill-cluster.md) | Fixed |
| B | [One `..` instruction ran for 3 s through `__concat`](redis/script-concat-exceeds-cpu-limit.md) | Fixed |
| B | [One `SCAN MATCH` blocked a node for seconds](redis/redis-match-blocks-node.md) | Fixed |
| B | [The guard refused a third of go-redis's full-duplex commands](redis/go-redis-full-duplex-refused.md) | Open |
| B | [The outcome of a script with many conflicts could never be learned](redis/script-chain-outlasts-timeout.md) | Fixed |
| B | [Transactions with a common key take one round trip each on one connection](redis/common-key-serializes-transactions.md) | Open |
| C | [A command after an unknown transaction cancels its ID](redis/command-cancels-unknown-transaction.md) | Open |
| C | [A connection with many unknown transactions cancelled their IDs](redis/client-ids-cancelled-in-background.md) | Fixed |
| C | [A failed `WATCH` aborts the next, unrelated transaction on a pooled connection](redis/failed-watch-aborts-later-transaction.md) | Partly fixed |
| C | [A script is refused in `MULTI`, or if it uses a library of Redis](redis/scripts-in-multi-and-libraries.md) | Open |
| C | [A script's limit of written values counted other scripts](redis/script-limit-counts-its-round.md) | Fixed |
| C | [A script's own error `UNAVAILABLE` failed the connection's later commands](redis/script-error-fails-later-commands.md) | Fixed |
| C | [A stopping node left commands unanswered at a command limit of 1](redis/stop-at-command-limit-1.md) | Fixed |
| C | [The immediate retry of a script cancelled its own ID](redis/script-retry-cancels-itself.md) | Fixed |
| C | [`GETEX` with an invalid time failed on a missing key](redis/getex-invalid-time-on-missing-key.md) | Fixed |

## request-ids

| Class | Bug | State |
|---|---|---|
| A | [*Expired* and *cancelled* did not last](request-ids/final-answers-that-did-not-last.md) | Fixed |
| A | [A backward step soon after a start deleted live request records](request-ids/backward-step-deleted-live-records.md) | Partly fixed at 0.3.0 |
| A | [A leader with a slow clock ordered a proposal that had expired in a partition](request-ids/slow-leader-orders-expired-backlog.md) | Promise changed |
| A | [A node whose monotonic clock had stopped executed expired IDs](request-ids/frozen-node-executes-expired-id.md) | Partly fixed at 0.3.0 |
| A | [A proposal executed long after its ID's lifetime, after a partition without a majority](request-ids/proposal-expired-in-partition.md) | Promise changed |
| A | [A removal with `--older-than 0s` took IDs from after its cutoff](request-ids/removal-after-cutoff.md) | Fixed |
| A | [A second start with slow clocks erased a stored correction](request-ids/second-slow-start-erased-jump.md) | Fixed |
| A | [A write that a peer had applied could be reported as refused](request-ids/expired-retry-reported-as-refused.md) | Fixed |
| A | [A write without an ID failed after a step of a starting node's clock](request-ids/generated-id-after-own-clock-step.md) | Fixed |
| A | [After a pause of the voters, an expired write executed after a read that missed it](request-ids/read-after-pause-precedes-expired-write.md) | Promise changed |
| A | [After freezes of all nodes, one after the other, every node executed expired IDs](request-ids/sequential-freezes-execute-expired-id.md) | Partly fixed at 0.3.0 |
| A | [An ID executed once after its lifetime under slow clocks](request-ids/slow-clock-executes-expired-id.md) | Promise changed |
| A | [An upgrade from version 1 under slow clocks let deleted IDs execute again](request-ids/upgrade-under-slow-clocks.md) | Fixed |
| A | [Gossip that had waited made right clocks look slow](request-ids/delayed-clock-readings.md) | Partly fixed at 0.3.0 |
| A | [IDs with a lifetime executed again after a removal](request-ids/removed-ids-without-trace.md) | Fixed, with an upgrade step |
| A | [One write applied twice when its node's own retry overlapped a removal](request-ids/node-retry-after-removal.md) | Fixed |
| A | [Slow clocks made a young permanent ID look old](request-ids/young-id-looked-old.md) | Fixed |
| A | [Slow disks let expired request IDs execute](request-ids/clock-reading-waits-for-sync.md) | Fixed |
| A | [The previous command line still removed cancellations](request-ids/old-command-line-removed-cancellations.md) | Fixed |
| A | [With a node down, one clock that is under 15 s behind makes expired IDs execute](request-ids/small-clock-step-beside-stopped-node.md) | Fixed for one slow clock |
| B | [A node kept a corrected time for its request IDs](request-ids/id-time-without-clock-majority.md) | Fixed |
| B | [A node without a confirmed time refused live IDs as being in the future](request-ids/unconfirmed-time-refuses-live-id.md) | Fixed |
| B | [A removal that selected nothing expired new IDs](request-ids/empty-removal-expired-ids.md) | Fixed |
| B | [A restart or a rebuild ended the exemption of version 1 request records](request-ids/record-exemption-lost.md) | Partly fixed at 0.3.0 |
| B | [A short forward jump of the clocks filled a node permanently](request-ids/future-records-filled-node.md) | Partly fixed at 0.3.0 |
| B | [After a forward jump of skewed clocks, no node executed IDs with short lifetimes](request-ids/skewed-clocks-look-like-a-pause.md) | Fixed |
| B | [After freezes of all nodes and a forward jump, IDs with short lifetimes time out](request-ids/jump-after-freezes-stalls-live-ids.md) | Open at 0.3.0 |
| B | [An expired ID was refused as unavailable on every retry](request-ids/expired-id-refused-on-every-retry.md) | Fixed |
| B | [An expired ID with a long lifetime was refused on every retry](request-ids/expired-id-with-long-lifetime-refused.md) | Fixed |
| B | [Clients kept a time that the cluster had corrected](request-ids/client-time-from-isolated-node.md) | Partly fixed at 0.3.0 |
| B | [New request IDs were answered as expired](request-ids/generated-ids-expired.md) | Partly fixed at 0.3.0 |
| B | [Records from a forward jump still filled a node in two cases](request-ids/other-future-records-filled-node.md) | Fixed |
| B | [Records of fast clocks with many or long lifetimes, or from a start, kept a cluster full](request-ids/future-records-other-lifetimes.md) | Partly fixed at 0.3.0 |
| C | [A generated ID was answered as expired just after slow clocks were corrected](request-ids/generated-id-expired-at-correction.md) | Partly fixed at 0.3.0 |
| C | [A generated ID was answered as expired until the next tick](request-ids/generated-id-expired-before-tick.md) | Fixed |
| C | [A node that has just started leaves a future ID to a peer with a fast clock](request-ids/future-id-forwarded-to-fast-clock.md) | Open at 0.3.0 |
| C | [A past `fast_clocks_from_s` used up the repair of a range](request-ids/past-time-used-up-repair.md) | Fixed |
| C | [A removal missed old IDs after `cluster init` under fast clocks](request-ids/removal-after-future-init.md) | Partly fixed at 0.3.0 |
| C | [A starting node with a slow clock reported an unknown outcome with an expired ID](request-ids/unknown-write-has-expired-id.md) | Fixed, unless the first peers to report have the same slow clock |
| C | [Two running nodes execute no ID that expires between their clocks](request-ids/two-clocks-refuse-live-id.md) | Open |
| C | [`request-id remove` skipped the IDs of recent transactions](request-ids/removal-skips-queued-ids.md) | Fixed |

## rollbacks

| Class | Bug | State |
|---|---|---|
| A | [A confirmed copy and its original were both trusted](rollbacks/moved-directory-confirmed.md) | Partly fixed at 0.3.0 |
| A | [A cursor from a discarded history resumes without an error](rollbacks/cursor-of-discarded-history.md) | Fixed |
| A | [A cursor of version 6 outlives a return to disk snapshots from before the upgrade](rollbacks/cursor-outlives-snapshots-of-version-5.md) | Fixed |
| A | [A link reset erased the evidence of a rollback](rollbacks/rollback-report-sent-once.md) | Fixed |
| A | [A long history of restarts hid a foreign boot](rollbacks/foreign-boot-after-many-restarts.md) | Fixed |
| A | [A node overwrote the snapshots of a volume that was mounted after its start](rollbacks/late-mount.md) | Fixed |
| A | [A refusal of `confirm-disks` left a restored node trusted](rollbacks/refusal-keeps-restored-node-trusted.md) | Fixed |
| A | [A retry of a removed permanent ID executed again](rollbacks/removed-permanent-id-executes.md) | Fixed |
| A | [A truthful `confirm-disks` lost a write](rollbacks/confirm-disks-statement.md) | Fixed |
| A | [Reverted machines and two rollbacks can lose acknowledged writes](rollbacks/reverted-machines.md) | In the fault model |
| B | [A catch-up discarded the confirmation of a disk](rollbacks/confirmation-lost-in-catch-up.md) | Fixed |
| B | [A copyset kept an outdated directory](rollbacks/outdated-directory-of-listed-member.md) | Fixed |
| B | [A late report about a replaced disk stalls an intact majority](rollbacks/late-report-of-replaced-disk.md) | Open at 0.3.0 |
| B | [A refusal of `confirm-disks` advised emptying a node that had been rebuilt](rollbacks/refusal-advises-emptying-rebuilt-node.md) | Fixed |
| B | [A second reboot on an older copy made the right volume unusable](rollbacks/second-reboot-on-older-copy.md) | Partly fixed at 0.3.0 |
| B | [A survivor with a new address could not be confirmed](rollbacks/moved-node-blocks-confirmation.md) | Fixed |
| B | [A true answer to `confirm-disks` rejected a current disk for good](rollbacks/earlier-restore-rejects-current-disk.md) | Fixed |
| B | [After a downgrade, a rebuilt log counted as damaged](rollbacks/stale-synced-position.md) | Partly fixed at 0.3.0 |
| B | [SIGTERM at the end of a start lost the stop record](rollbacks/sigterm-at-start-loses-stop-record.md) | Fixed |
| B | [The marker of another continuation made an intact directory unusable](rollbacks/marker-of-another-continuation.md) | Partly fixed at 0.3.0 |
| B | [The return of a whole cluster to older copies named no condition on the copies](rollbacks/return-to-staggered-copies.md) | Open, outside the fault model at 0.3.0 |
| B | [`confirm-disks --restored` ignored an outdated `--listing`](rollbacks/confirm-disks-ignores-outdated-listing.md) | Fixed |
| B | [`declare-lost` fenced a running, rebooted node without `--force`](rollbacks/declare-lost-fences-rebooted-node.md) | Fixed |
| C | [Nodes did not report `unverified-disks`](rollbacks/unverified-disks-not-reported.md) | Fixed |

## salvage

| Class | Bug | State |
|---|---|---|
| A | [A remnant of an earlier release hid the loss of request records](salvage/salvage-earlier-remnant.md) | Partly fixed at 0.3.0 |
| A | [A salvage could give status 0 beside a remnant with a later write](salvage/salvage-unmarked-commit.md) | Fixed |
| A | [A salvage dropped skipped writes that an intact directory had](salvage/salvage-skipped-writes.md) | Partly fixed at 0.3.0 |
| A | [A salvage dropped skipped writes whose request records had expired](salvage/salvage-expired-record.md) | Fixed |
| A | [A salvage evaluated version conditions without the version floor](salvage/salvage-lost-version-floor.md) | Fixed |
| A | [A salvage of disk snapshots restores partial transactions](salvage/salvage-splits-transactions.md) | Partly fixed |
| A | [A salvage of two moments has status 0, and applies a transaction that was answered as aborted](salvage/salvage-applies-aborted-transaction.md) | Fixed |
| A | [A salvage replaced an acknowledged write by uncommitted attempts](salvage/salvage-uncommitted-attempt.md) | Fixed |
| A | [A salvage's rollback discards writes behind an attempt that had no effect](salvage/salvage-rollback-discards-behind-void-attempt.md) | Fixed |
| A | [A skipped write that had failed made a salvage drop a later one](salvage/salvage-inflated-version.md) | Fixed |
| A | [A stale image or a later remnant replaced the last copy of a write](salvage/remnants-replaced.md) | Fixed |
| A | [After a lost majority, a salvage discards acknowledged writes of intact ranges](salvage/salvage-rollback-discards-intact-ranges.md) | Fixed |
| A | [After a salvage, the request IDs of missing keys counted as unused](salvage/salvage-missing-keys-ids.md) | Fixed |
| A | [After the salvage of a damaged snapshot, an applied request ID executed again](salvage/salvage-lost-request-records.md) | Partly fixed at 0.3.0 |
| A | [An incomplete salvage merged two orders of one key's writes](salvage/undecided-write-before-executed-one.md) | Fixed |
| A | [An incomplete salvage takes a key and its request records from different histories](salvage/salvage-records-of-another-history.md) | Fixed |
| A | [In a salvage, one damaged directory overrode an intact majority](salvage/salvage-remnant-outranks-majority.md) | Partly fixed at 0.3.0 |
| A | [One start of the damaged node made a salvage drop all skipped writes](salvage/salvage-saved-remnant.md) | Fixed |
| A | [One uncommitted command made a salvage drop the skipped writes of its key](salvage/salvage-uncommitted-tail.md) | Fixed |
| A | [The rollback of a salvage applies a transaction that was answered as aborted, and does not name its keys](salvage/salvage-rollback-applies-aborted-transaction.md) | Partly fixed: the report names the keys, and the backup still has the write |
| A | [`salvage` accepted an older copy from before a split](salvage/salvage-older-copy-across-split.md) | Fixed |
| A | [`salvage` applied a logged retry a second time](salvage/salvage-replays-retry.md) | Partly fixed at 0.3.0 |
| A | [`salvage` called a range complete although a given log showed a later commit](salvage/salvage-ignores-lost-replica.md) | Fixed |
| A | [`salvage` exits with 0 on an older copy of a directory](salvage/salvage-older-copy.md) | Fixed |
| A | [`salvage` ignored an uncertain end of a move's target](salvage/salvage-successor-log-end.md) | Fixed |
| A | [`salvage` mixes a cluster of 0.4.0 with its upgraded copy](salvage/salvage-mixes-upgraded-copy.md) | Fixed |
| A | [`salvage` mixes a cluster with its copy](salvage/salvage-mixes-histories.md) | Fixed |
| A | [`salvage` took a truncated segment for intact](salvage/salvage-truncated-segment.md) | Fixed |
| A | [`salvage` trusted a second reading that differed from the first](salvage/salvage-second-reading.md) | Fixed |
| A | [`salvage` trusted an origin whose directory lacked its own proposal](salvage/salvage-trusts-origin-without-proposal.md) | Fixed |
| A | [`salvage` trusted four directories of which two were truncated](salvage/salvage-two-truncated-directories.md) | Fixed |
| A | [`salvage` used a foreign file, ignored intact ones, and stopped at a file's error](salvage/salvage-sources.md) | Fixed |
| C | [A damaged snapshot made a start need memory quadratic in a split's parts](salvage/salvage-start-quadratic-memory.md) | Fixed |
| C | [A salvage needed CPU time quadratic in a split's parts](salvage/salvage-merge-cpu-time.md) | Fixed |
| C | [A salvage of all intact directories had status 1, and named no remedy](salvage/salvage-names-no-remedy.md) | Fixed |
| C | [With one directory missing, `salvage` lists too few keys](salvage/salvage-hides-partial-transactions.md) | Fixed |
| C | [`salvage` calls an intact bare majority of an earlier release incomplete](salvage/salvage-rejects-intact-old-majority.md) | Open at 0.3.0 |
| C | [`salvage` exited with 1 although it had written no backup](salvage/salvage-status-without-backup.md) | Fixed |

## security

| Class | Bug | State |
|---|---|---|
| A | [A rotation issued a token for all keys](security/rotation-drops-prefixes.md) | Fixed |
| A | [A token with prefixes could confirm a hold on other counters, and read their keys](security/narrow-token-changes-wider-hold.md) | Fixed |
| A | [An error logged the node's private key](security/error-quotes-private-key.md) | Fixed |
| A | [Another client's `SCAN` cursor revealed key names](security/scan-cursor-reveals-keys.md) | Fixed |
| A | [The manual's installation revived a revoked token](security/installation-revives-token.md) | Fixed |
| A | [`export --output` widened a file's permissions](security/export-widens-acl.md) | Fixed |
| B | [A reader could fail backups, and pause draining almost without a break](security/reader-fails-backups.md) | Fixed |
| B | [An altered watch cursor took a node to 2.5 GiB](security/watch-cursor-exceeds-memory-bound.md) | Fixed |
| C | [The log omitted some refused operator commands](security/refused-commands-not-logged.md) | Fixed |

## slow-members

| Class | Bug | State |
|---|---|---|
| B | [A follower waited for ever for a donor whose bulk channel was stuck](slow-members/stuck-bulk-channel.md) | Fixed after 0.4.0 |
| B | [A node with a stalled disk answered no request](slow-members/stalled-disk-no-answer.md) | Fixed |
| B | [A node with too little CPU time failed its region's bookings](slow-members/slow-node-fails-bookings.md) | Partly fixed after 0.4.0 |
| B | [A raised failure timeout and a slow disk caused endless switches](slow-members/raised-timeout-switch-loop.md) | Fixed |
| B | [A rebuild that takes its node's CPU time delays the writes of the other nodes](slow-members/rebuild-delays-writes.md) | Open |
| B | [A returning member cycled through its donors](slow-members/return-cycles-through-donors.md) | Fixed after 0.4.0 |
| B | [A returning member never voted while the writes exceeded its donor's link](slow-members/return-waits-for-overloaded-channel.md) | Fixed after 0.4.0 |
| B | [A slow member postponed a catch-up that its range needed](slow-members/slow-member-stalls-range.md) | Fixed |
| B | [A slow member postponed its copy because it counted a lost voter](slow-members/slow-member-counts-lost-voter.md) | Fixed |
| B | [Members disagree about who is distant, and switch without end](slow-members/distant-member-flaps.md) | Fixed |
| B | [Slow disks on a majority caused endless switches](slow-members/slow-majority-switch-loop.md) | Partly fixed at 0.3.0 |
| B | [The return of a member stalled its ranges for seconds](slow-members/return-stalls-ranges.md) | Fixed after 0.4.0 |
| C | [A request's timeout started again when a stalled sync ended](slow-members/timeout-restarts-after-stall.md) | Fixed |
| C | [A very slow disk was not reported as one](slow-members/slow-disk-misreported.md) | Fixed |
| C | [The second sync halved the limits for a slow disk](slow-members/second-sync-halved-slow-disk-limits.md) | Fixed |
| C | [The status and scrapes failed on slow disks while writes succeeded](slow-members/status-failed-on-slow-disks.md) | Fixed |
| C | [`cluster status` called a switching cluster stalled](slow-members/false-stall-in-switch.md) | Fixed |
| D | [A node that was no longer slow did not vote for minutes](slow-members/slow-hold-outlasts-its-cause.md) | Fixed |

## storage

| Class | Bug | State |
|---|---|---|
| A | [A replica with a dropped frame counted among four usable answers](storage/dropped-frame-in-quorum.md) | Fixed |
| A | [A segment of an erased log continues the new log](storage/segment-of-erased-log.md) | Fixed |
| A | [A snapshot that the log did not vouch for was trusted](storage/snapshot-of-another-log.md) | Upgrade step |
| A | [A start accepted a cut that also removed the record of the upgrade](storage/truncation-before-upgrade-record.md) | Partly fixed at 0.3.0 |
| A | [A start accepted a truncated segment](storage/start-on-truncated-segment.md) | Fixed |
| A | [After a reboot, a damaged last frame counted as torn](storage/damaged-last-frame.md) | Fixed |
| A | [After an unrecorded move, a node removed the last copy of acknowledged writes](storage/set-aside-deleted-after-move.md) | Fixed |
| A | [Below cluster version 4, a restart forgot a dropped frame](storage/dropped-frame-forgotten.md) | Fixed |
| A | [One transient read error in the replay dropped the rest of the log](storage/replay-read-error.md) | Fixed |
| A | [One wrong bit at the opening of the log made the node overwrite its last frame](storage/log-open-drops-frame.md) | Fixed |
| A | [Without `O_DIRECT`, a restart built on a cached frame whose sync had failed](storage/cached-frame-after-failed-sync.md) | Fixed |
| B | [A damaged cluster record kept an intact node from starting](storage/damaged-cluster-record.md) | Fixed |
| B | [A node whose log had lost its cluster version panicked at a checkpoint](storage/panic-after-lost-version-record.md) | Fixed after 0.4.0 |
| B | [A set-aside log kept the disk full, and the rebuild that would free it waited for space](storage/set-aside-log-blocks-rebuild.md) | Partly fixed at 0.3.0 |
| B | [A slow copy made its node's other ranges refuse writes](storage/slow-copy-limits-writes.md) | Fixed after 0.4.0 |
| B | [A start needed up to 22 times the data's size to load increments](storage/start-memory-of-increments.md) | Fixed after 0.4.0 |
| C | [A verification waited for one paced snapshot per range](storage/digests-behind-snapshots.md) | Fixed |
| C | [An intact log of an earlier release counted as torn](storage/intact-old-log-counts-as-torn.md) | Open at 0.3.0 |
| D | [A slow worker could not finish the verification of many ranges](storage/digest-job-per-range.md) | Fixed |

## tests

| Class | Bug | State |
|---|---|---|
| D | [A fault test of transactions has a speed target](tests/speed-targets-in-fault-tests.md) | Open |
| D | [A test took a forwarded read for a lease read](tests/lease-test-takes-forward-for-lease.md) | Fixed |
| D | [The audit missed a commit below a majority](tests/audit-misses-a-small-quorum.md) | Fixed |
| D | [The control of the script for the policy's switches was overloaded itself](tests/control-of-switches-was-overloaded.md) | Fixed |
| D | [The history checker panicked on a release that failed with an overflow](tests/checker-panics-on-release-overflow.md) | Fixed |
| D | [The large-switch tests fail on a busy machine](tests/large-switch-tests-intermittent.md) | Fixed |
| D | [The scripts of the known issues could not fail](tests/known-issue-scripts-cannot-fail.md) | Fixed |
| D | [The simulator's operator declared an intact disk restored](tests/simulator-recounts-repaired-damage.md) | Fixed |
| D | [Three checks of the simulator demanded more than the product promises](tests/simulator-demands-more-than-promised.md) | Fixed |

## transactions

| Class | Bug | State |
|---|---|---|
| A | [A release that would overflow its counter was answered as applied](transactions/release-drops-units-at-overflow.md) | Fixed for a release; an expiry skips that counter |
| A | [A retry of a failed hold names another failure once its ID has expired](transactions/expired-retry-names-another-failure.md) | Open |
| A | [The retry of a sold-out hold said that its key was present](transactions/hold-retry-reports-present-key.md) | Fixed |
| B | [A burst made two hot keys unavailable long after its end](transactions/hot-key-backlog-outlasts-burst.md) | Fixed after 0.4.0 |
| B | [A stalled key admitted reads of several keys](transactions/reads-join-stalled-queue.md) | Fixed after 0.4.0 |
| B | [A transaction on a range that had long been down blocked its other keys](transactions/new-transaction-blocks-healthy-key.md) | Fixed after 0.4.0 |
| B | [A transaction on many distant ranges never started](transactions/proposer-confirmations-expire-in-turn.md) | Fixed after 0.4.0 |
| B | [Each duplicate in a queue copied its stored result](transactions/queued-duplicates-copy-stored-result.md) | Fixed after 0.4.0 |
| B | [One burst of crossed conditions or transfers blocked its keys for minutes](transactions/crossed-conditions-block-keys.md) | Partly fixed after 0.4.0 |
| B | [One origin's cancellations were rejected until they timed out](transactions/aligned-stamps-starve-one-origin.md) | Fixed after 0.4.0 |
| B | [One stalled transaction blocked most active keys of a healthy range](transactions/stall-spreads-to-unrelated-keys.md) | Fixed after 0.4.0 |
| B | [Small transactions that read a new large value bypassed every memory limit](transactions/undrained-value-bypasses-memory-limits.md) | Fixed after 0.4.0 |
| B | [Sold-out counters with cancellations collapsed at half of the capacity](transactions/sold-out-cancellations-collapse.md) | Fixed after 0.4.0 |
| B | [The loss of a region under peak bookings fails requests in every region](transactions/region-loss-near-a-hot-legs-capacity.md) | Open |
| B | [The resolve of a transaction ignored the limit on result values](transactions/resolve-exceeds-result-limit.md) | Fixed after 0.4.0 |
| B | [The retry of a pipeline with large stored results never executed on a busy key](transactions/pipeline-retry-exceeds-max-reservation.md) | Fixed after 0.4.0 |
| B | [Three keys stay stalled on one node after the loss of a majority](transactions/coordinator-stalls-keys-after-damage.md) | Open |
| B | [Transactions that return no value keep a second copy of each key's large value](transactions/views-keep-large-values.md) | Fixed |
| B | [While a minority was down, its regions lost over half of their conditional transactions](transactions/key-limit-starves-origins.md) | Fixed after 0.4.0 |
| B | [With relays, a partial partition of two nodes stalls transactions through healthy nodes](transactions/partial-partition-stalls-relayed-transactions.md) | Open |
| C | [A burst of transactions that check one common key took several round trips](transactions/key-limit-delays-common-check.md) | Fixed after 0.4.0 |
| C | [A mismatched transaction with a hold's UUID exceeds `request_timeout_ms`](transactions/hold-mismatch-exceeds-request-timeout.md) | Open |
| C | [A retry of a release that failed with an overflow is answered as expired](transactions/retried-release-after-overflow.md) | Open |
| C | [A retry with the hold's UUID in another case gets `id_mismatch`](transactions/retry-with-other-case-of-hold-id.md) | Fixed unless the first attempt had a mixed case |
| C | [A sell-out with cancellations delays bookings for seconds if votes travel slowly](transactions/sell-out-with-slow-votes-delays-bookings.md) | Open |
| C | [A transaction's answer lacked the result of a delete](transactions/vote-before-found-record.md) | Fixed |
| C | [Conditional transactions on two hot keys may have lost 10 to 20% of their rate](transactions/lower-chain-throughput.md) | Open |
| C | [Small limits of admission admit fewer keys in transactions than in single writes](transactions/small-limits-void-attempts.md) | Open |
| C | [Transactions on common keys starved under a strict `leaderless` pin](transactions/starvation-in-dependency-order.md) | Fixed after 0.4.0 |
| C | [Two releases with one request ID collide on a shared counter](transactions/release-id-collides-on-leg.md) | Open |
| C | [`stalled-key` advised restoring a majority that was not lost](transactions/stalled-key-blames-majority.md) | Fixed after 0.4.0 |

## watches

| Class | Bug | State |
|---|---|---|
| A | [A one-way cut between two members skips versions within a call](watches/one-way-cut-skips-versions.md) | Fixed |
| A | [A watch skipped versions after a fault of its own node](watches/gateway-fault-skips-versions.md) | Fixed |
| A | [One large value for many watchers made a watcher of another key skip versions](watches/large-value-overflows-other-watchers.md) | Fixed |
| B | [A resumed watch delivers nothing while the range of its first key has no majority](watches/resumed-watch-waits-for-first-range.md) | Open |
| B | [A watch of all keys overloads its gateway, and delays that node's writes](watches/watch-of-all-keys-overloads-gateway.md) | Open |
| B | [Stalled watchers blocked the reading watchers of their connection](watches/stalled-watchers-block-their-connection.md) | Fixed |
| B | [Watchers that stopped reading got the reading ones disconnected](watches/stalled-watchers-fill-client-buffers.md) | Fixed |
| C | [A node refused watches from 9,800, and then disconnected the running ones](watches/idle-watches-count-as-stalled.md) | Fixed |
| C | [A range purged seconds-old tombstones although no node was full](watches/oversized-range-purges-young-tombstones.md) | Fixed |
| C | [A watch skipped versions of a healthy range, because its session ended](watches/session-ends-without-replica-failure.md) | Fixed |
| C | [A watch skipped versions when its range switched twice within the delay of one link](watches/copy-replaces-voter-behind-slow-link.md) | Fixed |
| C | [One emptied node ended a running watch during an outage](watches/emptied-node-ends-watch.md) | Fixed |
| C | [The cursor of a new watch was already expired](watches/new-cursor-already-expired.md) | Fixed |
| C | [The tutorial's feed failed at every start once its cursor had expired](watches/tutorial-feed-never-resumes.md) | Fixed |
