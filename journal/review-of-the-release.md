# Review of the release

A model that wrote none of the changes reviewed 63122821..51f7b4f2, by reading only. Nothing was compiled or run, so
each verdict is an argument from the code. The review looked for weakened tests, for interleavings that lose data, answer
wrongly or execute twice, for formats that are not gated on cluster version 5, and for undocumented switches.

## Finds

1. **A shed hedge lost the read's timer** (aae13e2e, `Dispatcher::queue_attempt` of the Rust client). A read is outstanding
   on a silent node, and its hedge goes to a connection that sheds reads. The refusal returned before `set_timer`, and
   `handle_failure` sets no timer while another attempt is outstanding. The read then had no further hedge and no
   `timeout` until the first node answered or its stream closed, which the keepalive does within 7 s.
   Fixed in f9df036e, with the test `read_whose_hedge_is_shed_keeps_its_timeout`.
2. **The share of connections is a break** (06688c8c). One IP address and role now gets 3,584 of the default 4,096
   connections. A deployment behind a proxy must raise `max_connections` by a seventh. The changelog now has that step.
3. **With `max_connections` of 7 or less, one client still takes every slot**, because it may hold seven times the free ones.
   The known issues now say so.

The review found no loss of data, wrong answer, double execution or ungated format.

## Changed tests and checks

The list comes from the whole diff, and from a comparison of the test names at both ends. No existing mutant, seed range
or model-check bound changed.

| Test or check | Change | Verdict |
|---|---|---|
| The simulator's check of links (f3a83131) | The exemption for move targets comes from the configuration log, not from the sender | **Stricter in one respect, weaker in another.** A wrong target now fails, and has a mutant. But the set is never pruned, so any holder of a range may dial a past target of that range for the rest of the run. Before, only a closing that awaited the target could. |
| `idle_readers_exclude_clients.py` | Removed, for `idle_connections_of_one_host_do_not_exclude_another` | **Not the same case.** The script accepted either outcome, so no assertion is lost. It used two roles on one address with a limit of 4, which still reproduces (find 3). The new test uses two addresses and a limit of 32. No test covers the role's part of the share. |
| `light_client_passes_a_full_queue` | Replaced by `client_within_its_share_passes_a_full_queue` | As strict for the new rule: no refusal, and service in the next cycle, for 1 and 384 requests. The first position in that cycle is no longer required. |
| The tests of `queue_limit.rs` | They read `get_max_read_length` | As strict for reads, with the same bound of 6,000. Writes now have twice that length by design, and these tests do not bound it. |
| `abandoned_reads_do_not_reach_the_node` | Uses the node's handle | As strict, with the same counts. |
| `limit_keeps_the_measurement_of_an_early_deadline` | The limit is in bytes | As strict, and also checks the byte count. The workload follows the product's limit, which fell from 262,144 measurements to about 173,000. |
| `stop_of_both_clocks_shortens_no_hold_although_a_majority_restarts_at_once` | No longer an expected failure | Stricter, with the same script. |
| `receipts_cover_the_ranges_of_a_split_during_their_block` | A proxy withholds the directory, with `--timeout 1h` | Stricter: it names the three keys. The timeout keeps the directory stale, and the test's own waits are unchanged. |
| `read_contents` of the upgrade tests | The assertion of 500 rows moved to `write_rows` | As strict. Each caller compares with contents that were counted when they were recorded. |
| `parse_errors_name_the_line_and_omit_the_token` | Moved | Stricter: the 4 old cases, 13 more, and the expected messages. |
| `escapes_invisible_characters_and_invalid_bytes` | Moved | Identical. |
| `reserve_takes_all_legs_or_none_and_once` | Two more assertions | Stricter. |
| `progress_does_not_pass_a_transaction_that_has_not_drained`, `unary_calls_need_their_role`, `run_script` of the expiry tests | Helpers extracted | As strict, with the same times. |
| `history_of_many_ranges_stays_bounded`, three tests of Redis connections, the simulator's uses of `Request::Hold` | Renamed or added fields | As strict. |
| `timer_unit_and_documented_procedure_undo_a_bad_deploy` | Runs one section of the new page | As strict: the shell blocks are identical. |
| The rotation tests, `manual_has_a_section_for_each_kind` | New paths | As strict. The rotations' shell blocks are identical. |
| `.ci/suites/operations` | Reads three pages | As strict: the same sections and blocks, with one added `unset`. |
| `.ci/suites/lint` | Also checks the index of bugs, and the links of the documents | Stricter. |
| `scripts/check-overload-recovery` | Checks the answers and the replicas | Stricter checks, but **another workload**: 30% of the requests are transactions. `TRANSACTION_FRACTION=0` turns those off. CI does not run it. |
| `.ci/Makefile`, `.ci/suites/model-check`, other test files | Comments only | Unchanged. |

