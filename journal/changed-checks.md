# Checks that changed with release 0.3.0

Models that had not made the changes read the diff of each existing test, check and mutant that a fix touched. They ran none of them. These were not as strict as before,
or need a note; they judged the others as strict or stricter.

| Check | Change | Verdict | State |
|---|---|---|---|
| The simulator's final retries (`b4018e0`) | One deadline again, instead of one per 64 writes. With a data limit and over 250 open writes, the nodes also get the default `max_pending_bytes`. | Stricter in most runs, and weaker in those. The nodes keep their small `max_pending_bytes` again. | Restored |
| `check_complete_votes`, `record_damage` and `recover_copy` (`b4018e0`) | They skip a set below a majority, read unobserved copies, and retry a downgraded node with the latest release. | Slightly weaker; each ends a false alarm | Kept |
| `check_foreign_boot` (`3ab2d06`), which is new in this release | A restored segment brings all boots of its backup back. | Narrowly weaker than its first form. It now brings back only the backup's boots that the segment records. A checkpoint lists the log's earlier boots, so its writers alone would be too few. | Tightened |
| `empty_node_joins_through_another_node_if_its_seed_is_down_or_empty` | Replaced by two tests, because it required the cause of [a bug](bugs/cluster-identity/empty-node-identity.md) | Stricter on safety, and weaker on availability | Kept |
| The dashboard's `full disk` | It waits for the gossip, and keeps its assertions. | The gossip may take 60 s | Kept |
| `.ci/suites/mutants` (`ad5322e`, `2b17758`) | A script's node error or wrong response also catches a mutant, as a seed's does. | Slightly weaker. The second commit is sound: `Response` is a safety failure, which a seed always counted, and the scripts pass without a mutant. | Kept |
| `removal_without_a_selected_record_leaves_its_trace` | It passes `--repeat-version-2`, because an empty removal's trace [was a bug](bugs/request-ids/empty-removal-expired-ids.md). | Weaker without that option | Kept |
| The simulator's operator | It always accepted dropped frames. | No seed covered a plain confirmation | Restored |
| The simulator's removals | They did not send the command line's new step. | Weaker in effect | Restored |
| `copy_in_dependency_order_is_one_point_of_the_history`, `node_that_only_its_peers_reach_is_not_declared_lost` | A shorter delay; a shorter expected text | Weaker | Restored |

## Later verdicts

A model that had not written the change read each one. It also ran the test unless the row says "read only".

