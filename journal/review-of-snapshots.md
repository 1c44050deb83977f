# Review of snapshots, restore and salvage

No wrong answer and no lost write was found. Two operational defects were fixed. The machine's load average was 110 to 160 throughout.

## Promises and checks

40 clients sent transfers, bookings, cancellations, holds (confirmed, released or abandoned), adds, reading transactions, puts and deletes to 3 or 5 processes with three replicas.
Kills, pauses, partitions, switches, splits and moves ran throughout six runs of 40 to 70 s. Each run ended with a kill of all nodes under load. In the first two, an error of the harness disabled confirmations and releases.

| Promise | Check against the clients' record |
|---|---|
| Whole transactions | Each counter equals its initial value plus the deltas of exactly the transactions whose marker key is present, and of the present holds. |
| No dependency on an omitted write | On each counter, every included version is below every omitted one. No included read has seen a higher value than the snapshot has. |
| Writes acknowledged before the start | Each marker, put, delete, release and add is there. |
| Conservation | The same sums hold after all restored holds have expired. |
| Retries | Up to 500 per restore get an equal response, aborts included, and change nothing. |

| Subject | Count | Violations |
|---|---|---|
| Backups, each restored | 67 | 0, and none failed |
| Exports | 146 | 0, and none failed |
| Salvages of all directories; of a majority of each range | 6; 12 | 0 |
| Incomplete salvages | 6 | 0 outside the reported keys. Four reported every key, so only two test anything. |
| Retries after those restores | 42,138 | 0 |
| A restore of 416,000 records under kills | 1 | 0 |
| A rolling upgrade from 0.3.0: backups, those by 0.3.0's executable, exports | 9, 5, 46 | 0. Five further old backups were refused after the first transaction, and one export at the rise of the version. |
| Control: `export --no-snapshot` | 17 | 9, so the checker can fail |

One run had five purges of tombstones. It is not known whether one fell between two rounds.

## Find 1: the end of a pause stalled bookings

The author had seen stalls during a backup, on starved nodes. Calling `SetDrainPause` without any backup separates the causes: latency is flat *during* a pause, and rises after it.
A pause defers one `Settle` per booking record, and all were proposed within 500 ms of its end. At 8,000 bookings/s on four cores, a pause of 7 s failed 16,000 bookings in the next 13 s.

A key whose drain became due *t* after the pause's start now resumes 2*t* after its end. Five nodes on four cores, 5,000 bookings/s, three alternating runs, p99 in ms of the 10 s that contain the event:

| | Before | After |
|---|---|---|
| Nothing | 293, 371, 393 | 276, 285, 327 |
| A pause of 2 s | 589, 452, 584 | 308, 308, 368 |
| A pause of 7 s | 1,276, 1,478, 1,134 | 526, 465, 521 |
| A backup | 483, 418, 455 | 380, 438, 306 |

The cost is that p99 stays up to about 100 ms higher while a long pause's drains resume. A backup also spends CPU time on its copies, so its gain is within the noise. 8,000 bookings/s were not repeated, and no other factor was measured.

Rejected on paper: a gap between pauses that covers the whole resumption. Nodes that have missed a release would then offer pauses at alternating times, and a snapshot could fail every round.
So a new pause ends the schedule, and back-to-back snapshots can still cause the burst. `drain_from_the_middle_of_a_pause_resumes_after_a_delay` fails with the factor 0.

## Find 2: paused expiry was invisible

After an interrupted restore, `cluster status` exited with 0, and a new key with a duration of 1 s was still there after 4 s. The pause is permanent. The manual's remedy, to repeat the restore, is refused, because the cluster has keys.
The nodes now report `unfinished-restore`, with an alert, and the manual says to restore into a new cluster.

## The implemented rule

It was argued, not added to the Python model. Let T be a time after all summaries and before all copies. Equal counts mean that every drain in a copy precedes T.

1. An applied or aborted outcome needs every vote. So if it is drained in a copy or logged in a summary, all parts were admitted before T, and each is queued or drained in its copy. "Absent means drained" holds.
2. An attempt with all parts queued has votes that follow from prefixes which the snapshot has, so it gets its true outcome.
3. An omitted attempt must have drained nowhere. If it has drained on key B, then B's summary has its outcome, unless B had forgotten it. B forgets only after all other keys have logged it, before T. The copies then show those logged outcomes and a `drained_timestamp` at or above it. Both cases fail the round.
4. A write that was acknowledged before the start has drained, or it is or follows only attempts of the first summaries. Omitting one of those fails every round.
5. A void outcome changes nothing on any key. One that is logged after an *unclear* answer follows the true outcome in that log, and a part keeps its first.

No breaking schedule was found. The result is closed under the order of each key, but not under a client's own order across keys. The manual called such writes "unrelated", and now defines that.

## Compatibility and the role `read`

`export` through a single reachable endpoint now needs `--no-snapshot`. Users gain whole transactions, and the changelog has the step. 0.3.0's `export` still runs against version 5.
Its `backup` of a cluster with a deadline, and its `restore` of a new backup, are refused without effect, but the message says "malformed" and does not name the release.

A `read` token cannot take a backup. It can pause draining, and by reading the code it sees queued request IDs. It can also open copies and not read them: an administrator's backup then failed after 21 s as overloaded.
Staggered pauses on all nodes did not fail three backups of a small cluster. `docs/security.md` now states these abilities.

## Changed tests

| Change | Verdict |
|---|---|
| A restore on a queue expects `Cancelled` | As strict: an exact status |
| `check_request_records` by key and ID, without queued keys, `IdMismatch` and removable legs | As strict without transactions, except that an `IdMismatch` answer, which has no record of its own, is skipped. Snapshots check the queued keys. |
| `check_single_history` skips parts; salvage checks skip dependent keys | Both concern only transactions. The reported keys are outside the promise. |
| `formats.rs` | Mechanical |
| The two unit tests of `DrainPause`, by this review | The same times and expectations, through `allows_drain` |

## Not tried

More than five nodes; more than 8,000 bookings/s; damaged directories with transactions; an export through a proxy; removals of request IDs during a snapshot; retries with IDs that have a lifetime.

## Fault model

Both rows on salvages were read, not tested. An older copy has the bytes of a node that stopped then, and a minority's log is the same whether or not the others later reordered it.
So the executions are indistinguishable, and the default in each case is status 1 or a refusal. The row on copies of a cluster was not reviewed.
