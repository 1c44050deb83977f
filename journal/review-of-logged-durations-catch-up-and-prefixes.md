# Review of logged durations, `is_caught_up` and token prefixes

A model that did not write these changes tested them. The machine's load average was 100 to 450, so no time here is a benchmark.

## Logged durations

### Random scripts in the simulator

Each script suspends the origin with both clocks for 0 to 20 s, creates a key or a hold right after it resumes, and then draws kills of any subset, power losses, wipes, splits,
drains and verifications. It has 5 or 10 nodes, 3 or 5 replicas, one of the three protocols, and in half of the runs a checkpoint after every 1,000 bytes. The generator is not committed.

| Code | Scripts | Early expiries in the history | Over 2 s late | Rejected as outside the fault model |
|---|---|---|---|---|
| Before the fix | 623 | 3 | 10 | 8 |
| After it, with 3 replicas in 3 of 4 scripts instead of half | 1,549 | 0 | 34 | 21 |

In most scripts that restart node 5, the simulator also reports an unanswered scripted read, because the script sends its reads to that node. I ignored that report.
Two scripts of each run had an absent result after a present one, a present one later, and no violation. I took those as reads that were concurrent with the creation.

### Finds

1. **Fixed: one suspension and one silent member ended a hold early**, by 79, 1,179 and 1,558 ms in the three scripts. With three replicas, the resumed node's readings were
   its own slow clock and one right clock, and `find_undelayed_ms` took the lower one. That is the safe side for deciding that a deadline has passed, but not for dating the end of a duration.
   The node dropped its measurement and gave a copy none, or it logged a `CorrectDeadline` that was still early, after which no measurement applied. The function now takes the upper
   offset, and a correction waits while the two differ by over 500 ms. The test is `stop_of_both_clocks_shortens_no_hold_although_one_of_three_members_is_silent`, which failed before.
2. **Fixed: a copy of the configuration range had every measurement of its donor**, up to 64 MiB, because that range's interval covers all keys.
   `only_the_copy_of_its_own_range_has_a_measurement` counted 2 items instead of 1.
3. **Open: late by an outage.** A member that restarts within about 2 s of a write gives its copies a duration that starts at its boot. Scripts with outages of 3 s and later moves or rebuilds
   ended 3 to 5 s late, also without a suspension. I inferred that cause from the scripts and the code. It is the price of not copying the estimate.
4. **Open, from reading only.** A correction adds the members' remaining times to the corrector's time. If the corrector is itself suspended during that exchange, seconds after the
   origin was, its time is old and the corrected deadline is early. The simulator rejected 10 scripts with a second suspension as outside the fault model.
5. **Open, from the author's and my reading.** A measurement that the 64 MiB limit drops or refuses protects no key, and a backup has only the stored deadline. The guide states both bounds.
   A summary of the dropped measurements (the largest excess and the latest deadline) was proposed and not built. A refused measurement has no excess yet, so the summary would miss the worse case.
   Copies would also spread one lagging replica's excess to every key without a measurement.

The other late runs were the known 5 s after a suspension of over 15 s, or never expired during the script. I traced six of the latter: the key's range or a leg's range was stalled by a power loss and a wipe.

### Real processes

| Run | Result |
|---|---|
| 3 nodes, 848,168 writes with a deadline at about 15,000/s, an 8 MB log; a wipe, a split, a kill of one and of all; a salvage | Healthy. The scan and the salvage both had 850,168 keys. None of 262 probe keys expired early; the median was 0.3 s late. |
| The same with 4,000-byte keys | Healthy and salvaged. None of 51 probes expired early. |
| 15 s of writes before and after the change, one run each, short keys | 428,000 and 406,000 writes; 2.58 and 2.57 CPU seconds on one node; 5 checkpoints each |
| The same with 4,000-byte keys | 18,300 and 21,900 writes; 4.3 and 6.2 CPU seconds; 8 and 18 checkpoints; 354 and 451 MB resident |
| 3 full nodes under writes with deadlines, and a wipe | The node was rebuilt, all 105,000 keys expired, and a write then succeeded. |
| A rolling upgrade of 5 nodes from 0.3.0 under such writes, a kill as the last node starts, and a rebuild | Refusals until version 5, then 12,450 acknowledged keys, all present. `cluster verify` passed. |

Only the run with full nodes had fix 1.

## `is_caught_up`

Clients ran transactions and additions on three hot keys in several ranges. Each watcher noted the acknowledged versions before its call, and compared them at `is_caught_up`, with and without
a cursor. Backups, splits, pins, kills, wipes, pauses and isolations ran meanwhile; one run had 100 KB values and the smallest watch buffer.

| Code | Calls that caught up | With a missing write | Median and longest wait |
|---|---|---|---|
| Before the change, 3 nodes | 336 | 208 | 0.1 s and 1.4 s |
| After it, 5, 7 and 5 nodes | 1,772 | 0 | 1.2 s and 6.1 s |

No call reached its timeout of 40 s. Calls to a failed node ended with `UNAVAILABLE`.

## Token names and prefixes

About 200 checks went through the command line, gRPC, the Redis protocol, HTTP and the Python library, including a reload that narrowed an open connection and a watch.
None read or wrote a key outside the prefixes, and the logs had no token. A key with a line break cannot forge a log line.

| Find | State |
|---|---|
| `cluster status`, `cluster can-stop` and `range top` showed unreachable nodes or empty tables instead of a refusal | Fixed by the author, and retested |
| A token file with a byte order mark was refused as having a wrong role | Fixed by the author, and retested |
| If a wider token creates a hold inside the prefixes, its value names the legs outside them, and the narrow token can confirm or extend it | Documented |

## Changed tests

| Test | Verdict |
|---|---|
| `stop_of_both_clocks_shortens_no_hold_although_a_majority_restarts_at_once` | Stricter: it lost `should_panic`, and its script is unchanged. |
| `limit_keeps_the_measurement_of_an_early_deadline` | As strict for the limit in bytes. With short keys that limit is about 172,000 measurements instead of 262,144. |
| `progress_does_not_pass_a_transaction_that_has_not_drained`, `run_script` in `expiry.rs`, `grpc/roles.rs`, the Redis connection tests | Only extracted or renamed helpers |
| `parse_errors_name_the_line_and_omit_the_token` | It moved to `token_lines.rs`. I did not compare its cases. |

The changes add no argument to the fault model.

## Not tried

A full disk, a salvage of damaged logs with measurements, a suspension of real processes, the dashboard in a browser, and the mutant suite, so the new mutant has only had its search text checked.
