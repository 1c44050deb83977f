# Fresh seeds before 0.4.0

All families ran in turn on six CPUs of a loaded machine. The columns name the code of each simulator, and its first seed.
The second has the three fixes below; the workspace was rebased while it was being linked.

| Family | `21676468`, 40,000,000 | `2871329b`, 41,000,000 | `cb2ce50d`, 42,000,000 |
|---|--:|--:|--:|
| `default` | 520 | 600 | 650 |
| `batches` | 520 | 600 | 650 |
| `damage-catch-up` | 520 | 600 | 650 |
| `damage-split` | 520 | 600 | 650 |
| `slow-opening` | 520 | 600 | 650 |
| `slow-sync` | 520 | 600 | 650 |
| `frozen-host` | 520 | 600 | 650 |
| `streams` | 520 | 600 | 650 |
| `late-commands` | 520 | 600 | 650 |
| `abandoned-moves` | 520 | 600 | 650 |
| `rollbacks` | 520 | 600 | 650 |
| `oldest-upgrade` | 520 | 600 | 650 |
| `transactions` | 520 | 1,800 | 1,800 |
| `transaction-faults` | 520 | 600 | 600 |
| `transaction-recovery` | 520 | 1,800 | 1,800 |
| `transaction-order` | 520 | 600 | 600 |
| `holds` | 520 | 1,800 | 1,800 |
| `capacity` | 520 | 550 | 600 |
| `watches` | 520 | 550 | 600 |
| `local-reads` | 520 | 550 | 600 |
| `local-read-transactions` | 520 | 550 | 600 |
| `local-read-faults` | 520 | 550 | 600 |
| All | 11,440 | 16,550 | 17,400 |

## Failures

| Seed | Finding | State |
|---|---|---|
| 9001836 and 9002162 of `transaction-recovery`, from an earlier run | [An answer lacked the result of a delete](bugs/transactions/vote-before-found-record.md). | Fixed |
| 40001361 of `transactions` | The same symptom. It passes with the fixes. | Fixed |
| 9003159 of `transaction-recovery`, from an earlier run | [A named member never got its range](bugs/consensus/named-member-between-short-epochs.md). | Fixed |
| 40000039 of `watches` | [An incomplete salvage merged two orders](bugs/salvage/undecided-write-before-executed-one.md). | Fixed |
| 41004295 of `batches` | The final phase has about 2,200 open writes to resolve in 60 s. With `max_range_backlog` 8 and long delays, the cluster finishes a steady 28 per second, and refuses the others as overloaded. | Still fails |
| 41015946 of `rollbacks` | A salvage of all directories reports a range as incomplete, because they do not show which of two conflicting writes committed. The check requires a complete salvage, although this scenario does not pass `--latest-directories`. | Still fails |

The last two also fail before the fixes. Both look like expectations of the simulator that the product does not promise, and neither shows a wrong answer.
The votes of the second were not inspected. [Both checks were replaced later](bugs/tests/simulator-demands-more-than-promised.md).

## 200,000 seeds on the final code

Seeds 50,000,000 to 50,200,000 ran at `e64be474`, in 30 minutes beside the mutants. The counts favor the cheap families: 60,000 of `transaction-recovery`, 45,000 of `slow-opening`, 40,000 of `local-reads`,
37,000 of `transaction-order`, and 1,000 of each of the other 18. So 101,000 are of families with transactions, but only 1,000 of `transaction-faults` and of `holds`.
No safety check failed. **Two seeds of `transaction-recovery` fail a liveness check**, and neither is fixed:

| Seed | Finding |
|---|---|
| 50174076 | A final retry of a transaction on five keys has no result after the limit, although every replica votes. It has `max_range_backlog` 8, as 41004295 does. Not examined further. |
| 50195310 | A replica of a range in its 57th epoch has no new digest. All three members vote. Not examined. |

## CPU time

With fat LTO, a seed takes 0.10 s in `slow-opening`, 0.11 s in `local-reads`, 0.17 s in `transaction-recovery` and `transaction-order`,
0.47 s in `transaction-faults` and `local-read-faults`, and 0.14 to 0.33 s in the other families. Each figure is the mean of 100 or 200 seeds.

## 100,000 seeds on the code of 0.5.0

