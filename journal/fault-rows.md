# The tests of the known faults, run on the previous release

## Problem

Release 0.2.0 fixes 13 kinds of lost data, wrong answers and lasting outages that were reproduced at `9e211bb`. Most of their tests were written
after the fixes, and had never run on the old code. Such a test can pass for a reason that has nothing to do with the fault.

## Method

The tests ran in a copy of `9e211bb` (`git archive`), with the dev profile. The copy's product code was unchanged. Its simulator got the script actions
`DamageFile` and `CutLinkAfterFrame`, and the nodes without a `host` label.

- **Copied** means that the test's body is unchanged.
- **Adapted** names the change that the old API required.
- **Original** means the script or seed with which the fault was first reported, and not today's test.

Every test in the second column passes at `7685292` with the two new tests added. Seeds are for `epochkv-simulator --seed` at `9e211bb`.

## Results

| Row | Test | Method | Failure at `9e211bb` |
|---|---|---|---|
| Replicas diverge | `delta_is_not_replayed_on_an_older_snapshot_when_the_checkpoint_is_lost` | Copied | `Divergence`: range 3 has two hashes at epoch 8. Seed 51712582 diverges too. |
| A stale lease read | `member_honours_the_echoes_that_overtake_its_held_seal_notice` | Copied | `RealTimeOrder`: a read that starts 246 ms after a write has completed finds the key absent. |
| Leases trust a guess | `leader_frozen_with_another_virtual_machine_answers_no_stale_read_if_one_has_no_host` | Copied | `RealTimeOrder`: a stale read 527 ms after the write. |
| | `host_is_never_guessed` | Copied | `host` is the machine's name instead of empty. |
| Salvage drops acknowledged writes | `salvage_combines_the_tails_of_leaderless_replicas` (command line) | Copied | All five directories give `key_count` 4 instead of 5, with exit status 0. |
| | `only_the_first_chunk_of_an_export_is_recognized_as_the_first` | Copied | `is_first_chunk` is false for every chunk. |
| A write executes twice | `removal_without_a_fixed_cutoff_is_refused` | Copied | `RequestId`: after the late duplicate of a removal, the booking's retry does not get the original result. |
| | `late_duplicate_of_a_removal_keeps_later_request_ids`, `removal_keeps_a_young_request_id_from_a_node_whose_clock_is_behind` | Original scripts, because `Operation::Removal` is new | The same violation in both. Both schedules pass without the duplicate or the slow clock. |
| | `no_answer_denies_a_write_whose_id_was_removed_also_after_a_restore` | Copied | `resolve` of the applied write exits with 1 instead of 5 (expired). |
| | `dry_run_counts_the_ids_and_removes_none` | Copied | `--dry-run` is unknown. |
| IDs expire early | `jump_of_the_horizon_before_a_realignment_expires_no_id_early` | Copied | A new ID gets `IdExpired`. Seed 56308951 expires an ID early too. |
| Clocks end writes | `node_that_is_90_s_behind_fails_no_redis_write` (new) | Copied | Both slow nodes answer `IDEXPIRED`, and the two others apply the write. |
| | `writes_work_after_clocks_that_were_long_ahead_are_stepped_back` | Copied, before its setup became a function | All four nodes answer `IDEXPIRED`. |
| | `repair_of_a_version_1_horizon_does_not_wait_for_a_forward_jump_to_settle` | Copied | "a new request ID is expired, although the clocks are right", as in seeds 51601072 and 2089960. |
| | `library_writes_while_its_clock_is_a_year_from_the_clusters` | Copied | The Rust library returns `IdExpired`. |
| | `test_wrong_clock_fails_no_write` | Adapted: the mock clock has `time_ns` | The Python library raises `IdExpiredError` a day behind, and `RefusedError` a day ahead. |
| A permanent stall after a split | `parent_closes_when_its_only_closer_loses_the_snapshot_of_a_part` | Copied | `Liveness`: a request has no result at 73 s. Seeds 2124053 and 55406612 stall too. |
| | `nested_splits_lose_no_replica_when_only_the_first_parent_has_its_file` | Copied with its fixture | `replica_lost` is 1 instead of 0, the false alarm of seed 52620185. |
| A flipped bit ends a link | `any_flipped_bit_is_an_error_without_further_input` | Copied | With bit 3 of the size flipped, the decoder reports no error. |
| | `connection_whose_frame_has_a_wrong_size_is_closed` | Adapted: `Hello` has no `revision` | The connection is still open after 60 s. |
| A full disk stays full | `idle_node_with_a_full_disk_releases_the_space_of_deleted_keys`, `node_releases_the_space_of_deleted_keys_when_it_starts_with_a_full_disk` | Copied | 155 MiB remain in both, with a limit of 90 MiB. |
| An upgrade stops writes | `request_records_of_an_import_stop_no_write_after_the_upgrade` | Adapted: `Release::First` is called `Previous` | After the upgrade from `d8188ae`: "refused: node 1 holds 1480000 bytes, above max_data_bytes 800000". |
| Releases look alike | `test_record_without_request_ids_is_cancelled_once` | Copied, with the old example, client and executable | `TypeError` for the missing `reserve_id`, in all three states. |
| | None for the version | `--version`, and the Python package's metadata | Not shown by a test. Both earlier executables and the old package are 0.1.0, and today's are 0.2.0. |
| A rebuild fails writes | `write_does_not_wait_for_a_sealer_that_has_not_visited_the_range` (new) | Copied | The writes take 1,016, 2,662 and 3,537 ms, with a limit of 1,200 ms. None fails; see below. |

