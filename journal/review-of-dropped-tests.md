# Review of the dropped tests, and of upgrades at size

By a model that wrote none of the six changes. The verdicts are model-labelled. It covers what earlier reviews judged by name or left open. Nobody else has checked the new tests.

## Finds

No run lost data or answered wrongly.

| Find | Result |
|---|---|
| The test of receipts during a split passed without its fix. | A proxy now withholds the import's directory refresh. Without the fix, the checkpoint has 1 receipt for 3 ranges. |
| No test checked that `restore` refuses a cluster of an earlier version. | Restored for version 4. Without each of the three conditions, a restore into 0.3.0 succeeds without a fence, succeeds with results of transactions, or stops halfway. |
| No test checked that `restore` waits for the cluster's time. | Restored. Without the wait, it accepts a cutoff that is a day ahead. |
| No test restored a backup that is dated ahead. | Restored. Without the bound on the horizon, the restore fails. |
| No test read over 500 rows of an earlier format, opened a single node, or retried an ID with a lifetime after a restore. | Restored with four recordings of 20,000 rows, 2.8 MB in all. These two tests were not run against a mutant. |
| `63122821` had no deterministic test, and has a cost. | A test and a mutant are added. The cost is open; see below. |
| With `max_requests_per_connection = 1`, a stopping node sends one error and closes, without refusing the buffered commands. 0.3.0 refused them. | Open. They do not execute, so the promise holds. The restored test uses limits of 2 and 100. |

## Upgrade tests of `95d4efa8`

The first two rows are the eight that an earlier review judged from a list.

| Old tests | Verdict |
|---|---|
| Both of `earlier_commands.rs`, `removed_id_does_not_execute_while_*`, `*_not_cancelled_by_that_release`, `*_after_another_removal` | Expected failures, which asserted faults of old executables. Nothing is lost. The last is now the upgrade step `--repeat-version-2`. |
| `*_names_the_required_cluster_version`, `*_open_cutoff_into_version_3_*`, `only_a_backup_with_fingerprints_*` | **Lost**: the check still exists. See the finds. Clusters of versions 1 to 3 were refused once each by hand, since CI lacks those executables. |
| `restore_through_a_starting_node_*`, `backup_by_a_fast_command_line_*`, `data_directory_of_a_single_node_*` | **Lost**, and restored |
| The other `data_directories_*`, `backup_restores_whole`, `backup_of_the_previous_release_*` | Stricter in nodes, protocols and writes in flight. **Weaker** in size and in the retry of an ID with a lifetime; both restored. |
| `rolling_restart_of_the_first_release_*` | **Weaker**: its replacement is ignored, because it needs old executables. It passed here. The log's warning is asserted again. |
| Six restores under wrong clocks | Stricter: `no_clock_sets_the_cutoff` requires a refusal under six pairs of errors, and then the former checks. No backup is dated behind, but its date no longer sets the cutoff. |
| Four refusals of earlier command lines | As strict for the node's rule, through gRPC. None runs before the rise. |
| `*_not_cancelled_after_*` an upgrade, a restore or a salvage; `*_before_the_rise` | Stricter: they also retry both kinds of ID. |
| Five tests of an import's request records | As strict. The expected failure now passes. |
| Two remnants | Stricter. The expected failure now passes. |
| Two salvages of truncated segments | Stricter for the new rule, which needs every old directory |
| Two removals below version 4 | One is as strict after a migration. The other needs a mixed cluster, which has ended. |

## Redis tests

The old promise kept a key refused until the client had read its error. The new one covers only the commands that the node has queued.

