# Independent tests of the first fixes for 0.5.0

Each test was by a model that had not written the code, on real processes, on a machine with a load average of 100 to 280. Verdicts on changed tests are from reading, unless they say otherwise.
[The table](README.md#bugs-since-040) has each find's state.

## Of release 0.4.0

| Part | What ran | New bugs |
|---|---|---|
| The core | 62 recorded rounds with 874,549 requests, 51 of them with relays. No violation. Four rounds reported extra versions of holds' counters, which precede each counter's first write and so fit a purge. | 6 |
| Clients | 424,000 requests under faults with TLS and tokens, and 45,163 commands compared with Redis 8.8. One of six runs had counters 1 or 2 too high, probably because the harness omitted two hung clients' requests; that is not proved. go-redis 9 could not be installed. | 5 |
| The operator's tools | 141 backups, 118 exports, 14 restores, 742 salvages, two upgrades and 83 variants of files | 5 |

## Of the fixes

Every one of these tests found a bug.

| Fixes | What held | Finds | Of them regressions |
|---|---|---|---|
| Scripts and `ONCE` | 17,672 contended scripts under faults and two upgrades | 2 | 0 |
| Deadlines | No duration ended early in four runs with random faults | 8 | 4 |
| Tokens, clients and operators' checks | 109,860 Python writes under 51 faults; 35 rounds of `can-stop` | 3 | 2 |
| Backups | 17 salvages under faults and upgrades | 6 | 1 |
| Memory and the upgrade | 56 recorded rounds with 1.12 million requests, 18 of them through an upgrade from 0.4.0 | 6 | 2 |
| Local reads and watches | One rolling upgrade | 4 | 1 |
| Waits and routing of transactions | 17 recorded rounds with 160,622 requests | 1 | 1 |
| The second fixes of scripts, `confirm-disks` and exports | 186 exports and 279 scripts | 4 | 3 |
| The second fixes of deadlines and full disks | Locks under kills and pauses; acknowledged writes on filled disks | 3 | 2 |
| The second fixes of backups and watches | A rolling upgrade with both command lines; 18 watchers under 23 faults | 1 | 0 |

No independent test has run the fix for the confirmations of proposers, the second fix for chrony, the restore on a link that slows, or the last changes of `hello` and of errors in `node.toml`.

## Changed tests

| Test | Verdict | Since then |
|---|---|---|
| `restored_node_is_rejected_although_its_marker_was_restored_too` | Weaker: it bypassed a refusal that lost a write | As at 0.4.0 again; checked |
| `conflict_under_once_continues_with_the_derived_id` | Lost the reply of a commit at version 5 | Covered again |
| `REFUSAL` in `test_lua_library.py` | New since 0.4.0. Every case accepts `C stack overflow` without effect, although one needs it. | Only that case accepts it; not checked again |
| Deadlines in `backup_chains.rs` and `snapshots.rs`; a deleted test of measurements; `pause_machine` | Weaker | The test is back, and both kinds of pause run; checked. A backup's deadline may still be later than its source's by a measured delay, so those two remain weaker. |
| `catch_up_fills_disk.py`, `partial_rebuild_exhausts_disk.py` | Deleted without a replacement for their scenarios | Back, and they fail if their bug returns |
| `dials.rs` | Exempts time probes, by design | Unchanged |
| `joint_queues.rs` | Lost the parts of 0.4.0 | Covers both forms |
| The size of a first cursor | Weaker: checked 600 ms later | Bounded at 110 bytes, where 0.4.0 had 30, so it remains weaker |
| The simulator's check of skipped versions | Stricter than in 0.4.0, but it accepted two finds | Stricter again. It still counts faults on any node. |
| Local reads in the model check and in `interactions/cluster.rs` | No longer cover the queue of quorum reads | The scripts run on both queues, and the model check uses that queue without a lease or proof; not checked again |
| `Cluster::create_scenario` | Its warm-up made one assertion vacuous | Staggered as the tester proposed; not checked again |
| The history checker's conversion of holds, and all others | As strict or stricter | |

Four reproductions were adapted to a changed interface. A tester judged each as strict, by running it on the earlier code or manual too.

| Reproduction | Change |
|---|---|
| `record-script-retry-cancels-itself` | A conflict takes one round trip less, so the trials alternate between the old and the new time of the cut. |
| `leads-undo-deletes-another-key` | It reads the commands from the manual. |
| `user-small-operator-faults` | Its `install_node` follows links, as the manual's does. |
| `backups-old-restore-is-unmarked` | It accepts the refusal of the old command line. |

## Leads

Nobody has reproduced these, unless a line says so.

- A restarted node seems to copy a range twice across a switch. It failed `split_is_chosen_again_after_one_part_has_a_later_route` on one intermediate commit.
- The simulator's `transaction_overload` tests failed on three intermediate commits, after changes of a byte per frame. Their cause was not fixed.
- A node of 0.4.0 once logged `invalid snapshot ... has no header` from an upgraded donor, after both had restarted. It recovered.
- One of five retries of a pipeline of 300 large results returned only 240. Reproduced, and no bug: 90 MB of replies exceed the connection's share of the [client buffers](../docs/operate/memory.md#client-buffers), so 16 to 76 get `UNKNOWN`, also in 0.4.0. Retries of 100 return all.
- `KeyOverdue` once refused one of nine conditional transactions, at an added round trip of 540 ms.
- `purged_key_still_rejects_a_part_below_its_timestamp` passes with the mutant `purge-drops-timestamp`, also before the changes of transactions.
- Reproduced: Python's `AsyncClient` [limited its requests by count only](bugs/clients/async-client-has-no-size-limit.md), and `get_many` [reports no hold as one](bugs/clients/get-many-reports-no-hold.md).
- A reader's unused `SCAN` cursors can evict those of others. A token with 20,000 prefixes cannot confirm a hold.
- Reproduced: a retry of `confirm` with the hold's UUID in another case [gets `id_mismatch`](bugs/transactions/retry-with-other-case-of-hold-id.md).
- `remove_old_chains` counts a chain with missing files among the kept ones. An import in the other `--overwrite` mode leaves the first mode's checkpoint.
- One outlying measurement of chronyd may disable local reads for hours at long polling intervals.
- The hook timer of scripts calls `lua_sethook` from another thread, which is formally a data race.

## Of the speed work, and the fixes beside it

| Changes | What held | Finds | Of them regressions |
|---|---|---|---|
| Log segments, watches, deadlines and the Redis guard | 284 restarts with 37 upgrades and 31 downgrades; 100,000 recorded requests; 287,000 watch events under faults | 6 | 3 |
| Failure detection, pacing, chains and large values | 13 recorded rounds with 172,295 requests; 3,232 additions under 58 faults, each applied once | 2 | 2 |
| Admission, slow nodes, expiries, cheaper parts and the second fixes of clocks | 21 recorded rounds with 303,000 requests, seven of them through an upgrade | 2 | 2 |

No independent test has run the fix of two clock steps, the salvage of an origin without its proposal, the last change of the keys' limit, or the two undos: of the shared resumption of pauses, and of the early exit of a slow node.

| Test | Verdict | Since then |
|---|---|---|
| `LimitBulkChannel` | Slightly weaker: its end resets the connections, so no test drains that backlog | Unchanged |
| `queued_parts_cause_no_further_attempt` | Narrower: no deep queue on one key | Covers one again, with additions; not checked again |
| `transaction_chains.rs` | Weaker than its first form | The limits are back, except in `alignment_of_cancellations_*`, which keeps 350 and 2,000 ms; not checked again |
| The majority that is cut off, in `transaction_overload.rs` | Not equivalent | The original is back beside it, and is still expected to fail: 1 of 4,202 bookings |
| The other tests of `transaction_overload.rs` | Narrower: splits by load are off | Open |
| `schedule.rs` | Weaker: 20 cycles after a pause, instead of one | It bounds every interval after the pause, and requires the base after 16 cycles. One cycle no longer holds, by design: a pause adds 3 ms meanwhile. |
| The tests of go-redis 8 and ioredis 6 | Expected failures again, since their fix was undone | |
| The test of a node with half of its CPU time | Loosened by its author before it was merged | An expected failure; not checked |
| `.ci/setup/upgrade`, the simulator's `upgrade.rs` and `families/transactions.rs`, the deletion of `unknown_write_has_expired_id.py`, and all others | As strict | |

Leads:

- A copy of a directory from between a proposal and its commit still loses that write under a false `--latest-directories`. The simulator passes that option after single rollbacks, so a seed can fail that way.
- `three_times_the_capacity_keeps_the_goodput` exceeds its latency limit with about a third of other seeds.
- A follower never times out a copy whose live donor's bulk channel is stuck.
- Under a strict `leaderless` pin, the p99 was above 3 s for 11 s after a kill.
- One of two runs of watches on six nodes had gaps, probably from moves, which were not logged.
- A counter addition in the store took 1.7 to 1.8 µs instead of 1.1 to 1.5 once large values were kept apart, on a busy machine.

## At the limits, after the speed work

| Part | What ran at `5e88b57b` | Finds | Of them regressions |
|---|---|---|---|
| The core | 25 rounds with a new checker: 3.2 million requests and 600,000 attempts of holds, on 3 to 55 nodes, at up to 60,000 per second. No loss or wrong answer. | 2 | 1 |
| Clients, with TLS and tokens | Seven recorded rounds with 1.3 million additions and 9 million watch events; go-redis 8.11.5, 9.7.3 and 9.24.1; 3,838 comparisons with Redis 8.8 | 4 | 2 |
| The operator's tools | 14 recorded rounds with 306,000 requests, 11 of them through an upgrade from 0.4.0; over 700 salvages; 359 damaged files. No control group's limit was tried. | 1 | 0 |

The testers also reran 65 reproductions of the lost data, wrong answers, security holes, memory bounds and watches of 0.4.0. None showed its bug; three needed the adaptations above.

Two arguments that no fix is possible were checked:

- **go-redis.** It holds for pauses and for uploads beyond the timeout. With tokens, go-redis 8 could be recognized, but unnamed ioredis 5 would be taken for it.
- **A salvage of different moments.** The counterexample holds, so no general repair exists. The common case looks fixable, and nobody has built that: in 8 of 8 small cases the later copies contained the earlier log.
  Replay the logs, void each attempt with an absent part and all later ones on its keys, and verify the result with the part checksum.

## Of the fixes for stalls and reports

| Fixes | What held | Finds | Of them regressions |
|---|---|---|---|
| Backups, imports, procedures, alerts, the leader after a restart and the moves' budget | 188 exports and 123 backups had whole transactions, beside 202 killed ones; alerts in 72 random fault states; six rolling restarts | 3 | 3 |
| Returning members and slow copies | 13 recorded rounds with 165,340 requests | 1 | 1 |
| Placement and full disks | 11 rounds of membership changes, three of them through an upgrade; about 20 runs on full disks | 2 | 2 |
| The guard for go-redis, and clock steps | Nine earlier scripts, and two random schedules of steps and restarts | 3 | 1 |
| The feedbacks of an overload | [12 timed runs](overload-feedbacks.md#an-independent-measurement), and 30 on a saturated machine | 1 | 1 |
| The second fix of the moves' budget, the hedges' budget and the expiries' limit | Repairs beside stalled ranges; 14 runs of hedges and expiries, whose failure counts were inconclusive | 1 | 1 |
| Backups in chunks, crossed chains, starts, address hints, and the second fixes of alerts and series | 357 whole backups and exports; 122 interrupted starts; 32 phases of transactions | 0 | 0 |

No independent test has run these last fixes: the wait for a bulk channel without progress, the long repair, the restart on a full disk, the room for a slow own copy, the steps of an interrupted node,
and the undo of the rule for go-redis's streams. No mutant covers the clock's new rules, and they have no model check.

| Test | Verdict | Since then |
|---|---|---|
| The salvage of a damaged chunk, with both records damaged | As strict | |
| `log_bound.rs` | Weaker: nothing forced an excessive backlog | A new test does; not checked again |
| `balancing_move_to_a_slow_node_blocks_no_repair` | Weaker: no limit on spurious verifications | It counts the control's too; not checked again |
| The script across a key's expiry | Weaker: it accepted an expiry at once | Changed as the tester proposed |
| `catch_up_fills_disk.py`, `partial_rebuild_exhausts_disk.py` | Both passed on 0.4.0 | The first has the free space at which the tester saw 0.4.0 fail. The second is open. |
| The node with half of its CPU time | Weaker: its first failure hid two limits | Three expected failures; neither limit holds |
| `alignment_of_cancellations_*` | Weaker than its first form: 2,000 ms for all requests, instead of 500 for steady bookings | Open |
| The simulator's `execute_calls` | Weaker above 120 calls per unit of the backlog. Seed 50174076 has no test. | Open |
| `schedule.rs` | Stricter again, but it permits intervals of 9 ms after a pause | Open |
| 14,000 seeds moved to `.ci/extended` | No seed is lost, but they no longer gate a commit | Kept, for the duration of `.ci/run` |
| `remaining_times_are_true_after_generated_steps_and_interruptions` | New, and not checked. Two of its 500 seeds are expected failures. | |
| The other known issues' scripts, `salvage.rs`, `check_digests`, `REFUSAL`, the quorum reads' queue, the overload tests, and all others | As strict or stricter | |

Leads:

- After a burst, the client with the hedges' budget failed 36,000 to 143,000 writes, and the one without it 20,000 to 86,000, on a saturated machine. A long-lived client can still hedge 100,000 requests at once.
- A burst of 2,000 transfers per node has a p50 of 1,401 ms instead of 478. Bookings slow down equally if 1% of their burst checks a counter, and 405 of 20,000 were refused once.
- Two of 201 overlapping runs with `--keep-chains 1` failed with `failed to canonicalize path`. The series stayed whole.
- Buffering a slow copy raised a node's peak memory from 235 to 346 MiB, in one run.
- After a reboot and two kills on slow links, a returning node was ready after 70 s instead of 10 to 15.
- On 55 starved nodes with faults, keys once stayed unreadable for 70 s after the load.
- If a whole copyset is down, the only critical alert is `EpochkvRequestsFailing`.

## Of the last fixes

| Part or fixes | What held | Finds | Of them regressions |
|---|---|---|---|
| [Power loss, packet loss, memory limits and the full size](power-and-packet-loss.md), on separate machines | 59 rounds with 66 power losses; 606 million operations on 45 machines | 2 | 0; one was not tried on 0.4.0 |
| Clients, the record, the undo for go-redis, and the steps of an interrupted node | 54 recorded rounds with 961,000 requests and 1,984 faults; 61,000 replies compared with Redis 8.8; 90 runs of clocks | 3 | 2 |
| The bulk channel's wait, the long repair, the full disk's restart and the slow own copy | 17 rounds of faults, and 10 of the procedures | 1 | 1 |
| The cutoff of go-redis's uploads, `UNKNOWN` for `EXEC`, and the limit of `AsyncClient` | About 110 runs with go-redis 9.7.3 and 9.24.1, redis-py and ioredis | 2 | 1, so that fix was undone |
| The salvage's rollback, overlapping series and the restore below version 6 | 72 recorded salvages, and 583 overlapping backups, in which the fixed race never occurred | 3 | 2, so the rollback is off by default |
| Slow uploads and scans, a dead origin's keys, and an outage's backlog | 287 large transactions beside 36 faults; six rounds with 357,000 requests. The gain of the backlog's fix did not show through the noise. | 3 | 1 |
| A return's streams, measurements before a step, and uncertain steps | 25 rounds with 3,760 timed expiries; four recorded rounds; eleven returns | 1 | 1 |
| The case of a hold's UUID, holds in `get_many`, the message limit, and the optional rollback | 1,220 holds with 2,740 reused IDs, through faults and two upgrades; ten default salvages equal to the earlier ones | 3 | 3, so the Rust client's second read was undone |
| A missed step, the health check, ambiguous keys of a salvage, and the minimum memory | About 80 rounds of clocks; 36 salvages; two upgrades | 1 | 1, in part |
| [All promises](promise-check-0.5.0.md) | 71 recorded rounds with 1.13 million requests | 3, one of them the same | 1 further |
| A peer's pending step, and the removal of `get_many`'s second read | 51 runs of clocks; 40 reads of changing holds | 0 | 0 |

| Test | Verdict | Since then |
|---|---|---|
| `signals.rs`, `log_bound.rs`, `balancing_move_to_a_slow_node_blocks_no_repair`, `joint_queues.rs`, `rolling.rs`, the three cases of `resp_transactions.rs` | As strict | |
| `expiry.rs`, `catch_up_fills_disk.py`, `partial_rebuild_exhausts_disk.py` | Stricter. Both scripts now fail on 0.4.0. | |
| The blocked state directory | Weaker: no position file, and no later start | Both are back; checked |
| `mutants/expiry.toml` | Slightly weaker: two mutants change shared functions, so they are easier to catch, and one changes another rule | Open |
| `transactions_and_holds_pass_the_check_under_faults`, split in two | Weaker | The original is back |
| The tests of slow uploads and scans | Weaker than their scripts: longer timeouts, twice the rate, and one node | The values are back, and the scripts are expected failures on several nodes |
| `switches_sustain_overload.py`, replaced by a simulator script | A tighter limit, but 20 simulated ranges instead of 4,000 real ones, and another mechanism | Open. [The script's control was overloaded itself](bugs/tests/control-of-switches-was-overloaded.md). |
| `salvage_of_directories_from_different_moments_is_incomplete` | Weaker: its text also matched the rollback's message | Restored |
| The tests of uncorrected deadlines | Weaker: only one case asserted that no correction helped | All do, for both kinds of pause |
| The rollback's property test | Weaker: it skipped every request after a void attempt | It skips only those that depend on one; checked |
| `get_many_reports_a_hold` | An expected failure again, since its fix was undone | |
| The history checker's release with an overflow | As strict | |
| `salvage_has_the_acknowledged_transactions_that_were_still_queued` | Weaker by design: status 0 needs `--latest-directories`, and nothing limits needless ambiguous keys | Unchanged |
| `slow_scan_times_out.py` | It has one replica, so the fixed scan of three replicas has no test | Open |
| `check_keys` of the clock's schedules | Accepts a refusal by all nodes for a key without a true time | Unchanged, by design |
| `alignment_of_cancellations_*`; splits in `transaction_overload.rs` | See above | The limit of 500 ms is an expected failure, at 1,494 ms. Splits are on again, except in three tests. |

Leads:

- After a rush that followed an outage, more bookings failed with the backlog's fix in four of five pairs, up to 979 against 385, on a saturated machine.
- Once, a majority was paused for 12 s after an acknowledged write, and `PTTL` was 12 s too high everywhere. It did not repeat in 29 further rounds and 54 simulated runs.
- Once, six holds had not expired 190 s after clock steps of 100 s in both directions.
- Two rollbacks of a salvage failed after restarts without a checkpoint, and the report gave no reason. One applied a write that had been answered as failed, and listed its key.
- Nodes stopped voting seven times during three loads of 60 million keys.
- A drain can return while its target votes in only one of 25 ranges.
- A node's own copies that restart endlessly may block a repair.
