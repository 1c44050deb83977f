# The 29 ways in which 0.3.0 lost data or answered wrongly

The rows are those of the first table of known issues in the README at `95d4efa8`. The verdicts are model-labelled. The `review-of-*` entries have the independent checks.

| Row | Result | Test or argument |
|---|---|---|
| 1 | Fixed | `durability::last_frame::only_replica_of_an_earlier_release_does_not_serve_without_an_*_frame`; fails with the rule reverted |
| 2 | Upgrade step | Only checkpoints of 0.2.0 or earlier do not identify their files. [No node can tell](bugs/storage/snapshot-of-another-log.md) the wrong file from a sound one. |
| 3 | Fixed; upgrade step for earlier removals | `durability::migration::frame_below_version_4_is_refused_*`; fails with the rule reverted |
| 4 | The older copy is fixed; the reverted machine is in the fault model | `salvage_of_a_majority_with_an_older_copy_is_incomplete`; fails on 0.3.0 |
| 5, 7, 25 | Fault model | [Faults that no node can see](../docs/reference/guarantees.md#faults-that-no-node-can-see). `cluster_id` guards row 25. |
| 6 | Fixed; the loss of every holder is in the fault model | `faults::rollbacks::*`; fail on 0.3.0. For moves, `closed_epochs::*_wait_for_the_target_*`; diverge without the fix |
| 8, 13 | Fault model | [Redis resends](redis-resends.md). `require_request_ids` guards row 8. |
| 9 | The codes are fixed; the resent read is in the fault model | `refusal_without_the_record_of_an_id_does_not_deny_its_effect` |
| 10 | Fixed | `tests/redis/test_pipelines.py`; four cases were run on 0.3.0, and fail there |
| 11 | Fixed | `full_client_buffers_do_not_block_the_sender_of_a_pipeline` |
| 12 | New promise | `commands_on_a_key_take_effect_in_the_order_sent_or_never` |
| 14, 15 | New promise | [The argument](request-id-promise.md), and `regressions::id_lifetime` |
| 16 | Fixed for one slow clock | `slightly_slow_clock_beside_stopped_nodes_executes_no_expired_id`; was an expected failure |
| 17 | Fixed | `retry_without_a_fingerprint_is_refused_until_its_prefix_is_reopened_also_after_a_restore`, and the mutant `fenced-key-accepts-permanent-ids`; `retry_during_the_cutover_that_makes_a_removal_*` |
| 18 | Fixed from format 2; otherwise an upgrade step | `removed_ids::purge_in_*_does_not_hide_a_removal`; fail with the rule reverted. The step was [checked](review-of-versions.md) on real processes. |
| 19, 27 | Upgrade steps | |
| 20 | Fixed | `restore_takes_no_cutoff_from_equally_slow_clocks`; fails on 0.3.0 |
| 21 | Fixed; see the [review](review-of-salvage-and-restore.md) for a merge that lacked a fence | `permanent_id_whose_record_was_in_a_damaged_chunk_is_not_applied_again`; fails on 0.3.0 |
| 22 | Fixed | `remnant_of_an_earlier_release_that_may_repeat_a_write_replaces_no_exact_state`; fails with the rule removed |
| 23 | Fixed; as row 21 | `each_key_comes_from_the_directory_with_its_highest_version`; fails on 0.3.0 |
| 24 | Fixed | `skipped_write_is_copied_into_a_saved_remnant`; fails on 0.3.0 |
| 26 | Old nodes have ended; upgrade step for clients of 0.2.0; [a copy with the same name](bugs/cluster-identity/copy-with-same-name.md) is in the fault model | [Outside the model](../docs/reference/guarantees.md#outside-the-model); a [review](review-of-redis.md) narrowed it by a refusal |
| 28 | Fixed; a rollback that the import cannot see is in the fault model | `import_is_refused_after_a_rollback_of_overwritten_keys`, which fails on 0.3.0, and `running_import_repeats_a_block_that_a_rollback_has_lost` |
| 29 | Fixed; a cut at a line end is in the fault model | `file_that_may_lack_data_is_refused`; fails on 0.3.0 |

## Two changes that were right alone, and failed together

The salvage presumed only replicas with the stored level `Trusted` to be intact, and relied on the closing rule to trust a complete set of rebooted members.
The new quorum rule removed that. After the merge, seed 10749 of `default` and seed 711 of `damage-split` failed: a salvage of all directories after a power loss
could not decide between two conflicting writes.

Accepting status 1 in the simulator would have loosened its check. Instead `--latest-directories` now confirms every reporter without a dropped frame, as
`confirm-disks --none-restored` does, and also states that no directory was restored. It still decides only what is ambiguous otherwise. Both seeds then passed.
A later [review](review-of-versions.md) checked it, and added a script and a mutant.

## Two more failures of the merged seeds

Seed 1496 of `late-commands` applied a retry twice (row 17). The fence was checked only at the origin, so a removal without fingerprints could take effect before
the retry executed. From version 5, payload tag 5 says that the origin knew of no fence, and the execution then checks it. The race remains below version 5, and for
a second such removal on reopened keys. Only the command line of 0.3.0 sends these removals. The [review](review-of-versions.md) found the cause, and replaced the tag.

Four seeds of the new family `rollbacks` lost a write in a salvage that counted as complete. The simulated operator passed `--latest-directories` after
restoring two holders, which is false. It no longer does in that family; the others are unchanged. The review agrees.