The seeds start at 70,000,000. `cargo run --profile simulation -p epochkv-simulator -- --family FAMILY --seed SEED --trace` replays one.
**Eleven of the 100,000 failed.** None shows lost data or a double execution.

| Families | Seeds each | Code | Failed |
|---|---|---|---|
| `transactions`, `holds`, `transaction-faults`, `transaction-upgrade`, `watches` | 5,000 | `085a3540` | 3, 4, 1, 2, 1 |
| `transaction-recovery`, `transaction-order`, `capacity` | 5,000 | `085a3540` | 0 |
| `local-read-transactions`, `local-read-faults` | 5,000 | Final | 0 |
| `local-reads`; `slow-opening` | 20,000; 19,000 | Final | 0 |
| The other eleven | 1,000 | Final | 0 |

So 40,000 seeds precede the last change of the node, [a peer's pending clock step](bugs/expiry/step-while-majority-is-down.md), and the checker's fix. The counts favor the two cheapest families.

The failures were traced from the code and the traces alone, without a changed build. Only the checker's panic is fixed, and no other check was changed.

| Seed | Failure | Finding | Verdict |
|---|---|---|---|
| 70003419 of `transactions` | History | A delta lacks the record of an expired ID; see below. | Wrong check |
| 70000564, 70000940 and 70002118 of `holds` | Panic | The history checker panics in `with_hold_result`. Each trace has a release that fails with `Overflow` on leg 0, as [the guide](../docs/guide/holds.md) allows. The checker gives a release no steps for its legs, and indexes one. With [the checker fixed](bugs/tests/checker-panics-on-release-overflow.md), the search finds a serial order for all three. 70000564 and 70002118 pass, and 70000940 fails by the bug of the next row. | Bug of the checker, fixed |
| 70000940 of `holds` | Seen in the trace | [A retry of that release is answered as expired](bugs/transactions/retried-release-after-overflow.md). | New product bug |
| 70003612 of `transactions` | Liveness | [Three keys stay stalled on one node](bugs/transactions/coordinator-stalls-keys-after-damage.md) for the last 35 s, after a majority's files were damaged. The cause is unknown. The search for a serial order is undecided. | New product bug |
| 70003855 of `transactions` | Liveness | [A transaction as large as `max_pending_bytes`](bugs/transactions/small-limits-void-attempts.md) ends as unknown in every retry. The history is serializable. | The trigger of a known issue, with a worse symptom |
| 70002997 of `holds` | Links | Node 8 opens one link to node 5 without a reason, about 0.4 s after an outage of its links has ended. The trace does not show the frame. | Unknown. It costs one link. |
| 70003384 of `transaction-faults` | Liveness | With `max_pending_bytes` 32,194 and values of 8,000 bytes, a backlog of retries outlasts the limit of 60 s. About four requests per second finish until the end, and the others are refused as overloaded. The history is serializable. | [A known issue](bugs/transactions/small-limits-void-attempts.md) |
| 70001870 of `transaction-upgrade` | Liveness | `check_watchers` reads version 19 of a key at 34.2 s, around its deadline. The watcher gets the deletion, version 20, at 34.3 s. The check then waits for the watcher to equal that one read. | Wrong check |
| 70002063 of `transaction-upgrade` | History | [A retry of a failed hold names another failure](bugs/transactions/expired-retry-names-another-failure.md) just after its ID has expired. | New product bug, a wrong answer |
| 70002590 of `watches` | History | Two holds expire about 4.5 s after their creation's answer, where the check allows 3 s after the deadline. Its bound appears as a release that ends at 9.47 s, so the report reads like a stale read. The reads of the one key that was traced have versions 3 and then 4, and no watcher has 4 before 11.17 s. Both ranges start a recovery at 5.7 s, under delayed links, and refuse reads until about 10.4 s. | A late expiry. It resembles [a known issue](bugs/consensus/recovery-names-silent-member.md). |

**The missing record of 70003419.** Its ID expires at second 1,800,000,002, and all copies of the last two snapshots have the horizon 1,800,000,003. The earlier copy, from node 6, has removed its records up to that horizon.
The later one, from node 7, still has the record, because each replica removes expired records at its own time. The record's stamp is older than the delta, so `check_delta` finds it in neither. That check should ignore expired records.
By the code, a restored cluster cannot execute the ID again: a backup has the expired IDs of its copy's horizon, and a restore raises the expiry floor and adopts them. No restore of this seed was run.
