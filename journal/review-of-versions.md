# Review of versions, and the last wrong answers

A model that wrote none of the six changes did this review. An API outage took 20 of its 60 minutes; "Not done" lists what that cost.

## Finds

| Find | Evidence | Result |
|---|---|---|
| Payload tag 5 treated a symptom. The retry of seed 1496 had been sent to the next leader before the closing that removed its record. | With the tag deleted, seed 1496 of `late-commands` fails, and passes once such a retry waits for the closing. | Fixed, also on reopened keys. The script gives 4 for 2 without the fix. Its first form had a future cutoff, so no retry was early; that form was landed failing, and replaced. |
| An unrecorded move, or a move of the configuration log, with a rollback of one current and one former member | Two scripts end in `Divergence`. | Fixed from version 5: the sealer asks the move's targets. Waiting for an operator instead would have stalled every moving range after a power loss. |
| An import missed a rollback within its block | The receipts of the block's start survive it. | It repeats the block after a restart of its endpoint. Rereading every record would double the cost, and a rollback can follow that too. The test fails without the repetition. |
| One receipt stood for the parts of a fresh split | The earlier review's count; not reproduced here | Receipts follow the recorded ranges. **Its test also passes without this change**, because the client's directory catches up within that test's block. A [later review](review-of-dropped-tests.md) repaired the test. |
| The fence hid the mutant `late-attempt-executes-after-a-removal` | It refuses the late attempt first. | Two scripts now reopen the key, and give 2 for 1 with the mutant. |
| `announce_lost_members` had no test | No quorum of this release uses it, and it let a sealer of 0.3.0 use the weaker one. | Deleted |

## The lead's other late changes

- `--latest-directories` confirms rebooted members: sound, since it states what `confirm-disks --none-restored` states, and decides only ambiguous closings.
  `latest_directories_decide_between_conflicting_writes_after_a_power_loss` fails with the former rule. The fault model now has a false statement.
- The operator of the family `rollbacks` omits that option: right, since it is false there. The family then checks the default, but no longer the option before its first rollback.

## Fences during an upgrade

| Option | Outcome |
|---|---|
| Refuse as invalid from the first upgraded node | Writes fail throughout the upgrade, and `reopen` needs version 5. |
| No fence below version 5 | Landed briefly, and wrong. After a migration from version 2 with one node down, a retry applied again: `removed_ids_stay_expired_before_the_last_node_is_upgraded` failed. |
| **Refuse as unavailable below version 5** | Chosen. No upgraded node executes such a write, and the libraries reach a node of 0.3.0, which does so as before. A client that is tied to an upgraded node still fails. |

## Real processes

Each ran once, with three nodes.

| Run | Result |
|---|---|
| 20,000 rows on each of `d8188ae`, `9e211bb` and `2370959`; SIGKILL; the new nodes are killed 50 and 300 ms after a start | Equal exports, the original result for a retry, and equal replicas. It is unknown whether a kill fell inside a migration. |
| `cluster init` with one node of 0.3.0; of `2370959` or `9e211bb` | Works; refused with status 3 and the node's version |
| A backup of `2370959`, restored by 0.3.0, then a rolling upgrade under writes with new permanent IDs | 665 writes, none failed, and the counter is 665. `cluster status` showed `fenced-keys`. With no fence below version 5, 115 attempts failed within 1.2 s. |
| Row 18: a removal and a purge at version 2, then this release | Fenced |
| The same through 0.3.0 | **No fence, and the retry applies again.** 0.3.0's checkpoint has erased the sign, so it stays an upgrade step. `--repeat-version-2` fences the keys. |
| The same with a forced checkpoint on only two nodes | No fence on any node, and equal replicas. No difference in `complete_since_s` showed. By reading, it is outside the digest, and a replica that has the sign proposes the trace itself. |

## Replaced tests

| Test | Verdict |
|---|---|
| `recorded_formats` | Weaker: nothing asserted a write's prefix or a horizon's bytes. Restored. The renames touch only JSON. |
| `module_graph.rs` | As strict: the moved clock files still count as separate modules. |
| `quarantined_member_..._before_an_unrecorded_move` | As strict: all eight seeds must pass, and the cut is the direction that the case needs. |
| `..._serve_once_the_configuration_log_answers` | As strict for the new rule: it requires the stall, and then the service. |
| The two import tests on renames | Stricter: a refusal, and then the former result. |
| Recordings of 500 rows | Weaker in size, **not restored**. The run above covers 20,000 rows once. |
| Eight dropped upgrade tests | Judged only from the author's list: five asserted faults of old executables, and three restored into clusters below version 4, which this release cannot run. |

## Not done

The mutant `log-continues-before-its-replayed-end` still survives. Two scripts of up to 4,000 starts with faulty reads did not catch it, and were dropped. By reading, `synced-position` makes a wrong bit in
an acknowledged frame damage for `Log::open` too, so the mutant differs only for a later frame. Why the seeds caught it at 0.3.0 was not established.
The lead then scripted that later frame, in `faulty_read_of_an_unrecorded_last_frame_leaves_no_gap_in_the_log`. The mutant's two edits are now two mutants in `node/mutants.toml`, each of which must be caught alone.

No regression test covers the refusal of a mixed `cluster init`. The wait for a move's targets has no model check and no process test. Upgrades were not tried with large data, reboots or old clients.
