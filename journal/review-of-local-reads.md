# Review of local reads

No stale or regressing read in six runs. Tester: `treads`, a model. Executable: CI's release build of 02:00 (checkout at 9e6c3ab9).

## Runs

`epochkv dev --nodes 10 --set reads=bounded-clock --set max_clock_error_us=1000`, three clusters at a time on six CPUs of a loaded machine.
Each node had four Redis clients with a 2 s timeout: one for `SET`, `MSET` and `MGET`, two for `GET` on six keys, and one for `SCAN` of an insert-only prefix.

| Run | Gets | Scans | Writes | Transactions | No answer | Gets and scans below 40 ms | Violations |
|---|---|---|---|---|---|---|---|
| faults | 54,676 | 7,638 | 1,585 | 799 | 50 | 60,324 | 0 |
| both | 45,766 | 6,243 | 1,496 | 779 | 48 | 49,386 | 0 |
| changes | 53,744 | 7,099 | 1,700 | 845 | 30 | 58,871 | 0 |
| 1 | 83,544 | 11,753 | 2,648 | 1,364 | 25 | 91,791 | 0 |
| 2 | 68,874 | 9,973 | 2,322 | 1,123 | 58 | 71,215 | 0 |
| 3 | 77,663 | 10,725 | 2,427 | 1,082 | 110 | 84,272 | 0 |
| Total | 384,267 | 53,431 | 12,178 | 5,992 | 321 | 415,859 | 0 |

- `faults` (70 s): isolation, pause and kill with restart, each of a node and of a region, and one-way cuts.
- `changes` (70 s): splits, pins to `multi-paxos` and `leaderless`, unpins, a drain, and two isolations of a region. `both` combines the range changes with the faults of `faults`.
- Seeds 1 to 3 (120 s each): similar range changes under random faults of 0.3 to 3 s: 18 pauses, 13 isolations of one or two regions, 12 kills, 8 stops, 11 slow disks, 8 times 30% loss and 6 times a 900 ms round trip for a region, and 4 cuts of a node's inbound links from other regions.

Every fault command and range change succeeded, and no log has a panic. Each unanswered request was a client timeout or a closed connection; none got an error reply.

## Checker

It checks each key for linearizability (unique values, the zone test), including its parts of `MSET` and `MGET`. An unanswered write may take effect at any later time.
A scan must contain each key that was acknowledged or scanned before it began, and none whose write began after it ended.

The checker can fail. Shifting node 9's recorded reads 100 ms later gives 1,061 to 2,027 violations a run for gets and 343 to 763 for scans. A 20 ms shift of its gets gives 195 to 294 (seeds 1 to 3).
These controls alter the history; no faulty server was run.

## Locality

The get p50 was 2.2 to 4.0 ms, and the shortest round trip between regions is 86 ms. At the end of each run, all ten nodes had `epochkv_local_reads 1`.
`local_read` was 612 to 17,997 per node since its last start. It was absent on the drained node in seeds 2 and 3, which holds no replica.

## Finds

None.

## Not tried

- Wrong or stepping clocks, chrony and ClockBound: all nodes shared one clock, so clock error and conflict detection are untested.
- Serializability across keys, and the guide's claim that a get sees a transaction that was seen on another key.
- Values in scans, gRPC, deletes, expiry, counters, holds, wiped disks, the first read after 10 s without one, and a rolling change of `reads`.
- The change's code, altered tests and fault-model arguments.

The harnesses are not part of the project.
