# Views and settlement in the node

The store could queue and drain, but no node voted or proposed a `Settle`, and reads of a key with a queue were refused. The target is 100,000 bookings/s
of three keys on five replicas: 1.5 million parts per second on 32 cores, so about 20 µs per part and replica for everything.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| How a view stays current | Each entry keeps the position after it, and an evaluation builds its evaluator from the predecessor and the entries with the same ID. | The test's two evaluators, restarted at each drain. With a drain per tick, a hot queue would evaluate each entry three more times. |
| How `Release` applies | The events wait, per range, so no message of a view needs a rule. | A release on each vote and answer, and on all that follows from them |
| Which replicas have views | Voters, from the opening of their epoch | Followers too: their records have no `Release`, and replicas can overlap after a missed split. |
| How a key learns that it may forget | The others push `Logged`; inquiries repair losses. | Only inquiries: two messages and two store lookups per pair of keys |
| The `Settle`s of a record | One. It waits 1 s, and forgets in the drain if the legs have logged by then. | Two per key, as designed |
| A hot key's `Settle` | At the next tick after 128 entries | Every 500 ms: a drain of thousands of entries is one long cycle. |
| A stall | The first undecided part is the same for 2 s. | The design's cursor: it passes a part that has voted no, while the drain stays blocked and the queue grows. |

## Bugs that the tests found

The comparison of the view with a full evaluation failed on seed 134. An entry with an *expired* ID stores no record if an earlier entry does, but stores one
once that entry is drained. The view had kept the older evaluation. It now evaluates the entries with a drained ID again.

The simulator found another: a range that switched every second never settled, because each epoch started the delay of a single entry again. A new
epoch now settles at its first tick.

## Cost

`cargo bench -p epochkv-kv --bench queues`: µs per part in the store and the view. The machine had a load average of 25 to 45 from other builds, so compare
only the rows. The first row was measured three times, with 11.8 to 12.5 and 17.1 to 18.9.

| Step | Hot counter | New key |
|---|---|---|
| Encoded entries in a `PackedMap` | 11.8 | 17.3 |
| Decoded entries, encoded only for an export; one write of the key per drain | 6.8 | 10.4 |
| One allocation per entry, summaries in the view, a streaming drain, decoding in place | 5.4 | 8.5 |

The last row's changes were not measured one by one. The profile of real nodes led to them: allocation, `memmove` and reference counts took 25%, because an
entry leaves the cache before its drain.

Five real nodes ran `bookings-alone`, scaled, on four CPUs of that machine. The checker passed in the runs whose output was read for it.

| Rate | Build | CPU per booking | p50 / p99 in ms |
|---|---|---|---|
| 3,500/s | Second row | 474 and 541 µs | 238 / 358 and 278 / 573 |
| 3,500/s | Third row, without decoding in place | 487 and 517 µs | 223 / 304 and 224 / 330 |
| 7,000/s | The same, under `perf` | 361 µs | 394 / 883 |
| 8,000/s | Second row, at a load average of 80 | 326 µs | 27% failed |

So the CPU time of real nodes shows no gain above the noise, and **these runs do not show the target**: it needs about 300 µs per booking, with the clients.
In the 7,000/s profile the store takes 31% (the drain 17%), the views 31%, and evaluation, which is in both, 14%. What remains to try:

- The drain evaluates each entry a third time, and encodes a result that the view has already encoded.
- The views run on the core thread, while the store's part can run in tasks.
- A `Settle` gets no prefetch of its queue or of its entries' request records.
- `Logged` goes to every replica, although only the coordinator uses it. A route does not name the coordinator.

## Mutants

The simulator catches all eleven of `transaction_views.toml`. Ignoring the `Release` survived 100 seeds and two sweeps of crashes, in which the closing
always kept the part, so its script asserts the rule itself: no answer before the sync. A twelfth mutant, which answers inquiries before the sync, survived
240 seeds and the scripts. It needs a dropped `Settle`, a forgetting key and the loss of all votes. That rule rests on the safety model alone.
