# The open bugs of 0.5.0, and their tests

The table follows the rows of [the known issues](../docs/known-issues.md). Of these 117 rows, 108 have a test that is expected to fail.
A plain name is a Rust test with `should_panic`, a name that starts with `test_` is a Python test with `xfail`, and a path is a script in `tests/known_issues`.
**None** means that no such test was written. Most of those scripts run only in `.ci/extended`. Where a row has several triggers, its tests may cover only some. [The index of bugs](bugs/README.md) has the causes.

| Trigger | Test that is expected to fail |
|---|---|
| **Wrong answers** | |
| go-redis before 9 exceeds its timeout | `long_pipeline_of_go_redis_without_its_name_is_answered_within_3_s`, `long_pipeline_of_go_redis_without_its_name_in_upper_case_is_answered_within_3_s` |
| A pause within a go-redis pipeline | `long_pipeline_of_go_redis_with_a_pause_of_1_s_is_answered_within_3_s` |
| An upload of go-redis over 3 s during a stall | `stalled_pipeline_of_go_redis_with_an_upload_of_4_s_is_read_within_5_s` |
| An upload of go-redis with fast commits during a stall | `upload_of_go_redis_with_fast_commits_is_answered_within_5_s` |
| A deadline right after a suspension | `condition_compares_the_true_end_of_a_duration_whose_resumed_origin_has_failed` |
| A restart after a forward step, below version 6 | `duration_at_version_5_keeps_its_time_through_a_forward_step_and_a_restart` |
| A forward step while most nodes are down | `duration_keeps_its_time_through_a_forward_step_that_only_unreachable_survivors_have_seen`. Simultaneous restarts have no test of their own. |
| A suspension after a forward step | `suspension_of_the_only_running_node_and_an_equal_backward_step_give_no_wrong_remaining_time` |
| A missed step beside suspended peers | `missed_step_changes_no_later_key_after_a_suspension_and_a_restart_of_the_peers` |
| A suspension before a reverted step | `suspension_before_a_reverted_step_extends_no_duration` |
| The Rust client's `get_many` of a hold | `get_many_reports_a_hold` |
| `get_many` of a hold below version 6 | `get_many_at_version_5_reports_a_hold` |
| A resolve of a script from below version 6 | `resolve_omits_the_encoded_lifetime_in_a_record_of_version_5` |
| A retry of a failed hold after its ID's expiry | `retry_of_a_failed_hold_with_an_expired_id_names_no_other_failure`, a seed's replay |
| A backup, cursor or directory from below version 6 | `series_of_version_5_refuses_a_renamed_copy`, `cursor_of_version_5_expires_at_a_return_to_disk_snapshots` |
| An interrupted restore below version 6 | `unfinished_restore_into_version_5_gives_no_backup` |
| Partial transactions in a salvage | `default_salvage_of_different_moments_has_whole_transactions`, `rollback_finds_a_whole_state_after_a_checkpoint` |
| **Transactions, holds and expiry** | |
| A copy within 3 s of a restart | `restart_extends_no_duration_in_immediate_copies` |
| A reverted backward step | `duration_from_before_an_exceeded_backward_step_ends_on_time` |
| A forward step right after a write, and its revert | `long_duration_from_just_before_a_reverted_step_ends_on_time_after_a_restart` |
| An isolation during a write and a forward step | **None**. In 24 simulated schedules the key ended on time. One of five members was isolated for 3, 8 or 18 s, from between 1 s before and 0.6 s after the write, and paused for 0 or 3 s afterwards. The clocks stepped by 60 s, and the other four restarted in turn. |
| A reboot after a step or a suspension | `condition_is_answered_after_a_reboot_of_all_nodes_during_a_step` |
| A backward correction | `duration_from_before_a_backward_step_ends_on_time` |
| The first deadline with few nodes | `first_deadline_needs_only_a_majority_of_its_range` |
| A failure near the end of a recovery | `member_that_fails_just_before_a_closing_costs_no_second_recovery` |
| Transactions above the capacity | `rush_of_twelve_keys_on_several_proposers_is_answered_or_refused_promptly`, `failures_end_with_a_rush_of_twelve_keys` |
| A node with half of its CPU time | `node_with_half_of_the_cpu_time_that_it_needs_fails_few_bookings_of_other_origins`, `node_that_suddenly_loses_most_of_its_cpu_time_fails_no_booking` |
| A failure without spare CPU time | `bookings_at_the_capacity_succeed_although_a_node_is_killed` |
| A region's loss near a hot key's capacity | `hot_leg_near_its_capacity_fails_no_request_after_the_loss_of_the_central_region` |
| A failure during an overload | `isolated_origin_stalls_no_key_during_an_overload` |
| A mass expiry without spare CPU time | `mass_expiry_returns_its_units_promptly_at_nine_tenths_of_the_capacity` |
| A backlog after a stall | `bookings_wait_for_a_majority_that_is_cut_off_briefly` |
| A split by load under overload | `bookings_of_twelve_keys_keep_the_goodput_while_their_range_splits_by_load` |
| A sell-out with slow votes | `alignment_of_cancellations_ends_the_backlog_within_a_second_if_votes_travel_slowly` |
| Crossed conditions through different origins | `burst_of_conditions_that_cross_only_between_origins_keeps_its_keys_available` |
| Conditional transactions on two hot keys | **None**. [The simulator does not show it](bugs/transactions/lower-chain-throughput.md). |
| 1,000 saturated nodes | **None**. It needs a cluster of that size, and no smaller test was tried. |
| A small `max_range_backlog` | `small_max_range_backlog_admits_as_many_keys_in_transactions` |
| A small `max_pending_bytes` | `small_max_pending_bytes_admits_as_many_large_values_in_transactions` |
| A backup above 70% of the capacity | `further_pause_releases_no_deferred_drain_early` |
| A block that spreads through dependent transactions | `stalled_key_does_not_block_the_other_keys_of_transactions_right_after_its_stall` |
| An expiry at a counter's limit | `expired_hold_keeps_the_units_that_would_overflow` |
| An overdue hold beside a stalled leg | `overdue_hold_returns_the_unit_of_an_available_leg_beside_a_stalled_one` |
| Stalled keys after a majority's damage | `no_key_stays_stalled_after_the_damage_of_a_majority`, a seed's replay |
| Two releases with one ID | `two_holds_on_one_counter_are_released_with_one_request_id` |
| [A retried release after an overflow](bugs/transactions/retried-release-after-overflow.md) | `retried_release_gets_overflow_after_the_hold_has_ended` |
| A retry after a hold's UUID in mixed case | `confirmation_with_a_uuid_in_mixed_case_is_retried_in_lower_case` |
| A mismatch with a hold's UUID over slow links | `mismatch_with_the_uuid_of_a_hold_is_answered_within_the_request_timeout` |
| Deadlines while the clocks differ by over 15 s | `bare_majority_sets_a_deadline_beside_a_clock_that_is_20_s_behind` |
| **Redis and other clients** | |
| A mistyped `cluster_name` | `client_connects_beside_an_endpoint_with_a_mistyped_name` |
| Scripts of several regions on one key | **None**. It is a rate, which `scripts/benchmark_redis_scripts.py` measures, and no smaller test was tried. |
| A script in `MULTI`, or a missing library | `script_runs_inside_multi`, `script_uses_the_libraries_of_redis` |
| grpcio with `ipv4:A,B` | `test_list_of_addresses_needs_no_default_authority` |
| Python with few file descriptors | `test_first_call_with_one_free_descriptor_does_not_abort`. It is not strict, because gRPC does not abort in every run. |
| Slow uploads and scans on several nodes | `tools/slow_upload_times_out.py`, `tools/slow_scan_times_out.py` |
| Many commands with 190,000 ranges | **None**. It needs that many ranges, and no smaller test was tried. |
| A starved node with very many ranges | **None**. [It shows only beside other load](bugs/overload/slow-node-with-many-ranges-stays-out.md), in the two tests of `range_count`. |
| `UNKNOWN` beside an exhausted replica | `key_is_readable_after_an_unknown_write_while_a_replica_is_exhausted` |
| Concurrent transactions on one connection | `concurrent_transactions_of_one_connection_share_a_round_trip` |
| A command after an unknown transaction | `read_after_an_unknown_transaction_under_once_keeps_its_id_usable`. It shows the connection's resolve of the ID. |
| go-redis's `FullDuplex` | `full_duplex_stream_of_go_redis_gets_no_refusal` |
| A client that looks like go-redis | `busy_connection_that_looks_like_go_redis_gets_no_refusal` |
| A failed `WATCH` of redis-py 4 | `failed_watch_of_redis_py_4_does_not_guard_the_next_transaction` |
| **Clocks and request IDs** | |
| Records from fast clocks | `core/fast_clocks_at_start_fill_node.py`, `core/one_fast_clock_at_start_fills_node.py`, `records_of_many_distant_lifetimes_are_freed` |
| Two copysets' clocks differ | `core/generated_ids_copyset_clocks.py`, `generated_id_that_has_expired_is_replaced` |
| A correction of slow clocks | `test_reading_from_before_slow_clocks_were_corrected_fails_no_write` |
| A start beside peers that are as slow | `id_from_the_slow_clock_of_a_starting_node_is_refused_beside_a_peer_that_is_as_slow` |
| A forward jump after suspensions | `forward_jump_after_sequential_freezes_executes_a_short_lived_id_and_no_expired_one` |
| A backward step on a full node | `records_of_generated_ids_stay_until_their_lifetime_has_elapsed` |
| A start without a majority for any time | `nodes_that_start_without_a_majority_for_any_time_execute_an_id_with_the_earlier_time`, `new_ids_skip_the_times_between_first_readings_that_are_hours_apart` |
| Removals under over 64 prefixes | `removals_of_long_lived_ids_under_many_prefixes_expire_no_unused_id` |
| Two nodes whose clocks differ | `two_nodes_execute_a_live_id_that_has_expired_by_the_faster_clock` |
| **Import, backup and restore** | |
| A late resume of an import | `import_that_resumes_late_after_a_purge_writes_the_absent_keys` |
| A failed split before a load | `import_uses_the_room_of_both_nodes` |
| A restore into a cluster that was down | `removed_id_is_expired_after_the_restore_of_a_salvage_into_a_target_that_was_down` |
| A killed backup | `pause_of_a_killed_backup_delays_no_watch_event_by_over_8_s` |
| A backup of very many ranges | `long_round_delays_no_watch_event_until_its_end`, `pause_outlasts_a_long_round` |
| A backup with an unreachable node, below version 6 | `pause_at_version_5_reaches_the_coordinator_through_another_replica`. It shows the missing pause, not the 16 rounds. |
| A restore on a link that slows | `restore_finishes_although_each_record_needs_longer_than_its_timeout` |
| **Load and network** | |
| A return without spare CPU time | `writes_succeed_two_seconds_after_a_majority_returns_without_spare_cpu_time`, `stress/overload_after_majority_returns.py` |
| The policy's switches near the capacity | `load_near_the_capacity_is_served_after_the_switches_of_the_policy`. Processes [do not separate it from a plain overload](bugs/tests/control-of-switches-was-overloaded.md). |
| A partial partition with relays | **None**. [It was shown on 20 processes](bugs/transactions/partial-partition-stalls-relayed-transactions.md), and no smaller test was tried. |
| Heavy packet loss | `scale/packet_loss_fails_nodes.py`, `large_values_with_jitter_do_not_wait_for_tcp_under_persistent_loss` |
| A slow rate policer | `core/transfer_floods_slow_policer.py` |
| A contended key beside slow disks | `core/contended_key_with_slow_disks.py` |
| A large rebuild under load | `writes_are_served_during_a_rebuild_that_takes_the_cpu_time_of_its_node`. It scales the data and the CPU time down. |
| A return over slow links | `return_stalls_no_range_if_the_writes_exceed_the_rate_of_the_bulk_channel` |
| Large writes to a range without a majority | `large_writes_right_after_the_loss_of_a_majority_leave_room_for_other_ranges` |
| Unread large listings | `large_listings_beside_full_buffers_cause_no_eviction` |
| Greedy clients | `tools/idle_readers_exclude_clients.py`, `slow_uploads_leave_room_for_a_large_write` |
| A watch of all keys without spare CPU time | `writes_near_the_capacity_are_served_beside_a_watch_of_all_keys` |
| Stalled watches on one connection | `tools/stalled_watches_delay_large_response.py` |
| A resumed watch beside a stalled first range | `resumed_watch_delivers_another_range_while_its_first_has_no_majority` |
| A load just above the capacity | `stress/goodput_dips_above_capacity.py`. It has run only on a busy machine. |
| **Disks and memory** | |
| A majority with slow syncs | `core/slow_majority_delays_switch.py` |
| No room for remnants or a rebuild | `tools/remnants_need_disk_space.py` |
| Deletes without room for a snapshot | `deletes_leave_space_for_the_log_of_a_full_disk_without_room_for_a_snapshot` |
| Under 4 kB free per replica | `all_ranges_serve_beside_a_full_member_with_500_free_bytes_per_replica` |
| A default bound above the node's memory | **None**. [No run has reached it](power-and-packet-loss.md#memory-limits). |
| A needed node that returns far behind | `core/returning_node_exceeds_data_limit.py`, `node_that_cannot_execute_a_split_stays_within_its_bound_while_it_copies_the_parts` |
| A region's only node is full or slow | `only_node_of_a_region_is_replaced_if_it_stays_full`, `only_node_of_a_region_is_replaced_if_it_stays_slow` |
| A repair beside a slow own copy | `repair_does_not_fill_a_target_whose_own_copy_barely_progresses` |
| A range too large for any target | `repair_of_a_range_that_fits_no_node_ends_without_an_operator` |
| A reboot beside a member without room | `range_serves_after_a_reboot_beside_a_member_without_space_for_its_delta` |
| **Reboots, copies and membership** | |
| A late report of an emptied disk | `late_report_of_an_emptied_disk_leaves_a_bare_majority_available` |
| A reboot during an upgrade from below version 4 | `confirmation_trusts_an_intact_log_of_an_earlier_release_that_ends_at_its_last_frame`, `only_replica_of_an_earlier_release_serves_with_stale_zeros_after_its_last_frame` |
| Two reboots on older copies | `right_volume_is_not_rejected_after_a_second_reboot_on_an_undetected_copy` |
| A drain beside an emptied member, below version 6 | `drain_at_version_5_waits_for_a_distant_member_with_an_unusable_replica` |
| A copied ID | `tools/duplicate_id_displaces_stopped_node.py` |
| A late member after its peer's reboot | `member_that_returns_late_needs_no_copy_after_a_reboot_of_its_peer` |
| A log that release 0.2.0 replaced | `stale_synced_position_is_ignored_after_a_reboot` |
| **Misleading reports** | |
| A removal after an initialization under fast clocks | `removal_selects_an_id_without_a_first_use_while_the_horizon_is_a_year_ahead` |
| A salvage of some directories, or of a damaged snapshot | `salvage_is_complete_without_the_first_chunk_of_a_snapshot` |
| A damaged directory with a later epoch | **None**. In 250 simulated schedules every salvage was complete. All five nodes stopped at 25 times around a switch, with and without writes just before, and the leader's directory had one of five kinds of damage. `salvage_is_complete_beside_a_damaged_directory_at_every_step_of_a_switch` keeps 50 of them. |
| An old node joins during the rise | `tools/add_old_node_during_rise.py` |
| Repeated imports | `repeated_load_splits_only_ranges_that_far_exceed_a_part` |
| A future ID beside a fast clock | `future_id_is_refused_after_a_start_beside_a_fast_clock` |
