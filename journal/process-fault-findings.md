# Faults on real processes

## The load

The benchmark's generator is open-loop, runs for a fixed time and fails a request after 5 s. On a machine with a load average of 100,
a test built on it would measure the machine. The tests have a closed-loop load of their own, and wait for progress between faults.

The client library hedges and avoids suspected nodes, so it rarely reads from the node that could be stale. Each node therefore also
has a reader that never fails over.

## Findings

| Found by | Finding | Fix |
|---|---|---|
| `write_after_any_restored_version_raises_the_version` | A restore could set a version of `u64::MAX`, which later writes did not raise. | Restored versions above 2^62 are refused. |
| The large switch with the sealer killed | The member that took over opened the old protocol, and sealed again 17 to 64 ms later for the pin. The second switch took 0.6 s. | A recovery carries out an approved pin. The test now requires the target protocol in the direct successor. |
| `majority_stays_bounded_during_a_long_partition` | Once snapshots were paced, a file kept the slow rate from before a burst for seconds. With `max_log_bytes` at 8 MiB, directories grew to 150 to 300 MB instead of 65 to 90 MB. | A file's duration shrinks with `max_log_bytes`. The directories now reach 117 to 143 MB. The limit of 4 s is unchanged at the default. |

The first run of the suite found no wrong answer, lost write or stall.

## Memory during a burst of large writes

`majority_stays_bounded_during_a_long_partition` failed once in CI: a node grew by 227 MB, and the bound is 201 MB (192 MiB). The passing
runs were close to it. The first guess was wrong: that the entries retained for the two isolated members grow with the write rate. Admission
limits them to twice `max_pending_bytes`, 16 MiB in this test. Most of the growth was freed memory, which the allocator keeps for 1 s.

The table has the resident size of the node that takes the writes, which starts at about 33 MB, and the largest data directory.

| Version | Runs | Resident, MB | Directory, MB |
|---|---|---|---|
| `f951e91` | 9 | 187 to 233 | 103 to 172 |
| A progress report after each 1 MiB executed, and no wait before removing a failed member from a large log | 6 | 159 to 216 | 112 to 131 |
| That, with `MIMALLOC_ALLOW_THP=0` | 1 | 136 | 130 |
| That, with `MIMALLOC_PURGE_DELAY=100` | 1 | 134 | 120 |
| That, with `MIMALLOC_PURGE_DELAY=0` | 1 | 89 | 97 |
| The report, a purge on the core thread after each 8 MiB of log, and refusing writes at twice `max_log_bytes` plus 32 MiB | 6 | 124 to 161 | 98 to 115 |
| **The report, and a purge on the frontends' runtime after each 8 MiB of requests and log** | 7 | 117 to 170 | 110 to 129 |

The rows ran one after another, some of them several clusters at once. The earlier report shrinks the directory because a snapshot holds the
retained entries. A shorter purge delay would apply at every rate, and [a longer one saves a core](peak-load-tuning.md) at peak, so the purge
starts only above 32 MiB/s of requests and log, which counts a write twice at its origin. Refusing writes by the size of the log gained little, and would also hit a node that is being rebuilt, whose images
are in its log. It was not committed, and neither was the shorter wait.

## Whether the tests can fail

Three of the simulator's mutants were applied to the real binary. With `marker-is-ignored` and `unverified-disk-counts-as-trusted`
together, all six tests of a rolled-back node with two stale ones failed. `lease-outlives-its-grants` passed every lease test: an
isolated leader gets no reading of the second clock, so it never used its lease. The tests now isolate the leader together with its
nearest node, and `resumed_lease_leader_gives_no_stale_read_in_a_minority` gets a stale read from that mutant.

## Putting 40,000 commands in flight

A burst is not enough: whether it is in flight at the seal depends on the machine's speed. Cut links make it certain, but links are
ordered, so a sealer whose commands are held back also has its seal held back. The sealer therefore reaches one reporter, the kill
comes when that reporter has sealed, and the configuration log is led by a fourth node. The tests delay the first suspicion to 9 s,
half of their `failure_timeout_ms`, so that the pin and not a recovery seals the epoch.

A node refuses requests that have queued for 100 ms, so on a loaded machine it refused 2,000 to 7,700 commands of the burst, and four
tests missed their 60,000. The test sends those again, under new request IDs: with the same ID, a resend would hide an effect of the
refused attempt. It also waits until the victim has admitted both of its groups, because a command that is being resent is not in flight.

With 24 of these tests at once on 32 busy cores, 7 failed: a recovery sealed the epoch before the pin, in the one run whose counters were
read because a starved node had judged itself slow. With 12 at once all passed. The scenario needs that much CPU time.

Only dependency order *drops* reported commands (10,002 to 15,002). The other closings carry everything reported, and lose the 10,000
to 20,000 commands that no survivor has. The test counts both.

## Time until the range serves, with two replicas killed

| Version | After the kill | Runs, and load average |
|---|---|---|
| First | 2.0 to 3.1 s | 9, about 70 |
| A sealer restarts at once when the ballot that rejected it belongs to a suspected node | 2.6 to 3.1 s | 9 on three pairs, 25 to 60 |
| A recovery carries out the pin | 1.5 to 2.9 s | 18, 20 to 40 |

The versions did not alternate and the load differed, so only the removal of the second switch is certain. The second row was a wrong
guess and is not committed: one trace showed a rejected sealer idle for 0.7 s, but the totals did not move.

In the traces of the first version, the first successor opened 1.4 to 2.2 s after the kill: up to 0.8 s to suspect the sealer,
then the seal, the fetch of the commands that only the reporter holds, and the acceptance, at 200 to 300 ms each.

## Mistakes in the audit

`.ci/suites/audit --seed 907 --rounds 2` failed at `8f9086d`: with Virginia and Singapore killed, a read had no result in 90 s. The
store was right. `cluster add 7` had failed because node 7 was down, and the audit then drained node 2, Frankfurt's other node. Its
replicas moved to other regions, as documented, and the kill took three of five replicas of seven ranges. The audit now keeps to one node
until `cluster add` succeeds. The faults, the 90 s and the checks are unchanged, and the seed passes. It no longer moves replicas between regions by accident.

The aborted history also had a `wrong-result`: two reads of `v49228`, without its put. The audit recorded an attempt only when it
returned, and a batch waits for its stalled ranges, so the abort dropped it. The writes numbered 49223 to 49242 are all absent, and
those around them were sent 0.4 s before the reads ended. The logs of three replicas hold that value under the same key, and the
key's history passes with the put added as unknown. Cancelled attempts are now recorded as unknown.

The first five runs with these changes ended at their first fault, because `EPOCHKV_ENDPOINTS` was set. It overrides `--cluster`, so
the audit had split the ranges of another test cluster, and could have drained its nodes. A local run now removes the variable.
