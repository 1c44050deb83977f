# The promise check before 0.4.0

A model that did not write the product recorded what clients sent and got on real processes under faults, and checked the record
with a checker of its own. It found two wrong answers of Redis scripts, which are fixed, and late deadlines, which are a known issue.
On the fixed code, 57 rounds had no violation.

## Finds

| Find | Trigger | State |
|---|---|---|
| [An acknowledged write of a script is lost](bugs/redis/script-write-undone-in-its-round.md) | No fault: one script creates a key, and another connection's script deletes it in the same round | Fixed in `00c2a3ec` |
| [A script that has written gets `UNAVAILABLE`](bugs/redis/script-write-reported-as-unavailable.md) | A timeout, while the script follows an `EVAL_RO` on the same keys in a pipeline | Fixed in `00c2a3ec` |
| Deadlines are late by the length of an outage | A node resumes after a pause or a partition that its connections survive. A pause of 3 s made its deadlines 2.9 s late for about 4 s; pauses of 10 and 25 s did not. | Known issue |

The first workload missed the lost write, because its lists only grew. Reading the scheduler showed the case, and the mailbox workload
below then lost 15 values in 10 s. The wrong error appeared in five rounds of the first workload.

The cause of the late deadlines is that a node adds the longest recent round trip to the cluster's time, and one round trip spans the outage.
Of 10,359 keys, 638 had a deadline over 0.5 s late, including those of the rounds with clock steps. None was early.

## Promises and counts

The promises are those of the customer's brief, `guarantees.md`, the guide and `backups.md`. The counts are of 57 rounds:
42 on `00c2a3ec`, and 15 on `8ce77ccc`.

| Promise | Check | Count |
|---|---|---|
| An acknowledged write survives the loss of a minority | The final state has each one | 644,440 applied writes |
| Each key is linearizable, and no answer is wrong | Versions order the writes. Every result fits that order and real time. | 1,660,859 single-key results, 76,686 of them through Redis; 1,642,772 accesses of the other workloads |
| A request ID executes at most once, keeps its result, and never executes once cancelled | Effects are counted, and all attempts are compared | 279,829 duplicates; 219,790 unknown attempts; 75,921 cancelled IDs |
| A refusal has no effect | A write with only refusals is never resolved, and must be absent | 349,277 writes |
| Replicas converge | `cluster verify`. Also, each stopped node's directory is salvaged alone, and compared with the clients' final reads. | 57 verifications; 1,149,169 copies of keys |
| Transactions are atomic and serializable, are seen on all keys once seen on one, and never abort from contention | Sums, exact final balances, no cycle in the order of the keys, and a cause for each abort | 53,516 applied; 13,923 aborted; 16,826 reads of a whole sum |
| The same under overload | Bursts of 4,000 to 16,000 transactions | 476,000 sent; 295,098 refusals as overloaded; 103,487 applied |
| A hold ends once, returns its units once, and needs no client | Confirmation, release and extension race with the deadline | 5,952 confirmed; 3,963 released; 8,253 expired; 10,070 lost races |
| A key does not expire early, reappear, or obey a replaced deadline, and a retry does not restart its duration | Polling through random nodes | 10,359 keys; 5,239 replaced deadlines; 75,230 reads |
| A watch misses no last state and never goes back. It has every version across switches and splits. | Events are compared with reads and the final state. Gaps are violations only in rounds without faults and moves. | 889,394 events, 59,742 of them deletions; 4,727 calls |
| A backup or an export has every earlier write and whole transactions. A restore keeps request records, and expires overdue holds. | Each backup under faults is exported and checked. One per round is restored. | 37 full backups; 51 increments; 19 restores; 7,186 retries after a restore |
| `reads = "bounded-clock"` keeps these promises | The same checks | 8 rounds; at least 78,236 local reads |
| Scripts are atomic, take effect once under `ONCE`, make exclusive locks, and have no effect above a limit | Lists, mailboxes and locks | 70,940 applied; 3,744 locks; 10,029 values through a mailbox; 4,147 scripts above a limit |
| A Redis connection's commands on a key keep their order | Positions of pipelined commands | 102,526 chains and pairs |
| `execute_batch` and `AsyncClient` keep the outcomes of single calls | The transfers, with short timeouts, cancelled tasks, and `close` with requests in flight | 214,207 requests; 13,780 cancelled; 302 closes |
| An emptied node is rebuilt under load | Nodes are emptied in turn, and sometimes killed or paused during the rebuild, beside 60,000 further keys | 8 such rounds; 74 emptied directories in all rounds |
| A faulty minority does not stop a range, and no node crashes | The faults are held until every other node has answered, for at most 30 s | 175 checks |