| Old tests (18) | Verdict |
|---|---|
| `drain_fails_the_running_*`, `drain_of_a_connection_*` | The drain has ended. `request_timeout_counts_*` has their deadline, the resolution of the unknown write, and the ignored late response. |
| `errors_of_a_key_leave_together_*`, `end_of_a_drain_*`, `pause_of_the_node_*`, `partial_command_at_*`, `partial_tls_record_*`, `key_stays_refused_*`, `error_behind_an_unanswered_*`, `command_is_refused_after_*`, `refusal_behind_an_unanswered_*`, `incomplete_count_*` | They test pauses, drains and releases, whose code is deleted. `refuses_commands_behind_*` tests the queued commands, and `generated_id_of_an_unknown_write_*` the resolution. |
| `reservation_for_reads_*` | `pipeline_above_the_read_limit_*` and `shutdown_does_not_separate_*` have its input. |
| `pipeline_of_over_a_second_*` | An expected failure, which the new promise allows |
| `repeated_writes_succeed_*` | 2,000 schedules against a real store replace 1,000. The order of repeated writes is no longer promised. |
| `shutdown_refuses_a_whole_pipeline_*`, `write_under_once_behind_*` | **Weaker**: no shutdown had a pipeline above the command limit. Restored; it fails without the refusal of the buffered input. |
| `key_in_use_is_released_*` | **Weaker**: nothing checked a connection whose input is never empty. Restored; it fails if errors wait for the input's end. |

The three expected failures on blocked input asserted the bug. `full_client_buffers_*` takes all shared memory, which ten competing loaders could only approach.

## `faults/configuration_stall.rs`

It was no test, but the simulated operator. `confirmations.rs` has the same 16 s delay, true answer and conditions: no trusted majority, an unusable or lost member, and a sealer that has counted the wait.
It no longer requires an unrecorded move for a key range, which is the new quorum rule. Its other branch is narrower than `resolve_undecidable_closing`, which confirmed every stalled node. Nothing is lost.

## Two commits

**`018929ff`** does what the review of changed tests asked for, and only tightens. The outage ends with the injected delay, the listing needs all 100 keys and `b/2` without `b/1`, and two tests damage both trailers.
Those two ran here and passed. The simulator's changes were only read.

**`63122821`** is right about the cause. But a node that stays a voter keeps refusing writes in its ranges until the snapshot has arrived.
The table is from three nodes in memory, with 8 ranges of 1.25 MB, `max_log_bytes` of 8 MiB, 100 puts of 250 kB per second, and transfers limited to 250 kB/s.

| | Applied puts per second | Rebuild |
|---|---|---|
| With the commit | 13 to 25, in 9 of the first 11 s | Ends after 11 s of load; the log peaks at 64 MiB, within its documented 72 |
| Without it | 25 in one second, and otherwise at least 73 | Unfinished after 30 s; the node is slow twice |

With the defaults, the log would have to grow by over 150 MiB while one range arrives. That was not run.

## Real processes

`pipeline-on-one-key.py`, `two-rollbacks-and-an-absent-holder.py`, `backup-to-standard-output.py` and the deleted `rollback_beside_emptied_holders.py` passed at `a70390fc` and `2a577aae`.
All four show their bug on 0.3.0.

The three libraries' nine cases of `test_pipelines.py` passed at `a70390fc` on ten nodes, with go-redis 5. The seven bounds `rollbacks-*` and `emptied-holders-*` were exhausted without a violation. Their mutants were not rerun.

**Upgrades.** The released executables wrote 21,000 keys of up to 100 kB into a range of each protocol, with 22,210 request IDs: permanent ones, UUIDv7s, 1,000 deletes and 210 cancellations.
A checker of this review compared every value, a scan, every ID's record and every retry's reply, and then ran `cluster verify`. Transfers between the three ranges ran in every case.

| Case | Result |
|---|---|
| Formats 1 to 4, on one and on three nodes: SIGKILL, a start, another SIGKILL and a start | 8 of 8 equal |
| Each format's backup, restored into one node | 4 of 4 equal |
| Five nodes of 0.3.0, one at a time, under nine clients that retry through any node | 10,607 increments and 7,060 reads are linearizable, with 2,387 retries. A transaction is refused before the rise. After it, 200 transfers apply once, and every snapshot has the right sum. |
| Controls: a changed value; retries with a new ID | Both fail. |

The counts are from `a70390fc`; a run at `2a577aae` passed too. An earlier run failed four cases because the checker expected a restore to keep versions, which the manual says it raises.

## Not tried

The benchmark on 45 nodes, wide-area delays or faults during these upgrades, TLS, and the dropped tests of other subjects.
