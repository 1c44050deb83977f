# Rolling back the partial transactions of a salvage

A salvage of directories from different moments was refused, and with `--accept-data-loss` it restored partial transactions. [No general repair exists](one-history.md#why-a-salvage-cannot-always-repair-them).
An independent test, by a model, found that the later copies usually still contain the earlier log, and proposed to replay it.
The result is `--roll-back-partial-transactions`, which is [off by default](#why-it-is-off-by-default).

## Options

| Option | Result |
|---|---|
| Replay again, and skip a key's commands from its first partial attempt on | Rejected by reasoning. A skipped write changes which tombstones a range purges, and so the version floor and the timestamp floor of its other keys. Their logged outcomes would then not fit. |
| Void only the attempts, and keep the single-key writes behind them | Rejected. Those writes have had results that depend on the voided attempt, such as a bounded addition. |
| Cut all ranges at one timestamp | Rejected. An idle range does not show when it was copied, and unrelated keys would lose writes. |
| Record undo logs in every salvage | Rejected. They take memory, and a complete salvage must not change. |
| **Replay unchanged with undo logs, after the checksum has failed** | Chosen. Each key keeps a prefix of its history, without the attempts that every salvage voids. |

Whether a key has a part that is in no log is decided by its range's highest drained attempt at the snapshot. The key's own timestamp would be exact, but needs all keys of all ranges in memory. A wrong guess
leaves the checksum above 0, and the salvage is then reported as before.

## Why it is off by default

Commit 44cb95fd made the rollback the default. An independent test of salvage, by a model, then ran the main use of the command: a range loses two disks, its survivor lags, and the other ranges serve until the operator stops them.
[The rollback discarded the writes of intact ranges](bugs/salvage/salvage-rollback-discards-intact-ranges.md). With about 15 s between the loss and the stop, on 9 nodes with 3 replicas and 15 with 5:

| Acknowledged writes | 544 | 537 | 958 | 717 | 870 | 915 |
|---|---|---|---|---|---|---|
| Lost without the rollback | 46 | 20 | 35 | 24 | 26 | 62 |
| Lost with it | 278 | 274 | 618 | 292 | 574 | 534 |

| Option | Result |
|---|---|
| Roll back by default only if every range has a majority of its directories | Rejected by reasoning. Old copies of a majority still discard everything since, without the operator's consent. |
| Remove the rollback | Rejected. For snapshots that are seconds apart it repairs invariants across keys, as the results below show. |
| **A switch that is off by default** | Chosen. Only the operator knows whether whole transactions or the latest writes matter more, and can salvage both ways. |

The report counts the reverted keys. It does not count the discarded writes, because the undo logs have only request records, which also describe failed writes.

## Results

These are of commit 44cb95fd, and were not measured again after [attempts without an effect stopped cutting keys](bugs/salvage/salvage-rollback-discards-behind-void-attempt.md).
Real processes ran four clients with bookings and bounded transfers on eight ranges, and each node was paused and copied in turn. Both executables salvaged the same copies, and the results were restored.
The accounts must add up to 80. No booking that was acknowledged before the first copy was lost. The machine was shared, so the times are rough.

| Nodes, protocol, gap between copies, value size | Before: seats taken / bookings, accounts | After | Reverted keys | Salvage, before and after |
|---|---|---|---|---|
| 10, `multi-paxos`, 0.6 s, 1 B | 536 / 419, 93 | 331 / 331, 80 | 116 | 0.4 s, 0.8 s |
| 10, `leaderless`, 0.6 s, 1 B | 385 / 310, 77 | 248 / 248, 80 | 83 | 0.6 s, 0.9 s |
| 12, `leaderless`, 0.3 s, 1 B | 279 / 264, 80 | 166 / 166, 80 | 136 | 0.3 s, 0.8 s |
| 10, automatic, 0.6 s, 1 B | 513 / 409, 123 | 328 / 328, 80 | 105 | 0.4 s, 0.9 s |
| The same, with shorter pauses between requests | 615 / 485, 54 | 412 / 412, 80 | 112 | 0.6 s, 1.5 s |
| 9, automatic, 0.1 s, 1 B | 327 / 327, 93 | 308 / 308, 80 | 26 | 0.3 s, 0.7 s |
| 10, automatic, 2 s, 1 B | 1,167 / 866, 71 | 603 / 603, 80 | 295 | 0.8 s, 2.2 s |
| 10, automatic, 0.6 s, 20 kB | 503 / 388, 112 | 315 / 315, 80 | 106 | 1.2 s, 2.9 s |
| 10, automatic, 0.6 s, 50 kB | 591 / 441, 97 | 345 / 345, 80 | 138 | 2.8 s, 4.9 s |
| 5, automatic, 0.3 s, 1 B | Complete | The same | | 0.2 s, 0.2 s |
| 10, `leaderless-timestamp`, 0.3 s, 1 B | 452 / 370, 82 | 343 / 343, 80 | 65 | 0.4 s, 1.1 s |
| 10, automatic, 0.6 s, 400 kB | 476 / 357, 80 | 265 / 265, 80 | 119 | 7.2 s, 15.6 s |
| 10, automatic, 0.6 s, 100 kB, with a `max_log_bytes` of 4 MiB to force checkpoints | 559 / 452, 58 | The same, and reported as partial | | 1.0 s, 2.0 s |

Up to 40 keys that are not reverted differ from the earlier result. The undo logs show the outcomes of attempts that other keys have forgotten, and which were therefore voided before.

## Wrong guesses

- **Whole transactions are always worth the later writes.** All runs above had copies at most 2 s apart per node, and none had a lost majority.
- **An attempt without an outcome may have been applied, so its keys must be cut.** It may also never have been admitted, and be arbitrarily old.
- **A checksum of 0 proves any result.** A merged store has neither a checksum nor a drained timestamp, so its parts look absent. Reverting their other keys would give 0, and leave those parts applied.
  The same holds for a damaged snapshot, and for a store of which only some keys are used. Such stores have no undo log, and that prevents the rollback.
- **The checksum finds every partial transaction.** A queued attempt without one of its parts counts as void. A later attempt on that key may be applied by a retained outcome, and then fails its bound. It had no effect there,
  but counted in the checksum, so the salvage had status 0. The salvage now also checks the vote of each applied part.

## Cost

Such a salvage reads the directories twice as often. It discards acknowledged writes that the directories hold, and lists their keys. On a hot key that is everything since the earliest copy, however old that is.
A running node tests one pointer per request record and per drain.
