# The store's part of transactions

A booking spans several keys, and a key's state must stay a function of that key's own commands. So parts queue at their keys, and only a logged `Settle` drains them.
`crates/kv` has all of that. No request proposes a part yet.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Where queues live | A `PackedMap`, which gained the removal of an interval. Clones, chunks, digests and sizes then work as for other tables. | A persistent map from a library needs its own export and accounting. |
| Entry numbers | The last part's attempt and an offset. They never repeat, and an outcome or an inquiry takes one lookup. | A counter needs state per key, and a scan per outcome. |
| A part's result | A `WriteResult` with both `counter` and `previous_value`, which encode the operations' results. Backups and duplicates need nothing new. | A new kind of record, which every filter on request records would have to learn. The reserved status 10 is unused. |
| A key's timestamp | 24 bytes behind a flag. A record without one uses the range's floor. | Copying the floor into each new record |

The design says that an add votes early if its result is the same at both ends of the bounds. With an upper bound that is wrong: it can fail below `min` at one end and above `max`
at the other. The mutant `early-vote-compares-only-the-ends` has that rule.

## Evidence

`kv/tests/transactions/` runs the protocol on real stores, and compares every vote, result and state that a replica reports with a serial execution. Its first seed found that a drain did not
write its results into later entries with the same ID. 5,000 seeds passed before a last change to the frequency and age of purges; CI runs 150. `kv/mutants.toml` has 24 mutants. Three survived until the
test had stalled replicas, paused drains and a check of the timestamp. `last-outcome-wins` needs a rare schedule, so it has an example too.
The test has no snapshots, holds, real-time order, origin replies or removed IDs, and each key has its own store.

| Per part, in µs, without LTO or prefetching | Joining | Outcome, drain and forgetting |
|---|---|---|
| Queues of 1 | 3.4 to 3.8 | 8.4 to 9.1 |
| Queues of 1,000 | 1.6 | 4.7 to 5.0 |

A plain add takes 0.9 µs. This path is not profiled: it allocates per entry, and a drain decodes the whole queue. Forgetting copied a page per outcome at first.

## For the proposer, views and origin

- `Transaction::create_parts`, `encode_part` and `encode_settle` give the payloads. Use the node's first-use payload kind. `find_command` would count a `Settle` for the policy.
  `Transaction::validate_arguments` checks no times, fences or capacity.
- `tests/transactions/replica.rs` is a working view, and `simulation.rs` a coordinator. A view mirrors its `KeyQueue` from `QueueEvent`s, restarts its evaluators at each drain,
  and must add logged outcomes to its knowledge.
- `tentative_result` is a fresh part's result if the others vote yes. A void vote with an `outcome` is a stored result. A queued write has the outcome `Queued(number)`, which the node now drops.
- `StateEvents` only counts events, and has no `Release` per event. `is_blocked` in `execution/mod.rs` refuses reads and copies that depend on a queue; views must replace that.
  `find_result` gives `None` for a queued ID, which must not become a final refusal.
- Every frontend must test `WriteResult::is_part_result` on a resolve, or it shows the encoding as a counter and a value.
- A part's record can have 5 MiB. The store restores it; the message limits of backup and restore are untested. A transaction's reply can have 128 MiB.
- `iter_backup_items`, `merge_states` and `LostRecords` ignore queues. `KeyQueue::drain_entries` takes outside knowledge, but nothing writes such a drain into a snapshot's store yet.
- A restored record on a key with a queue gives `ConditionFailed`, which `restore` takes for "already there". The same holds for a fence's tombstone at the restored version.
- Expiry and holds are not built. Their flags, 0x04 and 0x08, are reserved, and a record with them is rejected.
