# Snapshots, and the restore's speed

A backup copied each range at its own moment, and ignored queues. With transactions that splits bookings, and omits acknowledged ones.
[The design](details/snapshots.md) differs from the first plan in two ways. Both came from reasoning, and the first plan was never built.

## Deltas in place of held clones

| Option | Outcome |
|---|---|
| Clone all ranges in one pause, and keep the clones until they are sent | Rejected. Under random writes a clone soon owns every page, so a node either doubles its memory or abandons the backup, each time. A node's failure restarts everything. |
| Each replica keeps before-images of the keys that change after a cut | Rejected. It grows with the backup's duration, and needs hooks in every drain. |
| Nodes write their clones to temporary files | Rejected. It competes with the log for disk space. |
| **A full pass, and then rounds of deltas until one is consistent** | Chosen. Nodes keep no state, memory follows the write rate, and a failed round is the next one's base. An incremental backup is such a round. |

It costs a rewrite of the changed files, and one more read per range. Without transactions the first round succeeds: 3,000,000 keys took 1.04 s to export, against 0.96 s by scans (15 nodes, one run each).

## Omission in place of a cut

The first plan cut all queues at the highest admitted timestamp, and started again if an attempt below it lacked a part. At 100,000 bookings/s some part is always late or refused,
and after a reboot an idle range can hold a timestamp far above the clock, so that the cut excludes nothing. Now an attempt that the copies do not decide is omitted, with whatever follows it on its keys.
A round fails only if that could omit an acknowledged write or a drained attempt.

The hard case was a part that is in no queue: it has drained, or it has not arrived. The key's timestamp would tell, but the command does not have it.
Sending timestamps with every record, a third read, and a pause of forgetting were all considered. It suffices that the *first* read lists the logged and retained outcomes:
such an attempt was admitted everywhere before any copy started. One schedule remains ambiguous, in which a key forgets the outcome between two first reads, and it fails the round.

## Evidence

The changed rule was checked on the real stores instead of in the Python model: 150 seeds of `kv/tests/transactions` give about 4,400 snapshots, 2,500 of them with queues, and 11,000 failed rounds.
Seven of its eight mutants fail within 28 seeds. `snapshot-omits-forgotten-attempt` survived, and has a scripted test. The five mutants of salvages have examples.
The process tests fail if the first round is always accepted, if the effects of queues are dropped, if expiry resumes early, or if it never does.

All runs were on a machine with a load average of at least 35 from other work, so their times are upper bounds. The load was `bookings-alone` with 1,000,000 keys.

| Nodes | Bookings/s | Rounds | Backup | Queued entries, and their evaluation | Bookings meanwhile |
|---|---|---|---|---|---|
| 5 | 1,500 | 2 | 5.3 s | 6,400 in 0.06 s | p99 of 240 to 256 ms in every sampled second, with and without snapshots |
| 5 | 8,000 | 2 | 11 s | 54,000 in 0.5 s | p99 rose from 350 ms to over 3 s, and some failed. A second run collapsed before its first snapshot, so the cause is not established. |
| 10 | 20,000 | 2 | 17 s | 236,000 in 1.0 s | Overloaded before the backup |
| 15 | 15,000 | | Failed: no majority confirmed a range | | Most failed from before the first snapshot on, while the load average rose to 167. One of three exports succeeded. |

Every snapshot that succeeded needed exactly two rounds, also on the overloaded clusters. 100,000 bookings/s were not measured. A pause defers about 1.5 s of drains, which then run together; near its capacity a node may notice that.

## Exports of deadlines and holds

A hold's value imported as a plain key would never return its units. Refusing such an export would make it useless on any cluster with holds, and omitting the keys loses data.
So the export marks them in a further field, and the import refuses that field.

## The restore's speed

The target was 1,000,000 records/s, and it is missed. 6,000,000 records took 18.7 s on 15 nodes with five replicas, or 320,000/s.

| Phase | Seconds | |
|---|---|---|
| Checking the files | 1.6 to 2.2 | Now in parallel: `restore --dry-run` fell from 1.95, 1.78 and 1.80 s to 0.94, 0.56 and 0.54 s |
| Version floor, expiry floor, splits | 4.6 to 5.1 | Round trips and switches, independent of the size |
| Writing | About 11 | 20 µs of node CPU time per record, and 6 µs in the command |
| Verification, after any repeated attempt | 9 to 10, on the loaded machine | Absent from the 18.7 s |

The nodes' profile is flat: 13% page faults, 12% `memmove`, and no other function above 3%. That is the ordinary cost of a write, so 1,000,000 records/s need 26 cores.
Six clients with a window of 1,000,000 wrote in 16 s against 37 s, but in single runs at a load average of 50, where the unchanged code had taken 11 s on the idle machine. That shows nothing, and was not kept.
The remedy is a command with many records. Leaderless protocols order per key, so it must execute at a closing or only under a leader. It was not built.
