# Transactions that return no value keep a second copy of each key's large value

Found by an independent test of the memory bound, by a model.

**Symptom.** One node with D = 1 GiB holds 960 values of 1 MiB. Transactions that change the deadlines of all of them take it to 3,600 MiB, above its bound of 3,272. Single requests reach 1,259 MiB.

**Cause.** A value was part of its key's record, so a new timestamp or deadline copied it into a new page. The view and the queue events shared the old pages until after the next sync, and no limit counted
them. One transaction per key sufficed, because the drains of all keys execute together. A second instance: a view kept its own copy of a value that a transaction had put, for as long as the key had a queue.

**Fix.** The store keeps a value above 4 KiB in a map of its own, and replaces it only by a different one. At a drain, a view exchanges its copy for the store's. Chunks and digests have the same records as before.

| Option | Result |
|---|---|
| Make every part reserve the stored value | Not built. The proposer would read its store for every part, or each transaction on a value above 1 KiB would need a second attempt. |
| Give the view the new page at each rewrite | Not built. The events that wait for a sync would still hold the old pages. |
| **Store a large value apart from its record** | Chosen. |

Peak resident memory in MiB, for `MULTI` with 16 `PEXPIRE`, in three alternating runs. The loaded node takes 1,140. These loads stayed just below the bound before the fix.

| Load | Before | After |
|---|---|---|
| One transaction per key | 2,250, 2,455, 2,333 | 1,213, 1,227, 1,214 |
| Three connections per key, with three transactions each | 2,946, 3,147, 2,724 | 1,236, 1,247, 1,247 |
| Of those 540 transactions, `UNKNOWN` | 171, 130, 140 | 0, 0, 10 |

**Cost.** A large value has a second entry with its key, and takes a second lookup. Two runs of `cargo bench -p epochkv-kv --bench store` on a busy machine put gets, adds, puts and parts of small values
within 6% of before, either way. Only the adds on 2,000 keys differed, with 1.1 and 1.5 µs before and 1.8 and 1.7 µs after, which a quiet machine has yet to check. A view still copies a value of up to 4 KiB.

## Record

- Class: B
- State: Fixed
- Test: `new_timestamps_and_deadlines_do_not_copy_a_large_value`, `view_drops_its_copy_of_a_drained_value`