Before these, 46 rounds on `a205de2e` served to build the harness, and showed the three finds. Their other reports were errors of the harness:
timeouts that were shorter than its own faults, a fault that began during an availability check, and expiring keys in the comparison of a restore.

## Method

A round has 3 to 12 nodes, 3 or 5 replicas, no delay or up to the five regions' delays, and 25 to 70 s of load. Up to three workers inject faults,
which overlap each other and an operator's commands. The rounds shared five CPUs of a busy machine.

| Faults | Count |
|---|---|
| SIGKILL, of which some lose the write in progress | 164 |
| Pauses; SIGTERM | 123; 35 |
| Reboots, simulated by removing the marker | 90 |
| Partitions, also one-way and partial; reset connections; lost packets or datagrams | 203; 37; 94 |
| Slow disks; added delay; steps of one wall clock | 45; 39; 10 |
| Pins, which force switches; splits; drains | 449; 158; 120 |

Seven rounds needed `cluster confirm-disks` after reboots beside emptied nodes or further reboots. The harness accepts that after any unconfirmed reboot, and does
not check that the manual's table requires it.

| Workload | How it makes effects visible |
|---|---|
| Single keys | Every operation through unary gRPC, `Execute` and Redis. This is an earlier tester's workload. |
| Transfers | Through gRPC, `COMMIT`, scripts and the Python client. Each adds 1 to a key of its own, and most have a unique amount, so two versions of an account identify the transaction between them. |
| Lists | Scripts, `WATCH` and conditional gRPC writes append unique numbers, so the final list is the key's order. |
| Mailboxes | Clients create an absent key with a unique value, and others take it. Each value must be taken once. |
| Holds | Each has a private counter, which shows how often its units returned. |

Another 36 scripts loop, recurse, backtrack in a pattern, exhaust memory or return cyclic tables. Each ended with an error, and the node kept serving.
In the first run the longest took 0.36 s of CPU time, at a limit of 0.25 s.

## The checks can fail

- Forty mutations each falsify a real record for one check. The checker reported all of them.
- A round that returns all nodes to older copies, which is outside the fault model, gave thousands of violations in every workload.
  With a stale directory and the wrong backup, it also failed the comparisons of the replicas and of the restore.
- No control made the checks of availability, of the Python client's timeout, of the rebuild's further keys or of the 36 scripts fail on purpose.

## Not checked

- Real power loss, stopped monotonic clocks, a wrong majority of wall clocks, full disks and corrupt files, apart from one damaged directory.
- Local reads with a real time service, or with clocks that differ.
- TLS, tokens, mixed versions, upgrades, removals of request IDs, S3, `--series`, and the command line's and the Rust client's retries.
- Expired cursors and watchers that fall behind on purpose, and the Python client's synchronous watch.
- Whether the abort of a transfer between nearly empty accounts was justified. Only their sums and bounds were checked.
- Throughput, latency and scale. One round on five nodes applied only 606 of 100,000 transactions, which came in bursts far above its capacity while nodes were rebuilt.

## The repeat on the final code

The author of the durations ran the tester's script unchanged, on the product code of `e64be474`: 15 rounds with seeds from 700, at a load average of 90 to 300.
It had 239,186 applied writes, 539,101 single-key results, 16,298 transactions, 24,176 scripts, 290,980 watch events, 35 backups and 27 emptied nodes. **Two of its 19 verdicts failed.** No write was lost or repeated, and no last state was missed.

| Verdict | What happened |
|---|---|
| Watches | A round without faults had six skipped versions. The harness assumes that such a round has no moves, but this one had a spare node, and the balancer moved replicas. |
| The checks can fail | One of 32 falsified records, a stale read of the bank, was not reported. The falsification does not check that the read it repeats is out of date. Not examined further; the rollback control failed as it should. |

The watch round was then repeated, with a copy of the harness that saves the ranges' histories:

| Nodes | Rounds | Skips |
|---|---|---|
| Three, so that nothing can move | 8 | None |
| Four, with the histories of ten sample keys | 3 | 11: 9 in key groups with a move, and 2 in a part of a split whose history was not saved |
| Four, with every range's history | 5 | 25: 23 in ranges that moved, and **2 in one that did not** |

The manual allows skips after a move. The last two are unexplained. The design also ends a subscription when its source is silent for 2 s, is suspected or stops voting, which that load can cause; the counters were not saved.
The guide now names that case, and it is a known issue.
