# CI as one dependency graph

**Problem.** `.ci/run` took 49 minutes. It compiled the workspace about 11 times, and ran mostly idle suites one after another.
Each figure below is from one run on 32 cores that other builds shared.

## The seeds dominate

The first guess was that builds and waiting dominate. But 100 seeds of each family, extrapolated to CI's 47,000, gave 14,600 CPU seconds,
against about 4,300 for all builds. The profile is flat, with many small functions that are not inlined.
The variants of each batch ran at the same time on 235 seeds. All gave the same fingerprints.

| Simulator build | Build, s | Seeds, CPU s, batch 1 | Batch 2 |
|---|--:|--:|--:|
| No LTO, 16 units | 35 | 69 | 82 |
| Thin LTO | 49 | 53 | |
| Fat LTO, 16 units | 119 | | 57 |
| **Fat LTO, 1 unit** | 135 | 47 | 53 |
| The same with `target-cpu=native` | 137 | 51 | |
| Thin LTO, profile-guided | 88, and the training | | 50 |

CI uses fat LTO, whose serial link overlaps the other builds. Profile guidance gains 6% more, but needs an `llvm-profdata` of the compiler's version.
A first attempt at it gained nothing. Its two builds had different Cargo profiles, so the symbol names probably differed.

## Test executables

Cargo runs executables one after another. The nine executables of process tests took 269 s on 7 CPUs with 7 threads. As one, they took 132 s with
16 threads, and 109 s on 8 CPUs with 32. One test waits 68 s by design. With `autotests = false` an undeclared file would never run, so the lint stage rejects one.

The move broke `fault_suite` for 12 minutes: `--all-targets` overrides `--test NAME`, so Clippy had not checked it.

## CPUs and disk

A timed stage has a fixed CPU set, and `.ci/stage` moves the other stages off it only while it runs. By estimate, a static split would idle half
of the machine for several minutes. Priorities alone were not tried, since one timeout fails the run.
A CPU set would also lower each node's thread count, and so skip code. `EPOCHKV_CORE_COUNT` keeps the count of the whole machine,
except in tests that remove the `EPOCHKV_*` variables from a command's environment.

| Order of the timed stages | Their wall time | Median write of `operations` | Result |
|---|--:|--:|---|
| All at once | 326 s | 22 to 208 ms | `operations` failed: after the rolling restart, one node voted in only 6 of 12 ranges. |
| **`test` and `faults` first** | 452 to 485 s | 5 ms | `operations` passed in three of three runs. |

The process tests write over 300 MB/s, and up to 176 processes waited for the disk. The probable cause of that failure is switches that outlasted the
1.5 s for which `cluster status` waits. It was not reproduced. A tmpfs would remove the contention, but also the real syncs from the fault tests.

## Result

A fresh checkout took 651 s, but a failed seed ended the simulator after its first family. The other families need about 6,000 CPU seconds,
part of which fit beside the audit, and complete runs took 651, 780, 687 and 730 s. The other long path is the release build (195 s), `faults` (163 s) and `audit` (288 s).

`.ci/extended` took 703 s, with 8,263 CPU seconds for the simulator's mutants. Most of that goes to mutants that only a script catches, since each first runs 500 seeds
and then all scripts. Naming the script in the mutant's entry would avoid both.

## Runs with transactions

| Commit | Seconds | Result |
|---|---|---|
| `a1187fa9`, a fresh clone, beside other seed runs | 879 | `test` failed: the node's modules had an import cycle. |
| `35aa4eaa` | 701 | `upgrade` failed: the check for a copy with the same name refused a node whose new address was recorded between two reads. It now asks the endpoint again. No test forces that race. |
| `81577435` | 704 | All 28 stages passed. |

The simulator takes 11,800 CPU seconds, and is the critical path.

## Runs with watches and local reads

| Run | Result |
|---|---|
| `.ci/extended` at `ab5436ac`, beside eight compiling helpers | 1,769 s. Every stage passed but `mutants`: seed 5197 of `holds` failed also without its mutant, because a sealer dialed the target of a move. That link is intended and bounded, and `may_dial` did not list it. Now it does. |
| `.ci/run` at `49eba883` | Stopped after a formatting error in a new script |
| `.ci/run` at `5d44774f`, at a load average of up to 440 | Two fault tests, eight process tests and the Redis suite failed, nearly all by timeouts. Stopped during the simulator. |
| `.ci/run` at `9e6c3ab9`, with warm dependencies and little other load | Passed in 813 s, with all of those tests. I take the load for the cause of their failures, and did not prove it. |
| `.ci/run` at `466a58d4`, with no other load | `transfer_finishes_when_the_range_splits` failed. A rebuilding node's checkpoint waits for the arriving snapshot, so its log grew, and that counted as a slow disk. The node stopped voting, and did so again after each return. A backlog no longer counts while parts arrive. |

### Fresh seeds

From seed 9,000,000 on, after `9e6c3ab9`: 4,000 each of `transaction-order` and `transaction-recovery`, 3,000 each of `transactions` and `local-reads`, 2,000 of `holds`, and 1,000 each of `local-read-faults` and `local-read-transactions`.
Three of `transaction-recovery` failed. Both causes were fixed later ([first](bugs/transactions/vote-before-found-record.md), [second](bugs/consensus/named-member-between-short-epochs.md)). The notes of that time:

- 9001836 and 9002162: a result has no status for a delete. The second run has a full disk; I suspect the delete that a full node executes without a request record, and did not confirm it.
- 9003159: node 4 does not vote in the recorded epoch of a range at the end. Not examined.

## Runs before the release

| Commit | Run | Result |
|---|---|---|
| `63122821` | `.ci/extended`, beside eight other jobs | Passed in 3,180 s |
| `cb2ce50d` | `.ci/run` from a fresh clone, at a load average of up to 390 | **Six stages failed**, in 1,702 s |
| `55e83480` | `.ci/run` from a fresh clone, with little other load | Passed in 863 s |
| `e64be474` | `.ci/extended`, beside 200,000 seeds | Passed in 2,197 s |
| `3507fd07` | `.ci/run` in the same clone | Passed in 686 s |

Of the six, `known-issues` failed because that clone's `target` was a link into `/dev/shm`, which the suite replaces. The others were timeouts: 10 and 16 requests in the two tests of many ranges,
a stalled node in `operations`, the demo's opening, a Python endpoint search, and a connection during a handover. I attribute them to the load, since they passed unchanged in both later runs; I did not trace each.

## Runs before 0.5.0

| Commit | Run | Result |
|---|---|---|
| `700165aa` | The mutants of `.ci/extended`, at the lowest priority beside other work | 59 of the model check, 79 of the simulator's 262 and 37 of the store's were caught, and none survived. The rest did not run, for lack of CPU time. |
| `ddd29af8` | `.ci/run`, at a load average of 400 to 700 | One mutant's search text was outdated, and is corrected. The rebuild of 20,000 ranges exceeded 180 s. The split into 50,000 ranges and the seeds were stopped. |
| `085a3540` | `.ci/run`, at a load average of about 550 | 33 of 34 stages passed. 9 of 2,826 requests failed in the rebuild of 20,000 ranges. That test then passed twice alone, in 23 s. |

Both failures of that test fit [a starved node with many ranges](bugs/overload/slow-node-with-many-ranges-stays-out.md), but neither was traced.
