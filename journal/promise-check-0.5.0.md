# The promise check before 0.5.0

This is an independent test, by a model, of commit `085a3540`. It recorded what clients sent and got on unchanged processes under faults, and checked the record with a checker that shares no code with the product.

**The five promises of the brief held in all 71 recorded rounds. Two promises of the manual about deadlines are broken under forward clock steps, and neither was a known issue.** With relays, a partial partition of a minority also stalls transactions, which was not known either.

Since this test, [the early expiry was partly fixed](bugs/expiry/step-while-majority-is-down.md), and [a second read was removed from `get_many`](bugs/clients/get-many-reports-wrong-hold-deadline.md). The known issues now list its three finds, and the spreading block, the expiry at a counter's limit and the default memory bound. The statements that disagreed are corrected.

## Violations

| Violation | Known issue | Release 0.4.0 |
|---|---|---|
| [Keys and holds expire early after a forward step while a majority is down](#early-expiry-after-a-step-without-a-majority) | **No** | Has it too, and did not promise otherwise |
| [One suspended node extends deadlines](#a-suspension-before-a-reverted-step), so `PTTL` and `GT` are wrong on all nodes | **No** | Is right after the revert, and wrong during the step |
| [With relays, a partial partition stalls transactions through healthy nodes](#a-partial-partition-with-relays) | **No** | Has it too |
| After a backward step of all clocks by 30 s, a key expired 30 s late, and its `PTTL` was 13 s too high. That showed in 2 of 2 runs, and not without the step. | Yes | The same |

### Early expiry after a step without a majority

[The manual](../docs/guide/expiry.md#clocks) says that earlier keys keep the old time after a forward step of over 15 s, also through restarts, unless *all* nodes are down during the step.

1. At cluster version 6, create keys and holds with a duration of 50 s.
2. Stop a majority with SIGKILL or SIGTERM, and leave the other nodes running.
3. Step all wall clocks forward by 60 s, and restart the majority 6 s later.

Keys are deleted about 30 s early, and `hold confirm` answers `has expired`. Three random schedules showed it too.

| Case | Runs with an early expiry |
|---|---|
| Two of three replicas are down | 8 of 8, with 5 to 9 of 9 keys; 4 and 5 of 6 holds in the two runs that had holds |
| Three of five replicas are down | 2 of 6, with 2 and 4 of 15 keys |
| No step | 0 of 4 |
| One of three replicas is down | 0 of 2 |

With three replicas, `PTTL` of the remaining keys was refused 5 s after the restart. The manual has that refusal only after a suspension or a reboot of all nodes.

**Probable cause**, from reading `node/src/clock/deadline_clock.rs`; no patch has confirmed it. A restarted node has saved no step, so `lacks_steps` is false, and it confirms expiries by the new time.
A node that kept running records the step only once it has readings of a majority, and `is_step_pending` delays that by up to 2 s. The restarted majority expires the keys before it learns of the step.

### A suspension before a reverted step

The manual says that no fault gives a wrong answer, and that a minority's measurements cannot extend a duration.

1. On five nodes, set keys with a duration of 2,000 s. Within 2 s, step all wall clocks forward by 40 s.
2. Suspend one node with its clocks for 12 s, while the others run.
3. Revert the step.

`PTTL` is then 12 s too high on every node, and `PEXPIRE GT` drops an extension of 5 s. That showed in 12 of 15 directed runs, and in 4 of 4 runs of one random schedule.
It showed in none of 3 runs with a pause instead of the suspension, and in none of 3 with the step 6 s after the write.

**Probable cause**, from reading `node/src/expiry/confirmations.rs`; no patch has confirmed it. The duration outlasts the step's settling, so each member starts a correction, which waits while the step lasts.
`MemberEnds` stores the peers' answers once, on the node's monotonic clock. The suspension makes all of them late, and after the revert that node logs a corrected deadline from them.

### A partial partition with relays

The manual says that an isolated member cannot disturb the others, and that a failure delays requests by one to two seconds.

The cluster had 20 nodes, five replicas and `overlay_width = 1`, and ran under load and switches. About half of the directed links of two nodes were cut. Transactions on three keys went through the other nodes, and were retried with their IDs.

| Cluster | Longest wait of each run, in seconds |
|---|---|
| With relays | 6.2, 9.5, 10.5, 16.3, and twice over 20, where the check stops |
| A full mesh, with the same seed | 1.4, 1.9, 2.6 |
| Release 0.4.0 with relays | Over 20 |

No answer was wrong, and the cluster recovered after healing. The cause was not examined. The run with 10.5 s is among the recorded rounds; the others are reruns.

### Statements that disagree

- The README's known issues have two bugs that the index of bugs calls fixed: `EXECABORT` for a resent transaction, and an early expiry if a step is corrected while all machines reboot. They omit the partial transactions of a salvage.
- The README and `guarantees.md` say that a range without a majority blocks the other keys of its transactions in flight. `transactions.md` says that the block can reach every key that dependent transactions connect.
- `guarantees.md` says that the loss of a move's target costs no range with several replicas its majority. The known issues have such a case below cluster version 6.
- `memory.md` says that reads work on a full node. `storage.md` says that reads of several keys can be refused on a full disk.

## What ran

A recorded round has 3 to 20 nodes, 1, 3 or 5 replicas, up to the five regions' delays, and 30 to 60 s of load with overlapping faults. The rounds shared eight CPUs of a busy machine, so each had only a few hundred requests per second.
The harness is that of earlier independent tests, with larger clusters and further clock scenarios.

| Run | Count | Result |
|---|---|---|
| Recorded rounds | 71, with 1,131,611 requests | No lost write or wrong answer; one report came from the harness, as described below |
| Of those, upgrades from 0.4.0 under faults | 19, with 335,770 requests | The final cluster version was read in 16, and was 6 |
| Of those, with `overlay_width = 1`, which enables relays | 18, of which 10 had 18 or 20 nodes | The nodes counted at least 101,964 relayed hops of requests |
| Random clock steps with faults | 20 rounds, with 5,302 remaining times | Four failed, and showed the two new bugs of deadlines |
| Earlier clock bugs, pauses after a write, and their controls | 11 rounds | No violation |
| TLS and tokens, with Python, redis-py, ioredis and the command line | 2 rounds, with about 172,000 requests and 1.26 million watch events | No violation |
| Comparison with Redis 8.8 during switches | 61,821 commands | No difference; 117 pipelines failed, and were not compared |
| Long pipelines on a healthy, paused or isolated cluster | 84 | One took 4.1 s, and its write had no effect |
| **Control:** all nodes return to older directories, which is outside the fault model | 1 round | The checker failed, with 22 kinds of violation, among them 1,211 lost writes |
| **Control:** anomalies planted in a valid record | 23 | All were reported |

| In the recorded rounds | Count |
|---|---|
| SIGKILL; of those, with the write in progress lost | 371; 122 |
| SIGTERM; pauses; suspensions with stopped clocks | 76; 160; 20 |
| Process faults with more nodes down at once than one range tolerates | 288 |
| Partitions, also one-way and partial; packet loss; added delay; slow disks | 412; 72; 62; 133 |
| Emptied, damaged and rolled-back directories; full disks; simulated reboots; clock steps | 69, 6 and 1; 15; 8; 35 |
| Commands that pin a protocol; that split; that drain | 834; 217; 19 |
| Applied gRPC gets; single-key writes; transactions; reads of several keys | 176,502; 42,188; 83,836; 48,325 |
| Applied Redis writes; reads; scripts | 156,794; 77,046; 46,762 |
| Holds created; confirmed; released; expired | 12,578; 1,517; 2,607; 6,510 |
| Repeated results of retries and resolves; expired keys; watch events | 79,761; 11,068; 1,216,628 |
| Exports and backups checked; restores | 65; 5 |

In one round without faults, watches lagged by 30 s, and three reruns repeated that. The harness read them too slowly: under the same load, a watcher in its own process lagged by at most 1.5 s in three runs. The counts omit all reruns.

## Promises and checks

| Group | Checked, and how | Not checked |
|---|---|---|
| The brief: durability, linearizability, at most once, no wrong answer, convergence | Versions order each key's writes. Every answer must equal a model's result at its version, and fit real time. The final state must have every acknowledged write. `cluster verify` must succeed after healing. | 40,000 commands in flight at a switch; the policy under conflicts and swinging delays; 45 or 1,000 nodes; the peak load |
| Fault model | After healing, every key takes a write and the status is healthy. No node may crash. Under lasting faults of a minority, the others must serve within 20 s. A gRPC answer must come within the request timeout. | Real power loss, since reboots are simulated by removing the marker; `durable_marker`; when `confirm-disks` is needed; latencies |
| Request IDs | Duplicates and resolves go through other nodes, and each must repeat the result. Refused and cancelled writes must have no effect. IDs are also reused, removed and short-lived. | Fenced keys; `require_request_ids`; clock errors above about two minutes |
| Transactions | Atomicity, no cycle in the order of the keys, visibility on all keys once seen on one, and a cause for each abort. One round also checked real-time order across keys. | Size limits; which keys a stalled range blocks; bursts of thousands |
| Holds and expiry | Each hold ends once, and units are conserved. Nothing expires early unless most clocks step. Separate rounds compare `PTTL`, `GT` and expiries with the true time, under steps of all clocks. | Overflow of a release; deadlines across reboots during a step; clusters above 48 nodes. The random clock rounds tolerate lateness after a backward step. |
| Watches | Versions never fall, the last states arrive, and `is_caught_up` is true when it is set. Without faults, no version is skipped. | Skipped versions under faults; the window of repeated events; cursor expiry; slow watchers |
| Local and lease reads | The same checks of linearizability, also with suspensions | chrony and ClockBound; detection of wrong bounds |
| gRPC and the libraries | Unary calls, `Execute`, the Rust client, and Python's `Client`, `AsyncClient` and batches: refusals have no effect, and calls end within their timeouts. | Routing and hedge budgets; cluster identity; slow links; the Rust client's watches and scans |
| Redis protocol and scripts | Order of a connection's commands on a key; `ONCE`, `MULTI`, `WATCH`, `COMMIT` and scripts in the record; replies equal to those of Redis 8.8; redis-py and ioredis over TLS. A pipeline that announces go-redis ends within 3 s, or its write has no effect. | go-redis and node-redis themselves, and so the known resends; script limits; the listed libraries |
| Export, backup, restore, salvage | Exports and increments under faults have whole transactions and earlier writes. After a restore of a backup or salvage, values and resolves are unchanged, and versions are higher. | Import; CSV; S3; removal of chains; salvage of a subset, or of different moments |
| Membership and upgrade | Drains, additions, removals and emptied nodes under load; a rolling upgrade from 0.4.0 beside the other faults | Going back; releases before 0.4.0; `can-stop`; `declare-lost`; changed addresses |
| Resources and overload | Only that full nodes, full disks and small limits give no wrong answer, and recover | The bounds of memory, log and connections; throughput under overload |
| Security | Only that a cluster with TLS and tokens keeps the promises under faults | Roles, prefixes, rotation, revocation and logs |
| Status, metrics and deployment | Only the healthy status and `cluster verify` after healing | Exit statuses, alerts, the dashboard, systemd and Kubernetes |

Apart from the backward step, the test did not try to reproduce the known issues.

## Exceptions since 0.4.0

This compares the text of the manual with that of 0.4.0, so a new exception need not be new behavior. The known issues had 77 rows, and now have 105.
The statement that no known issue loses data, and that one gives a wrong answer, is gone. That one is fixed, and the table of wrong answers now has 13 rows.

### Counted as an open bug in the known issues

| Promise of 0.4.0 | Exception |
|---|---|
| go-redis resends no pipeline within the limits | It does if it is older than 9 or unrecognized, after a network pause of 0.3 s, or with a slow upload during a stall. Writes without `ONCE` then apply again. |
| The listed Redis libraries work with their defaults | Busy connections of go-redis with `FullDuplex`, or of ioredis 6 without client info and ready check, get refusals. A failed `WATCH` of redis-py before 5 fails the next transaction. |
| Remaining times, `GT` and `LT` are right | They can be wrong right after a suspension, or after a suspension or isolation during a clock step. |
| A deletion follows its deadline by about two round trips | It is late after a backward step, and after some forward steps near the write. |
| A range with a majority takes deadlines | A cluster's first deadline needs half of all nodes. |
| Answers are right during an upgrade | Below cluster version 6: keys expire early after a forward step and a restart; `get_many` misses a hold; a resolve shows internal bytes or is refused; a series, cursor or directory names no history; an interrupted restore looks healthy. |
| The loss of a move's target costs no majority | Below cluster version 6 it can, beside an emptied, slow member. |
| A range with intact directories serves after reboots | It stalls beside a member whose full disk has no room to catch up. |
| A failure delays requests by one to two seconds, and a slow member returns | The loss of a region near a hot key's capacity failed requests for 15 to 44 s. A starved node, a return over a slow link, or the policy's switches near the capacity can stall or fail requests. A slow node with many ranges can stay out for minutes. |
| Contention causes no deadlock | A burst of crossed conditions blocks its keys for minutes. Sold-out counters can delay bookings by 2 s. |
| Overload keeps 95% of the throughput, and 1,000 nodes are supported | Transactions above the capacity fail for seconds after the load has fallen. They also fail beside a split by load, with a small backlog limit, and on 1,000 saturated nodes. |
| An ID's scope is its key, in any letter case | Two releases on one counter with one ID, or a retry with a hold's UUID in another case, get `id_mismatch`. |
| A stalled watcher delays no other watcher | Large responses on its connection wait 3 s or more. |
| A cursor resumes through any node | The watch delivers nothing while the range of its first key has no majority. |
| A transaction's events take at most 8 s during a backup | They take 10 s after a killed backup, and longer with tens of thousands of ranges. |
| A backup needs only a majority, and delays no request | Below cluster version 6, it must reach every running node while transactions run. Above 70% of the capacity, transactions can be refused. An export of very many ranges can fail without the role `admin`. |
| A salvage has whole transactions | Not from directories of different moments, or a lagging survivor. It reports that, and its optional rollback discards acknowledged writes. |
| Moves keep a node within its data limit, and a full node takes deletes | A paused copy lets a repair exceed the limit. Deletes can fill the log of a full disk, and the node then stops voting. |
| Transfers work on slow links | Uploads of the Rust client time out below about 2 Mbit/s, and a restore can fail at a few Mbit/s. |

### Refusals that prevent a wrong answer or a loss

| Promise of 0.4.0 | Refusal | What it prevents |
|---|---|---|
| A range with a majority serves reads | Reads of a remaining time, `GT` and `LT` are refused on a starting node, and for up to `clock_settling_ms` after a step that no clock has measured. | A wrong remaining time |
| Deadlines are set and executed while the range has a majority | A node that has not read half of the clocks sets none, and expires no key. | An early expiry by a wrong minority |
| A Redis pipeline within the limits is answered | One of go-redis with a write without `ONCE` is refused after half of the timeout. For 6 s after such a write, any library's reads can be refused above the limits. Above 128 errors a second, go-redis gets no text. | A resend, which applies writes again |
| Scripts and `EXEC` run as in Redis | More cases end without effect, such as NaN in a reply, a change of `_G`, or a time above 2^52 ms. | A result that differs from that of Redis |
| A release returns the units | It fails if a counter would overflow. | A wrong counter |
| A watch continues through a replica's failure | The call fails, and the client resumes. | An unreported skipped version |
| A cursor lasts 9 minutes | It also expires after 320 starts or moves of one range's replicas, or a return to disk snapshots. | A resume in another history |
| Local reads stay local while the node has a valid bound | One wrong clock ends them on every node that detects it. With chrony, they pause after a restart, and for up to 64 polls after a step. Scripts and releases always ask a majority. | A stale read |
| `backup` and `restore` run on any cluster | Refused: a backup of an unfinished restore, a series of another cluster or name, the commands of 0.4.0 at version 6, and a restore below version 6 without an option. | An incomplete or foreign backup |
| `salvage` has status 0 with all members' directories | It has status 1 for ambiguous keys, an unfinished restore or an undecided conflict, and 3 for different histories. | An unreported loss |
| An import takes valid CSV, resumes, and overwrites | It refuses a further ambiguous row and a byte order mark below the header. It stops at a hold, and needs `--restored-from` on a restored cluster. | A wrong or repeated write |
| `can-stop`, drains and `confirm-disks` proceed with a majority | `can-stop` fails while any range is stalled. A drain waits for an emptied member's vote. A rejection that leaves no majority needs an option. After reboots, a range waits even for a lost target of a move. | The loss of the only copy |
| A token can be rotated | Not without its line in the file of tokens | A token without its prefixes |

### Neither

The known issues do not list these, and no wrong answer is prevented. The first five matter most.

| Promise of 0.4.0 | Today |
|---|---|
| A range without a majority blocks only the keys of its transactions in flight | The block spreads through dependent transactions. Above about two per second and key, it can reach every key that they connect. |
| An expired hold returns its units | It returns none to a counter that would overflow. |
| A deletion follows its deadline by about two round trips | It is late by the error of a wrong clock that a majority needs, by up to `clock_settling_ms` after all nodes reboot during a step, and in a backup by the copied replica's delay. |
| No key expires early while most clocks are right | Above 48 nodes, that means most of a node's range peers and a sample. With most clocks wrong, a step while all nodes are down counts as elapsed time. |
| Clients cannot exceed the memory bound | It gains 20 KiB per watch, an eighth of the data limit for exports, and the process itself, about 80 MiB. Below 21 GiB it exceeds the machine's memory. Below cluster version 6, a request can exceed it. A node needs 768 MiB, or smaller settings. |
| The log stays within its bound, and a full range serves reads and deletes | Reads of several keys can add half of the buffer budget, and are then refused. Small deletes end earlier on a full disk. |
| A node exits on a failed log write | It waits if the disk has no space. |
| Contention causes no abort, and a booking takes one round trip | Dependent transactions above a limit per key wait, and are refused as overloaded. A return to a sold-out counter starts up to 400 ms late. A node's first transaction after an idle time, its first deadline, `GT` and `LT` take a further round trip. |
| The limits of transactions | The 64 MiB of unsettled transactions include the values that they will store. A resolve also omits values above 8 MiB. |
| A resolve returns the stored result | It omits a script's reply, which only a retry gets. |
| An overdue key has a remaining time of 0 | It has 1 ms. |
| go-redis resends no pipeline within the limits | It can with a timeout below 3 s, or if the transfer exceeds its timeouts. |
| The limits of scripts and Redis connections | A script can exceed its 250 ms by 0.4 s, has limits on arguments and strings, and waits up to 1.5 s for an overdue key. Its `TIME` is up to a round trip ahead. A connection with 8 MiB of unknown IDs is closed. |
| A node serves 65,536 watches, within its watch buffer | It serves 256 per MiB of a smaller buffer budget. Changes in transit can take half more. Over 32 MiB of changed deadlines make watchers fall behind. |
| The Rust client hedges after 1 s, and `AsyncClient` has 16,384 requests in flight | Only 128 transactions per second are hedged, unless hedges succeed. `AsyncClient` also waits at 32 MiB, before its timeout starts. |
| Nodes detect a host that is wrong by a few milliseconds | Only if its second clock is in its region, and after a round trip to a second. |
| A slow member is left out | Not while its peers are overloaded. |
| A node connects only to its range peers and a few neighbors | With deadlines it connects to all nodes, or above 48 nodes to 14 further ones. |
| An import continues from its checkpoint | Adding `--overwrite` discards it. |
| `--keep-chains N` keeps N chains | The destination needs room for N + 1, and a killed run's S3 objects stay until their chain is removed. |
| `watch` exits with 3 without a node, and a refused command is logged | It exits with 1. A refused `ChangeRequestIds` is logged as `Restore`. |
| Kubernetes updates the pods | An operator must delete them in a loop. |

The following are neither too. They add to one page an exception that another page of 0.4.0 had, or that follows from its fault model:

- Linearizability had "no weaker mode", and now names the clock assumptions of lease and local reads.
- "At most once" excludes a resend without a request ID.
- An export can have the later of two concurrent writes alone, and requests wait for a backup in a written `leaderless` range.
- Events of a prefix repeat for 47 s instead of 15 s if it spans several ranges.
- With two of five replicas down, a further reboot needs an operator.
- A member that is restored with its marker can form a majority that lacks acknowledged writes. A salvage of copies from different moments can lack writes even with status 0.
- The configuration log follows a range's chain of epochs, and keeps only the latest ones.