## The two new tests

**A node that is 90 s behind.** `wrong_clocks_of_a_node_and_of_the_command_line_fail_no_write` was meant to cover this example. At `9e211bb` it fails only
later, at the command line's write: the Redis writes through nodes that are 90 s and a year behind succeed. So did those through a node that was restarted an
hour behind. In all three cases the slow clock is before the cluster's creation. The new test first advances all clocks by 144 s, and then fails.

**A rebuild.** The first attempt split the simulator's cluster into 2,000 and 4,000 ranges, and did not finish in 60 s. The test instead puts one range into
the state that [Requests during a rebuild](requests-during-a-rebuild.md) describes: only the write's origin knows of the leader's failure, and the sealer of
rank 0 is paused but not suspected. It raises `failure_timeout_ms` to 16,000 to keep that state for some seconds.

| Build | Origin of rank 1 | Rank 2 | Rank 3 |
|---|---|---|---|
| `9e211bb` | 1,016 ms | 2,662 ms | 3,537 ms |
| `7685292` without `2c3caaf` | 1,015 ms | 2,688 ms | The write fails |
| `7685292` | 23 ms | 219 ms | 636 ms |

The test proves that cause. It does not prove that the failures with 200,000 ranges had no other.

If every member learns of the failure while the sealer is paused, the fix changes nothing: the write takes 1.1 s with and without it. The members then
record a switch message, probably the tails of the failed lanes that they share, and wait the full 1.2 s for the sealer.

## Tests that are no evidence against the old code

| Test | At `9e211bb` |
|---|---|
| `parent_closes_when_its_only_closer_loses_the_parts_with_the_snapshot_of_the_parent`, `parent_closes_when_its_only_closer_has_quarantined_parts` | No schedule stalls. They fail only because the counter `split_announced` is 0. |
| `fast_clocks_remove_no_young_id_and_ids_from_the_future_are_removable` | It passed in one of two runs. In the other, the booking executed twice. |
| `datagram_with_a_flipped_bit_is_rejected_without_tls`, and the simulator's `salvage_combines_the_tails_of_leaderless_replicas` | Not run. |

## At release 0.3.0

Remaining cases without an expected failure: 190,000 ranges, an exit on a frozen file system, a restore's cutoff from one machine's clock, a bare majority at 20% packet loss (only one link's delay has one), a load whose split fails, a rollback that an import's sample misses, a mistyped name on the only upgraded node, and Redis clients that hold the buffers with queued writes.