| Commit | Change | Verdict | State |
|---|---|---|---|
| `c63baa2` | A script tries four seeds. | As strict. Each run that names node 1 has the old assertions and the old limit, and at least one must name it. | Kept |
| `d8a34f0` | The salvage test's ring has a failure timeout of 60 s. | As strict. The assertions are unchanged, and a recovery could only merge the tails that the salvage must combine. No three members of the ring reach each other, so no recovery is promised there. | Kept |
| `48fa65f` | The test of a move sends no follow-up reads. | Weaker: less load. It now runs with and without them. Only the bound on redirects needs their absence, because such a read may rightly be redirected. | Restored |
| `574b43f` | The test of `cluster init` also damages the first batch. | Weaker: no test had a start with a damaged header alone. One does again. The node now reads that segment, so the refusal names its cluster instead of `salvage`, and the test requires its key too. | Restored |
| `fff3d02` | A stall catches `disjoint-copyset-never-polls`; rare mutants name a family; the first step limit is 0. | Sound (read only). That mutant only omits a poll, so it cannot give a wrong answer, and the suite requires the seed to pass without it. An undecided history still gets the two old higher limits. | Kept |
| `ebb46bc` | Half of the upgrade seeds start at version 3. | Weaker for version 2. The family `oldest-upgrade` adds 3,000 default scenarios from version 2. The other families keep their halves. | Restored |
| `d1338b3` | The upgrade tests run from both earlier releases. | Stricter (read only). Every case of version 2 remains, with exact versions in its messages. | Kept |
| `6c0f100` | The refusal of a version 3 directory names version 3. | As strict (read only). It expects one exact version, that of the first record above the supported one. | Kept |
| `5b8877d` | The simulator's suite no longer requires `sim_history_undecided`. | As strict. `undecided_search_is_repeated_until_it_has_the_right_verdict` requires one repeated search and both verdicts, whatever the seeds reach. | Kept |
| `1d496a1` | A Redis key with a held refusal is released later. | The old test required the bug: a write overtook that refusal. The new one requires the order, and still the release (read only). | Kept |
| `ee093c8` | An overlay has 22 neighbors instead of 21. | As strict. It is an exact count, the second relay is one more link, and a new test checks both relays of every pair. | Kept |
| `8b1e37d` | Local clusters set `reads = "lease"`. | Weaker: few process tests had the default, and `dev` had leases unasked. Local clusters now have the default. Leases run under faults in `leaders` and in the audit's odd seeds, of which CI runs one. The simulator's seeds draw both modes. | Restored |
| `69796a0` | The large-switch tests have a failure timeout of 600 s instead of 18 s. | As strict (read only). The commands, kills, assertions and waits of 60 s are unchanged, and the survivors must now recover without a suspicion. The old timeout only raced the setup. | Kept |
| `f7f4e36` | A backup's switch did not count as `switch_recovery`. | Weaker for the test of an overload, which requires that none is counted. `159ea06` counts it again. | Restored |
| `0ca0f70` | A unit test replaces `policy_switches_few_ranges_while_the_nodes_are_overloaded`, which was new in this release. | Weaker. The commit raised the limit on purpose, and the old scenario now has 25 switches with the limit and without it. A test of that name now has a burst of escapes: 12 of 50 ranges switch with the limit, and all without it. Its bound is the old one. | Replaced |
| `60665a9`, `985e295`, `a202d8d` | Tests of dropped frames remove `synced-position`, and one that required a bug is replaced. | As strict or stricter (read only), except that `two_replicas_with_dropped_frames_wait_for_the_fifth` no longer covered this release's logs. It has that variant too. | Restored |
| `57a6328` | The simulator's operator confirms the configuration log's disks, and two scripts follow the new rule. | The scripts and the safety checks are as strict (read only). The operator acts on a cumulative counter, so it could also end an unrelated later stall. It now requires, in the stalled epoch, a member that is unusable or lost at that time, and no trusted majority. | Tightened |
| `e6b32a9` | A Redis drain's test bounds all replies instead of the first. | As strict (read only). The old test required the early error that reversed writes. | Kept |
| `22665d5` | A test of abandoned times also names their kind. | Stricter (read only). Its change to the time made the mutant `slowest-reporting-clock-ages-a-permanent-id` easier to catch, which is undone. | Kept |
| `83f94f8` | [Below](#an-exemption-for-salvages-after-a-rollback) | The old check was wrong (read only), but the exemption is too wide: it includes corruption, outlasts the recovery, and skips ranges with an intact majority. | Tightened |
| `5bc5e30` | It narrows that exemption. | Stricter (read only). It uses the range's latest epoch, not the salvaged one. | Kept |
| `092d0cd` | The replacement for the test of `0ca0f70` | Stricter by its control, and weaker in scope (read only): it counts escapes in one burst, so improvements could bypass the limit unnoticed. `policy_improves_few_ranges_while_the_nodes_are_overloaded` has the old bound for improvements: 15 of 50 ranges switch with the limit, and 49 without it. | Restored |
| `a5b7ea7`, `26c6202` | The simulator's operator and the fault test of `declare-lost` follow the wait for `confirm-disks`. | The first commit was weaker in both, and the second is stricter than it (read only). A declaration alone still ends fewer stalls than before, which is the fix's cost. | Restored |
| `a621d54` | Odd seeds remove IDs with fingerprints. | The check is stricter (read only). Only even seeds run the earlier step, and no run mixes both. | Kept |
| `2e5d0fa`, `916e768` | Two process tests that required the deletion of live records are deleted, and a third has shorter lifetimes. | Weaker (read only), until `running_nodes_free_the_records_from_a_forward_jump_when_their_lifetime_has_elapsed` covered a running node again. | Restored |
| `adef441` | Four tests are deleted with the replacement of IDs and the exchange of times, which `12f34a1` had added. | Weaker (read only), as the behavior is withdrawn. The Rust and Python cases in which no ID may be replaced are restored. | Restored |
| `0f6696c` | The scripts of `closed_epochs.rs` move within the failure timeout, and one of `damaged_files.rs` drains at version 3. | The first are as strict, with narrower inputs. The second was weaker, and now has a variant at version 4. Without [their fix](bugs/placement/quarantined-holder-after-move.md), both variants fail on a counter, and neither stalls as the first form did. | Partly restored |
| `bbc7059` | The script of the drain's stall is deleted, because its setup cannot succeed at version 4. | Weaker in kind (read only). Its replacements assert whether a move occurs, and lose no target. | Kept |
| `c4bfa8a` | The expected failure of packet loss drops 50% instead of 30%, where it had begun to pass. | Weaker (read only): it no longer observes 30%. Neither outcome can fail CI. | Kept |
| `be61cb1` | The setup of an ambiguous closing waits for all four votes instead of two. | Stricter (read only). The old setup could leave a write with one vote, and then failed. | Kept |
| `ef9af62` | `shutdown_does_not_separate_the_errors_of_a_key` waits 200 ms instead of 10. | Weaker in timing only (read only): a stopping node now keeps the pause that ends a pipeline. | Kept |
| `4d1b8d2` | Tests expect `UNKNOWN` for a refused write under `ONCE`, and a process test replaces an expected failure. | As strict or stricter (read only). The audit took those replies for unknown outcomes, so it no longer checked that they have no effect. | Restored |
| `bb546e6` | The simulator counts no repaired damage again. | Stricter (read only): it admits more faults, and excuses fewer. | Kept |
| `f0a3c94` | The audit counts a refused attempt under `ONCE` as refused again. | Stricter (read only) | Kept |
| `601eac0` | `remnant_of_the_previous_release_does_not_hide_lost_request_records`, which `713c028` had added, reverts every file except the remnant. | Weaker (read only). Its assertion after a real start of 0.2.0 became [an expected failure](bugs/salvage/salvage-earlier-remnant.md). | Kept |
| `c1986c4`, `bd21cf4` | Tests of a full node's retry and of restores under slow clocks expect the new refusals. | As strict or stricter (read only). `id_that_a_jump_has_expired_stays_expired_after_the_loss_of_a_snapshots_epoch` is slightly weaker: its salvage now has a right clock. | Kept |
| `06640ad` | The salvage's test of an intact majority beside a later epoch without commands | Stricter | Kept |
| `91598ef` | `skipped_writes_are_copied_unless_a_later_write_has_replaced_them` expected a saved remnant to get no write back. | Weaker. The restored test is identical to the old one, but covers only saved remnants; `skipped_writes.rs` and a new test of deletes cover replayed ones. By reading, two tests in that file can pass without their trigger. | Restored |
| `64c89f0` | `repair_takes_another_target_after_its_timeout` now expects the first target, under a new name. | The old test was wrong, and the new one is as strict (read only). | Kept |
| `869fccb` | In `second_clock.rs`, node 2 is as far from the majority as node 1. | As strict (read only) | Kept |
| `52c5b7c`, `acacf08` | An import test's setup moved into a helper, and a Python test lost its `xfail`. Since `59dbd65`, the mock in `test_scan.py` has an empty `claim_connections`. | As strict (read only) | Kept |
| `4fffc01` | The policy tests' approval time is a field. | As strict (read only) | Kept |
| `f1ab536` | A test of the withdrawn shared reservation no longer expects a value for every small read. | Weaker: it passed with no value at all (read only) | It now requires values of three quarters of the budget; nobody else has checked that |

## Verdicts by file

A model that had written none of the changes read the remaining differences between `2370959` and `59dbd65` that remove or change a line of a test or check.
These verdicts rest on reading alone.

| File | Change | Verdict |
|---|---|---|
| `regressions/request_ids.rs`, `damaged_files.rs`, `moves.rs` | Shared functions, and more cases | As strict or stricter. The scripts, seeds and assertions of `2370959` remain. |
| `regressions/id_removal.rs` | It sends `RemoveUnlessExempt` without exemptions, because version 4 refuses `RemoveRecords`. | As strict. The store executes both with the same call, and seeds below version 4 send the earlier step. |
| `regressions/overlay.rs`, the simulator's `scenario.rs`, `fault_suite/leaders.rs`, `faults/second_clock.rs` | They set lease reads, which were the default. | As strict. Quorum reads have a further case. |
| The simulator's `convergence.rs`, `faults/mod.rs` | Held epochs must be recorded. The final retries have one deadline and no jitter, and jobs stay slow after the faults. | Stricter |
| `disk.rs`, `machine.rs`, `faults/markers.rs` | They track boots, and add faulty reads. | Stricter. File damage has the same kinds and probabilities. |
| `salvage.rs`, `backups.rs` | Further salvages with a faulty read, and a check of copies that are one point | Stricter. The exemption below applies only to a new salvage. |
| `clients.rs`, `upgrade.rs`, `dials.rs`, `operator.rs` | An extracted function, parameters and a counter | As strict |
| `votes.rs` | It checks collected prefixes, and counts the votes of an interrupted sync that a start finds. It skips an epoch that names less than a majority. | Stricter on safety. The skipped epoch must execute nothing, so the old check was wrong there. |
| `faults/file_damage.rs` | After a format error, a downgraded node's copy opens with the latest release. | The old check was wrong: `handle_version_refusal` permits the same refusal at a real start. A format error from damage still fails. |
| `faults/clocks.rs` | A delayed repair no longer exempts new IDs. The nodes get `fast_clocks_from_s`. | The check is stricter. No seed requires a repair without that setting, because such a repair [was a bug](bugs/request-ids/upgrade-under-slow-clocks.md). The same holds for `upgrade/future_horizon.rs`. |
| `faults/damage.rs` | A move's target can be emptied beyond a minority. The operator accepts dropped frames 2 s after a plain confirmation. | Stricter in its faults. Weaker on availability, since a dropped frame can now need an operator. |
| `mutants/disks.toml`, `closing.toml`, `reads.toml`, `state.toml`, `id_removal.toml` | The patterns follow the code. | As strict. No mutant is removed, and no existing one became a stall. |
| `upgrade/rolling.rs`, `recorded_files.rs`, `recorded_backup.rs` | They add version 3. `recorded_files.rs` opens its directory without the lock, on which it asserted nothing. | Stricter |
| `cluster_choice.rs`, the process tests' `faults/markers.rs` | Shared functions, besides the replacement in the first table | As strict |
| `storage/tests/log.rs` | A corrupted last frame must be reported. Segments are selected by their magic number. | Stricter |
| `cli/import_export.rs` | The kill waits for finished records instead of any checkpoint. | As strict |
| `generated_ids.rs`, `.ci/suites/redis` | They set `allow_counters_without_id`, which local clusters had set. | As strict |
| Unit tests of `write_budget.rs` and `wall_clock.rs` | Fewer admitted writes, and an earlier trusted time after a jump | As strict. The values are exact. |
| The model check | A range and lost members are parameters. | As strict. The defaults are the former constants. |
| `.ci/suites/known-issues` (`85dd507`) | It installs `nft`, which `transfer_floods_slow_policer.py` needs. | As strict. No check changed. |

## An exemption for salvages after a rollback

Default seed 17292 of `b0ef548` failed: a salvage called a range complete that lacked an acknowledged write. Of the write's three voters, one had been emptied and one rolled back, and the
check itself made a sector of the third unreadable. A salvage is documented not to detect an older copy, and the check already omits no directory after a rollback. In the salvage
with a bad sector it now leaves a range's records unchecked under two conditions. A member's directory was replaced by an older copy, from which the cluster has not recovered.
And the undamaged members' directories, without the one with the bad sector, are no majority. That salvage must still succeed, and the others are checked as before.

## Leads that were examined

| Lead | Result | Evidence |
|---|---|---|
| `awaits_parent_removal` assumes that running peers reach each other | It stalls [a split that a node has missed](bugs/consensus/parent-beside-its-parts.md), if every connected majority includes that node. | A script |
| A directory page has a lost member, but not yet the route that closed its epoch | The quorum that counts lost members now [asks the configuration log](bugs/consensus/closed-epoch-closed-again.md), whatever the directory has. The log's own route is in every page. | Reading |
| A stale accepted split and one rollback pass `is_within_part` | They can, but only with a quorum that tolerates no rollback, and while some part is unrecorded or on its first route. That part has then lost a majority of its disks. A part that has moved does not fork: the stale closing names the earlier boots, so no majority votes in it, and its own closing is refused. | Reading only |
| A replica whose rollback is found at run time still donates | It does, until its next start. Its image is a state that the node really had, like that of a paused donor. The receiver keeps its own trust level and votes, and refuses an image that lacks a command that it has executed. No loss was found. | Reading; peers detected 348 rollbacks in 1,000 passing seeds of `damage-catch-up` |

## Leads that nobody has tried

- One of 189 rounds of a test of `salvage` lacked a few dozen acknowledged writes. Its node was down on a port that other tests also allocate, so a node of another cluster probably took them. That is not proved; it did not recur on a private address.
- A restore to a new path and a new address escapes the marker.
- A resumed memory image of a boot that started empty ignores its peers' reports of earlier boots. `can-stop` may briefly count a target that has dropped its copy.
- With one replica per range, a fast clock on the endpoint's machine passed a restore's check of the clocks once. A `restore` that is suspended for 65 s fails. `import` does not fail over from its only endpoint before its load starts.
- go-redis may resend a pipeline whose first reply is `TRYAGAIN`, and a refused `CLIENT REPLY OFF` may misalign a library's replies.
- `salvage` may mix directories of a cluster and its copy, ignore a young second source with damaged keys, or bring back a purged key into a saved remnant without its version floor.
- Once, a node that had just started generated an expired ID 35 ms after its clock was corrected. The reads of an import that resumes a checkpoint of 0.2.0 ignore `--max-rate`.
- A node that misses `cluster init --force` keeps its old record, and may never join. Two duplicate processes that cannot reach each other may keep replacing each other.
- A node that restarts on a stalled disk answers no health check, and a SIGTERM during a stall took 15.04 s.
- A rebuild near `min_free_disk_bytes` might restart repeatedly. An unread reflection stream holds undercharged memory.
- An interrupted `import --overwrite` may skip records that an import from another path has replaced since. Once, a drain whose target apparently lacked memory exited with 4 and named no cause.
- Rust's `submit` may send no completion if its runtime shuts down. Two expired intervals in consecutive ticks may overwrite `replaced_offset`.
- `confirm-disks` advises repeating a rejection that it could not check, which may be refused if that rejection has ended the listing.

## The sweep of file faults

At `91598ef`, the customer's sweep injected 4,598 faults into its ten operations, and found no wrong outcome. Nor did 4,873 trials at `2814042`, with only half of those of a start on a damaged snapshot. It ran from a copy with three changes:

- It inverts the last byte of a file that is shorter than its fixed offset.
- The reference salvage of an earlier release's only replica may have status 1, which is [a known cost](bugs/storage/truncation-before-upgrade-record.md).
- A node now opens, renames and removes its files through its directory's descriptor with raw system calls. A fault shim in `LD_PRELOAD` sees those only in a build with
  `--features rustix/use-libc`, and must intercept the `*at` calls.

## Boot IDs of the simulator

`boot_history.rs` seeded its generator with the node ID, so a run whose seed equalled that ID could repeat the IDs of the earlier boots. It now uses another seed. No check or run seed has changed. A model that had not written the change found it as strict: without it, seed 2 reports a false rollback, and with it five mutants of boots and markers are still caught.

## State at 0.3.0

Partly fixed; FD3 in the customer's list. Eased checks: all of the customer's list are [restored or confirmed](changed-checks.md), and two tests of this release are weaker than their predecessors. Test: See the entry. Cost: .
