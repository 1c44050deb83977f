# Review of changed tests

A model that wrote none of the changes read `ab5436ac..049e1387` (`integration`), including later edits of tests that were new in that range. It compiled and ran nothing, so the repairs are untested.
Five changes are weaker, and the first breaks the customer's rule. No existing family has fewer seeds, and no CI step or mutant of `ab5436ac` was removed.

| Change | Verdict | Reason, and the smallest repair |
|---|---|---|
| End of `outage_us` at `degraded_switch_us` (`f08512b0`) | **Weaker** | It was extended after forced seeds 477 and 605 failed on a real, unfixed defect. Any epoch of any range that opens while the minority is down moves the deadline, so slow or repeated recoveries extend their own limit. Use `[stop_us, delayed_until_us]`. Fix the recovery, or keep both seeds as a failing known issue. |
| `outage_us` until `delayed_until_us` (`a53b2ecb`) | As strict for runs without faults | The old check was wrong for a stopped minority with delayed links. The interval depends only on injected faults, and its limits have a test. It replaces `15d6e7d0`, which was too weak. |
| `listing_that_outlasts_a_purge_of_unlisted_keys_resumes` (`d8d3a704`) | **Weaker** | A count of 101 became the presence of two keys. A resumed listing may omit any of `a/000` to `a/098`. The earlier review relied on the final comparison, which reads only workload keys. Require all 100 keys and `b/2` to be present, and `b/1` absent. |
| `load_near_the_capacity_is_not_refused` (`22d42190`) | **Weaker** | The rates are unchanged, but 1,080/s is now 54% of the capacity instead of 90%. Refusals near the capacity go undetected. The old ratios give the step from 1,000/s to 1,800/s, which loses 5% according to the journal. Add a gradual rise to 90% without refusals, and keep the step as a failing known issue. |
| Damage at 10 bytes from the end of a file, in `durability/increments.rs` (`d057b3ea`) | **Weaker** | One damaged copy is now harmless, but no case replaces it with two in these tests. No node test starts with both trailers of the last required increment lost, which resembles an interrupted append. None has a running node repair a trailer. Restore both cases, with damage at 10 and `SECTOR_SIZE + 10`. |
| `may_dial` (`202a1d80`) | **Weaker**, narrowly | The link is legitimate, and is older than the change. But the exemption is the same list that `check_move_targets` sends to, so a wrong target passes. It came unexplained in a commit of the Python client. In `dials.rs`, exempt only nodes that the simulator has recorded as targets of a move of the sender's ranges. |
| Other tests of `transaction_overload.rs` | As strict | The loads and the required goodput rose with the capacity. The latency limits are unchanged. |
| `backup_chains.rs` | As strict | No later commit changed it. An edit before its first commit is not visible. |
| `memory/stored_data.rs` | Ended behavior | A read of an absent key stores no tombstone. A new test checks that, and the refusal of deletes remains. |
| `model_check/src/search.rs` | As strict | Earlier bounds have no `read_proof`. In the new ones, the local reader neither writes nor restarts, and its result includes what it has executed. A bound with a second reader would need the filter limited to the member that reads. |
| `clients/python/tests` | As strict | Imports and APIs changed. `5d44774f` restored `test_first_update_fails_after_the_timeout`, which `202a1d80` had removed. |
| `delayed_expiry_leaves_an_extended_hold` | Ended behavior | Replicas no longer ignore 500 ms. One case's limit rose by the injected delay, and an independent review accepted that. |
| `extension_outlasts_a_delayed_expiry_and_never_shortens` | Ended behavior | An early extension adds 1 ms. The test has a further step. |
| `awaits_lost_target`, `check_result_form`, `get_min_lifetime_us` | Stricter | Each exemption is narrower. |
| Purge counter of `check_watchers` | As strict | An expired cursor still requires a purge. |
| `rebuilds.rs` | As strict | `48c8507c` restored the lower bound that `05736214` had removed, with twice the ranges. It also has an upper bound. |
| `table_tests.rs` | As strict | It omits only the new table, which `examples.rs` covers. |
| `EVAL` and `s3://` as unsupported inputs | Ended behavior | `FCALL` and `gs://` replace them. Commands without S3 still must refuse it. |
| Other harnesses, assertions in views, existing mutants, CI suites | As strict | They follow changed APIs and search texts, or only add checks. |
| New mutants of increments that were removed | Ended behavior | Most moved to the catalogs of `node` and `storage`. The code of `increment-keeps-the-previous-log` and `increment-trailer-is-read-once` is gone. `one_failed_read_hides_no_increment` remains. |
| New mutants of watches and local reads that were removed, merged or moved | No test is weaker | The journals disclose the survivors. The rules of `watch-offset-applies-to-earlier-horizons` and `earlier-frames-get-the-current-grant` have unit tests according to them, but no mutant checks those tests. |
| `hadolint` step (`9e6c3ab9`) | No working check was lost | It was new, and could not be installed from conda-forge. The journal says that the Dockerfile is not linted. |

## What followed

The outage's end, the listing's test and the two trailer cases were restored as the review proposes; CI's seeds pass with them. Nobody has checked those repairs.
The overload test stays as it is. `may_dial` was repaired later as proposed, and the mutant `closing-queries-every-node` shows that a wrong target fails. The README lists the refusals near the capacity, and the slow second recovery.
