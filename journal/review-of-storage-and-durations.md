# Review of increments and of confirmed durations

An independent test of [incremental checkpoints](incremental-checkpoints.md) and of [confirmed durations](confirmed-durations.md), on `4b2ce330`.

## Increments: no find

Ten threads each owned their keys and retried every write with its ID until its outcome was known, so the expected state was exact. Eight more ran holds and keys with short durations.
Clusters had 1, 3 or 4 nodes, a `max_log_bytes` of 1 to 4 MiB, and in about half of the rounds frequent tombstone purges. Half of the stops waited until a snapshot file grew.
The checks: each read, each write's `was_present`, `cluster verify` after each fault, a final scan, the legs of the holds, and no report of damage on an intact directory. One altered expected value made the scan fail.

| What | Count |
|---|---|
| Rounds of 60 to 120 s, of which three upgraded from 0.3.0 under load | 18 |
| Acknowledged puts, deletes and transactions | 637,193 |
| Increments, at least | 13,870 |
| Faults: kills of one or all nodes, also in a split, a start or a catch-up; pauses; SIGTERM; emptied directories; damage; pins | 196 |
| Damaged snapshot files: flipped bits, cuts, zeroed trailers and sectors, appended bytes | 104 |
| Salvages with status 0, each restored and compared | 39 |
| Salvages with status 1, all of a damaged single replica; their content was not compared | 36 |
| Timed expiries, none early | 5,339 |

Two rounds had values of up to 300 kB. In all, the limit on writes was counted 33 times. In `d057b3ea`, `last_copies.rs` only became reusable, and the storage test lost an assertion on a return value that was removed.
Not tried: power loss, which only the simulator has; a full disk; files near 64 MiB.

## Durations: four finds

| Find | Evidence | Result |
|---|---|---|
| The new fault-model row was a bug. The replicas had the evidence, and did not store it. | A suspension of 8 s, a hold of 30 s, and a rolling restart: it expired 8 s early. | [Corrected in the log](#the-correction), with a smaller remainder. The row is removed. |
| A retry of an extension restarted its duration. | `retry_of_an_extension_restarts_no_duration`: 19,034 ms instead of 14,000 to 15,000 | Fixed |
| At 262,144 measurements, a node took no new one. | `limit_keeps_the_measurement_of_an_early_deadline` | It drops the one with the smallest excess. |
| Keys of a range without a majority kept the timer's quota for good. | Five processes with `max_pending_requests = 256`, two of them paused: 12 of 26 keys in healthy ranges were over 3 s late. Afterwards 0 of 26. | They leave after 5 s. **No test in CI covers this.** |

I first claimed that ordinary writes between regions reach the limit of measurements, and the body of `db36c6fc` says so. That was a wrong guess: a deadline already includes the origin's longest round trip. Only late writes stay.

The guide also said that only a late majority delays an expiry. One replica that is 3 s late, with two of five down, delayed a hold by 3.2 s. The sentence is corrected.

### Changed tests

| Test | Verdict |
|---|---|
| `delayed_expiry_leaves_an_extended_hold` | Accepted. The old limit tested the old rule, which ignored 500 ms. Behind the delayed leader every replica appends at least 500 ms late, and must count from then. The limit rose by exactly the injected delay, in that case only. The lower limit and the count of ineffective expiries, which test the rule, are unchanged. |
| `extension_outlasts_a_delayed_expiry_and_never_shortens`, `expiry_deletes_only_a_key_whose_deadline_has_passed` | Stricter |
| `get_min_lifetime_us` | Stricter |
| `15d6e7d0`, no bound on lateness after a seal under load | Accepted. It extends the exception for a switch to one that has begun, and early expiry is still checked. |

### The correction

A replica whose measurement outlasts the deadline by over 500 ms asks the members. If a majority's do too, it logs `CorrectDeadline`, which stores the time that the expiry would have waited for anyway.

| Option | Why not |
|---|---|
| Log the measurement locally | A move or a copy still loses it. |
| Use `SetExpiry` or `ExtendHold` | The version rises, so the owner's compare-and-swap on a lock fails. |
| Correct every excess | Each slightly late write would cause up to one more per replica. |

Existing tests rejected three versions, and none of them was changed:

- With the upper time bound of a new deadline, the delayed hold ended at 17,821 ms.
- With the agreed time, one fast clock in a bare majority moved a deadline by an hour, permanently. A correction now waits until the clocks agree and have not jumped.
- A node that was suspended for 20 s distrusts its time and wastes its turn, so the key expired 5 s late. The node that has corrected a key now expires it out of turn. Other keys still wait for that turn.

On three processes, two were paused for 0.75 s during 40 writes with 20 s. All 40 deadlines moved to 20.86 s, kept version 1, and outlasted a kill of all nodes. A watch saw each put once.
Nobody but its author has tested the correction.

**What remains:** a majority restarts or moves before the correction is logged, about 3 s after the write. No correction follows for an excess of at most 500 ms, or for a write that has not executed 2 s after its append.
`stop_of_both_clocks_shortens_no_hold_although_a_majority_restarts_at_once` is the expected failure.

## Other subjects

| Subject | Result |
|---|---|
| Six SIGTERMs beside 12 generated gRPC clients with `pick_first` and `round_robin` | No failed call, and the slowest took 0.42 s. In the whole run, the counters equalled the 114,623 acknowledged adds. |
| `/healthz` during those six starts, with about 200 MiB | 200 within 30 ms, and then in every poll |
| A node with syncs of 400 ms | Its 8 replicas had moved after 82 s, and returned within 11 s of a restart without the fault. No call failed. |
| A cgroup's memory limit | Not tried. My processes are in a cgroup of the machine's own supervisor, which I left alone. |
