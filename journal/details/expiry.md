# Expiry and holds

A key can have a deadline, and a *hold* is a key with a deadline that has taken units from counters, its *legs*. Both need cluster version 5.
The store's rules are in `crates/kv/src/lifetime/`, and the timer is in `crates/node/src/expiry/`.

**No command reads a clock.** The node that takes a request converts its duration into a deadline. A key stays present until a logged command deletes it, so all replicas agree,
no key reappears, and a transaction sees one state of it.

## State

| Lifetime of a key record | Value | Content |
|---|---|---|
| Unlimited | Any or none | |
| Expiring | Any | The deadline in Unix milliseconds, and the granted duration, which limits the reported remaining time |
| Hold | The hold's ID and its legs | The same |
| Ended hold | None | Whether it was confirmed, released or expired, and a hash of its ID. A later write or the purge of the tombstone removes it. |

A put or a delete removes a deadline, and an add keeps it. Every plain write to a hold fails with `KeyIsHold`. That is decided at execution, also in a key's queue, because a proposer's store lags.

Each store has an index of its keys by deadline. It is derived from the key records whenever one is written or loaded, so chunks, deltas and digests do not have it. It counts towards the memory limit.

## Holds

| Request | Runs as | Condition |
|---|---|---|
| Create | A transaction: create the key, and reserve each leg | The key is absent, and every leg has the units |
| Confirm | A write, or an operation of the client's transaction | The key is the hold with this ID |
| Extend | A write, which moves the deadline forward by at least 1 ms | The same |
| Release | A read of the legs, and then a transaction: delete the key, and add to each leg | The same, and the hold is the one that was read |
| Expire | The same transaction, from the timer | The same, and the deadline has not moved |

Only one command can end a hold, so its units return at most once. The others read the cause from the tombstone. A confirmation after the deadline succeeds if it precedes the expiry.
A return skips a leg that has been deleted or is no counter.

The fingerprint of a request omits what the node adds: the computed deadline, and the legs of a release. So a retry of a release, whose read finds no hold, runs as a transaction on that key alone and gets the stored result.

The bookings behind a return to a sold-out leg cannot vote until it is decided, so scattered returns would serialize them. The origin therefore gives every expiry, and a release on such a leg, a stamp that is a multiple of 50 ms.

## Time

A duration starts when the request arrives, at the later of two times:

- The time that a majority of the clocks has not passed, plus the longest round trip of their readings.
- The node's own wall clock, without the lead that it has had over the readings for 5 s. Readings lag after a virtual machine was stopped, and while delayed frames arrive.

The timer uses the time that a majority has reached, without a forward jump that has not settled. So nothing expires early while most clocks are right, and a restart or a switch extends nothing.
A node refuses to set a deadline until a majority of the clocks agrees within 15 s, and while the second time is over 15 s ahead of the first.

| Clock fault | Effect |
|---|---|
| The clock of the request's node has stepped forward within the last 5 s | The key lasts longer by that step, at most 15 s. |
| The request's node was stopped together with its wall clock, and has no new readings yet | The deadline is earlier by that stop, and the replicas [measure the duration](#measured-durations). |
| Most clocks are wrong | Deadlines follow them. One that was set while they were an hour ahead lasts an hour longer. |

## Measured durations

Only a round trip could show a node that both of its clocks have stopped, and a write with a deadline does not wait for one. So each replica measures a duration on its monotonic clock, from the time at
which it appends the command. After 2 s it drops a measurement that ends within 50 ms of the deadline, and no expiry starts in those 50 ms.
A node keeps at most 262,144 measurements, and at that limit drops the one that outlasts its deadline least.
That of an extension belongs to the hold's ID, because an early extension only moves the stored deadline by 1 ms. It does not count if its command has a later deadline than the stored one, as a retry does.

300 ms before a deadline, the responsible member asks the others how long their measurements still run. One answers once it has executed the write, with 0 if it has no measurement.
The expiry starts when the measurements of a majority have ended, and applies only to exactly that deadline. So a minority that has lost its measurements ends nothing early, and one that got the write late extends nothing.
Measurements are volatile: a replica has none after a restart, or if it got the key in a copy, as the suspended node usually does.
So a replica whose measurement outlasts the deadline by over 500 ms asks the members after those 2 s. If the majority's measurements do too, it logs `CorrectDeadline`, which moves exactly that deadline to their end.
The correction keeps the version, stores no request record, and is no event of a watch. A node has at most 256 in flight, and counts `deadline_corrected`. It makes none while the clocks disagree or have just jumped. Without a correction, and without a majority's measurements, the key expires at its early deadline.
A key whose members give no majority of answers within 5 s makes room for others, and is asked about again.

## The timer

A node knows the earliest deadline of each of its replicas, and wakes for the first. For a key with a queue it uses the state in the view, because a snapshot can pause draining for seconds. Without deadlines it does nothing.

- The members of a range divide its overdue keys by hash, without the suspected ones. A key passes to the next member every 5 s, because a member can be unable to act without being suspected. Duplicates have no effect.
- While a key is overdue, the timer runs every 10 ms, and starts up to 256 requests. The delete of a plain key stores no request record.
- Every 250 ms a *sweep* covers all overdue keys, so whatever was lost is repeated. One that reaches the limit continues in the next run. A key whose request was answered is skipped for 500 ms.
- The expiries of holds take the CPU time that clients leave. A node starts with 128 in flight, and adapts that limit so that the processing delay stays at 8 ms, but keeps at least 32.
  From 3 s after the deadline, that target rises by 2 ms per second. So on a cluster without spare CPU time, the units of a mass expiry return late.
- Expiries pass admission control and the memory limit, and use at most a quarter of `max_pending_requests`. That of a hold stores request records for a minute, so it waits while a member of a leg's range has used up its reserve too.

The node's events `key_expired`, `hold_expired`, `expiry_without_effect` and `expiry_failed` count the results.

## Backups

A backup item has the key's lifetime, with its absolute deadline. A restored deadline pauses the timer for its range, because units would return to legs that are still absent.
`restore` resumes every range at its end, and whatever is overdue then expires. After an interrupted restore, expiry stays paused, and the nodes report `unfinished-restore`.
