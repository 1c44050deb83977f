# Review of transactions, holds and expiry

By a model that wrote none of this code, from the issue and the manual. It then fixed two finds, and nobody else has checked those fixes.

## Recordings

Clients book 1 to 3 legs, cancel, hold, confirm, release, extend, read, run write skew and set deadlines, through raw gRPC at random nodes. Calls have
deadlines of 0.15 to 12 s, concurrent duplicates, racing resolves, and retries through other nodes. At the end every request is resolved on every key.

| | Count |
|---|---|
| Rounds, of 100 to 150 s, on 6 to 10 processes | 13: nine at 5d70abe1, one at 2dd993b7, and three with the measured durations, the last at 38b65d10 |
| Writes; reads | 125,615; 71,979 |
| Applied bookings; sold-out answers; attempts with an unknown outcome; writes that were only refused | 26,536; 34,954; 51,155; 465 |
| Holds confirmed; released; expired | 2,641; 3,503; 3,867 |
| Kills of some nodes; of all; stops; emptied nodes; pauses | 51; 25; 20; 18; 25 |
| Isolations; one-way cuts; slow disks; packet loss | 23; 115; 23; 19 |
| Pins; splits; drains; additions | 311; 96; 27; 21 |
| Epochs in Multi-Paxos; dependency order; timestamp order | 2,515; 762; 3,068 |
| Violations | 0 |

| Promise | Check |
|---|---|
| All or none, at most once | Each transaction adds 1 to its own marker, and all its keys resolve to one outcome. |
| A refusal, an abort or a cancellation has no effect, and a retry has the original result | Every answer is compared with the resolved results. |
| No oversold leg, no leaked unit, no second return | Each leg's chain of versions and values, and its final value and version |
| Sold out only if true | The stored counter, and a lower bound from the clients' times |
| A read of several keys sees whole transactions | In 9,845 reads, legs plus sold units plus present holds equal the capacity. |
| Serializable, and linearizable per key | The version orders have no cycle, and each follows real time from a transaction's first observation on any key. |
| A hold ends once, and nothing expires early or reappears | The clients' monotonic times. No hold remains at the end. |
| Replicas are equal | `cluster verify` after each round |

The checker shares no code with `history_checker`. It detected each of 13 changes to a passing record, one for each main check. The first round also reported the
expected `stalled-key` log lines as errors; the recorder has ignored lines about a named problem since.

## As a new user

- The guides' command-line and Python examples work. About 110 malformed or oversized inputs through the command line, Python and raw gRPC got a quick, clear answer.
- With a range without a majority, in each protocol, the status and the metric name the waiting key and the range. Other keys serve, and the totals agree afterwards.
  3,000 overdue holds on that range delayed no other expiry.
- In a rolling upgrade from 0.3.0 under load, each new call was refused without effect until version 5, and then worked with the same request ID. The totals agreed.

## Finds

| Find | State |
|---|---|
| After a pause that stops both clocks of a node, its deadlines are early by the pause. A 10 s key lasted 0.8 s. | Fixed, with limits; see below. |
| With an exhausted reserve, a read of several keys was refused as full. | Fixed for present keys. `full_node_bounds_the_records_of_deletes_and_still_accepts_one_that_frees_memory` failed before. |
| A read of several keys stores a tombstone for each absent one, although it needs only the read role. 289 reads of 16 absent keys of 1 kB filled a node of 4 MiB, which refused writes at each probe in 36 s. | Open, and documented |
| A stalled key's refusal says that its range has no majority, which is false. | Open. `cluster status` is right. |
| `resolve` of an aborted transaction prints `leg/1\t6`: an escaped tab, and a counter that never existed. | Open |
| The 0.3.0 command line reports a `put` on a hold as unknown, after its timeout. | Open. It has no effect. |
| In Python an aborted result is truthy. | [Fixed](bugs/clients/python-failed-result-is-true.md). |

## The early deadline

The author had noted it by reasoning, and the guide denied it. In the simulator, with stops of 2.5, 8 and 20 s, all 12 requests up to 200 ms after the resume expired early, and none from 600 ms on.

| Option | Result |
|---|---|
| The origin confirms its time for each request | Not built. It costs a round trip, a wide-area one with one node per region. |
| The origin repairs the deadline afterwards | Not built. The key may have expired by then. |
| Each replica keeps one lag per second of start times | Not built. One stalled write would extend all keys of that second. |
| Each replica measures each duration, less 500 ms for the transit | Still 130 ms early |
| It measures the whole duration, and uses that only if it ends over 500 ms after the deadline | Chosen. The first absent read is 10 to 12 s after the request, in all protocols. |

The measurement starts at the append, which plain writes and parts share, and which a drain or a replay does not repeat. Without the rule for a replica that has missed
the start, a pause of 3 s extended holds by 3.7 s. The tests of that rule and of extensions each failed without it. No existing test changed, and 600 seeds of `holds` pass.
The rule has no mutant, because no family stops both clocks. Its cost was not measured: each replica decodes a part once more, and reads the header of a plain write.
A pause below 500 ms, or a second fault of a replica, can still shorten a duration. A replica that was cut off can delay its share of the expiries by one turn of 5 s.

## Scenarios

All 22 scenarios on transactions and expiry were compared with the tests, some by the test's name only. Those without a test:

| Scenario | State |
|---|---|
| `EVALSHA` at another node | None, because there are no scripts |
| A switch every 3 s during a hold | Only restarts were tested. Added `hold_ends_at_its_time_through_switches`, which was not seen to fail. |
| Bookings keep their latency while a rush of holds expires | The return of 300 holds is tested. The latency is a benchmark's subject. |
| An expiry is dropped under overload or in a switch | `lost_expiry_is_repeated` dropped it by a partition only. `expiry_of_a_hold_that_a_switch_drops_is_repeated` and its variant for a key were added later; both fail if a switch restarts no request. |

## Changed tests

| Test | Verdict |
|---|---|
| `minority_of_wrong_clocks_changes_no_deadline` (948fb71c) | Weakened: its requests moved 3 s later, past the window in which a clock step now extends a deadline. The original timing is back in `recent_clock_step_never_shortens_a_deadline_and_extends_it_by_at_most_the_step`, with the new rule. It fails without the limit of 15 s. |
| `lost_expiry_is_repeated` (30844cbe) | Stricter: a longer partition, and the same 5 s to recover. |
| `key_with_a_queue_refuses_a_restore_and_reports_no_queued_id_as_expired` | As strict, for the new status |
| `test_voyage.py` | The saga's tests went with the saga. Their replacements demand exact totals at each kill, and a complete sale. |
| `handover_refuses_streams_and_serves_unary_calls` | As strict, for the new rule |

The new rows of the fault model concern imports, copies, salvage and go-redis, and none concerns this subject.

## Not tried

Clock faults, power loss and damaged files on real processes; TLS; the Redis protocol; the Rust examples; backups; removals of request IDs; more than 200 actions per second under faults; latencies.