## Product changes

| Change | Argument |
|---|---|
| The repeated attempt (2871329b) | The new condition includes the old one. It applies only after a record was found, when the attempt is void, so it executes nothing twice. The next attempt has `follows_record`, so the repetition ends. |
| The announcement of epochs (bc337112) | It sends the existing `Holds` message, which 0.3.0 decodes, for a closing that is already chosen. The receiver starts a catch-up or records a holder, and casts no vote. |
| Salvage's order (aad30ef1) | Decided dependencies stay. An executed instance depends only on executed ones, so the added edges form no cycle through it. `sort_by_dependencies` includes the executed entries, so each log gets the same order. |
| Redis scripts (00c2a3ec) | A round with any write now commits, with a version check on each key, and its replies leave only after `Applied`. A job that times out during its commit gives each writing call `UNKNOWN`. |
| The upper time (491f0e87) | A later time keeps a measurement longer. Expiry itself still waits for the trusted time, and a correction is skipped if the upper time leads by more than 500 ms. So a fast clock cannot make a key expire early. |
| Earlier measurements (89d2213d) | The maximum is over a superset, so expiry can only be later. A key that is overwritten after a suspension can inherit the delay of the earlier write. |
| Fair queues (aae13e2e) | Each connection keeps its order, and the node refuses before it queues. A connection with an empty queue is always admitted, so the total can exceed `max_queue_length`. The client buffers bound it. See find 1. |
| Shares (06688c8c) | A slot is freed on drop, and each change of the pool's bytes also changes the address's bytes. See finds 2 and 3. |
| Prefetches (8f75e8d6, a1ab6d3c, ef7a6e05) | They are hints, which dereference nothing and change no encoding. |
| Formats | `LogRecord::Measurement` and `StreamItem::Measurements` need version 5, and arise only from commands with deadlines, which need it too. `FeedItem::CaughtUp` and the new field of `Request::Hold` are inside messages of version 5. `Refusal::LegNotAllowed` is the last variant, and never leaves the node. |
| The timer of a shed hedge (f9df036e) | The refusal now follows `set_timer`, and can still replace the timer or end the request. |

## Switches that are off by default

| Switch | What its comment lacked | State |
|---|---|---|
| `allow_counters_without_id` | When to turn it on, and the journal entry | Added in e23f5282 |
| `reads = "lease"` | The gain, when to turn it on, and the journal entry | Added in e23f5282 |
| `scripts/build-with-profile` | Why it is not the default build, and when to use it | Still missing |

`durable_marker`, `require_request_ids`, `sparse_repair`, `compress_peer_traffic`, `reads = "bounded-clock"` and
`bench --batch-interval-us` have all four parts. Each journal file that the Rust code names exists.

## Not read

- Token names, prefixes and the operator log, the dashboard, and the watch source's `CaughtUp` logic, except for their formats and changed tests.
- The comparison with other stores, the workloads, the checker in `scripts/redis_load.py`, and the recorded test data.
- The manual and the page generators. Command-line flags were not searched for switches.
- The two seeds that [still fail](fresh-seeds.md#failures).
- Most new tests. None was seen to fail without its fix.

## Follow-up, by the author of the durations

Not reviewed again:

- The link check exempts a target only if it was planned **and** the sender still awaits it, which is stricter than both earlier forms.
- `idle_readers_exclude_clients.py` is restored, since its limit of 4 still shows the bug. `idle_readers_do_not_exclude_a_writer_of_the_same_host` covers the role, and failed with the role ignored.
- `scripts/build-with-profile` says why it is not the default.

## The design's scenarios

A second reader confirmed that the link check and the restored script are as strict as both earlier forms, and read the tests of the design's scenarios on watches (8), backups (6) and local reads (4). Each has a test. These are partial:

| Scenario | Gap |
|---|---|
| Progress with queued events | A resume loses nothing, but no test compares positions. |
| A lagging replica and a deleted transaction record | Draining is paused on all nodes; none lags alone. |
| Hundreds of slow watchers | They get each last state, which is the documented promise, and not all events or an error. |
| A restore with little memory | No memory limit is set. The intermediate merge had no test, and now has `deletion_stays_absent_when_a_large_base_is_merged_first`. Its first form passed with the merge broken, because the import had split the range. |
| An expiry is dropped under overload | The test does not show that an expiry, and not a booking, was shed. |

`acknowledged_transaction_is_visible_in_a_range_whose_votes_are_late` delayed the links to the first reader in all three cases, by a shadowed variable. With each reader's own links delayed, the value is right, but one such read was not local, for a reason that was not examined.
The test keeps its three cases and their assertions, and adds the two others, which check the value. Nobody else has read these two test changes.
