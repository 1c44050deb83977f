# A backup's rounds took a node above its memory bound

**Found by** an independent test of the limits, by a model.

**Symptom.** Three nodes with `max_data_bytes` of 256 MiB held 32 KiB values, under transactions and three or six backups. They peaked at 1,290 to 1,335 MiB, against a bound of 1,284 MiB and 749 MiB without backups.

**Cause.** A node encoded a whole delta before it reserved its size, also if it then refused the call. The other calls waited for that with their clones of the store, which keep every replaced page.
The first message had the value of each queued key, so it could be as large as the range. gRPC copied it once more, and the reservation of a full copy did not count it.

**Fix.** A node encodes at most eight chunks without a reservation. It measures a longer delta without copying a value, and reserves before it continues. A delta that is larger than its store,
because it has a value both in a queue and in a record, is streamed from the clone under the reservation of a full copy. Queues travel in chunks like records, which the client joins.
With six backups, the nodes now peak at 785 and 825 MiB in two runs.

| Option, not built | Objection |
|---|---|
| Reserve the whole store for each delta | A paused round opens all ranges at once, and would be limited to a quarter of the data. |
| Grow the reservation with each chunk | Two large deltas would each take a part of the budget, and refuse each other. |
| Wait for the encoder before the clone | A node would confirm only two copies per round trip. |

**Cost.** A delta above 1 MiB scans its range twice. Each chunk is copied once more, so that its allocation has its exact size. `BackupRequest` and `BackupChunk` each have a new field.

**Remaining.** A client of release 0.4.0, which is served only below cluster version 6, still gets all queues in one message. A call that waits for the encoder still holds its clone without a reservation,
but now waits only for scans and for encodings that fit the budget.

## Record

- Class: B
- State: Fixed
- Test: `concurrent_deltas_of_queued_keys_stay_within_the_budget`
