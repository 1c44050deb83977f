# Review of the salvage merge and the restore refusals

A model that did not write 6c6e46ee, 74760b3b and a384d405 tested the executable of 1204c450 on real processes. It found one fault that applies a retry twice, which is fixed. Its scripts are not committed.

## Salvages

60 clusters of 3 or 5 nodes acknowledged 149010 writes from 12 Redis connections: counter updates, puts, deletes and 20% retries, with permanent and one-day IDs, during switches, splits and
restarts. They were killed under load. Each salvage got a random mix of latest, older and damaged directories: overwritten, truncated or deleted snapshots, and overwritten log sectors,
some after a node's start on them. Each result was restored, and every ID was retried or resolved. A counter's deltas were distinct powers of 4, so its value shows how often each applied.

| Exit status | Salvages | Result |
|---|---|---|
| 0 | 90 | Every acknowledged write, with its original result |
| 1 | 551 | Losses only in `incomplete_keys`. Three failed a check; see the finds. `restore` refused each without options. |
| 3 | 12 | No readable range |

Omitting a directory never added an acknowledged counter update. With 0.3.0 the check fails: one of 11 salvages applied 267 retries twice.

## Upgrades from 0.3.0

Five idle clusters upgraded one node at a time. Their backups from before and after, and a salvage, were restored. A plain cluster, one with an ordinary removal, and one restored from a backup
of 0.3.0 needed no option and had no fence. One with `--drop-fingerprints` and one restored from a backup of 2370959 were fenced from the first upgraded node until `reopen`, as documented.
`backup` refused `-`, `s3://`, `gs://` and `file://` with status 2.

## Finds

- **Fixed: a merge could lack a request record without a fence.** One salvage had three older copies: an intact one, one with a damaged snapshot and log, and the latest one, with a damaged snapshot.
  A counter came from the latest with 15 updates, but the backup had 14 of their records and no fenced key. A retry applied again, and `resolve` cancelled applied puts.
  The latest copy alone is reported "as of an unknown time", which fences, whereas the merge has a horizon. So `SalvagedRange::merge_range` seems to take another state for the latest;
  why was not established. The merge now sets `horizon_s` to 0 if a state with lost records supplies any key's higher version. The same directories then give a fence.
  The test is `merge_lacks_records_if_a_state_that_lacks_some_has_a_later_key_despite_a_shorter_log`.
- With status 1 and only an older copy readable, two writes had other results than their clients had got. The likely cause is the documented execution of the copy's uncommitted commands,
  which the cluster later ordered differently.
- A cluster that was ever restored from a backup of 2370959 refuses all new permanent IDs throughout its rolling upgrade, also if it never had a removal. `reopen` needs version 5.

## Changed tests

The verdicts come from reading the diffs. No mutant was run.

| Test | Verdict |
|---|---|
| `uncommitted_attempt_of_a_skipped_write_is_not_copied` | As strict for its rule: the two uncommitted writes would have a higher version than the put, and give 498 for 0. Its damage is narrower. The old layout gives 500, a real earlier state, with status 1; that is the specified cost of not guessing. |
| The other tests of `skipped_writes.rs` | Same expected values. The deleted wait served the deleted guess. The saved remnant's history is harder. |
| `state_from_before_an_executed_write_is_not_copied` | Its successor checks both directions and a retry, but in one epoch instead of two. `uncommitted_attempt_...` covers the earlier epoch. |
| The replaced tests of `lost_records.rs` | The property test is stricter, except that it loads no delta. **No test succeeds `key_from_a_later_image_...`.** |
| The four former expected failures of rows 17 and 21 to 23 | Stricter: each requires the right outcome. |
| `salvage_older_copy.py` | Stricter: its successor requires the refusal. |
| `fingerprints_count_as_data_...`, `outcomes.rs`, `restore_conflicts.rs`, `removal.rs` | They lost only assertions about the deleted option. |
| `cli/salvage.rs`, `salvages.rs`, `backup_faults.rs` | Only the new options |
| Two unit tests of the plan's fallbacks, and the simulator's changes | Not reviewed |

## Fault model

The change adds nothing to `docs/guarantees.md`. Its argument in `docs/bulk-data.md` holds: an older copy has the same bytes as the directory of a node that stopped at that time, and the default
is now a refusal. Status 0 with every member still assumes that one holder of each write is not an older copy.

## Not tried

Batches of Redis pipelines, which 1204c450 does not send; tombstone purges and removals before a damaged salvage; remnants that 0.3.0 saved; more nodes than replicas; wrong clocks.
