# Reads of absent keys

## Problem

A read part raised its key's timestamp, and for an absent key that needed a tombstone. 289 reads of 16 absent keys of 1 kB filled a node of 4 MiB ([the review](review-of-bookings.md)).
The timestamp is necessary: without it, a lower transaction that is logged after the read on this key, and before it on another, is seen in half.

## Options

| Option | Result |
|---|---|
| One timestamp per range | Replicas diverge in dependency order, which orders only the commands of one key hash. |
| Coarser key hashes, with a timestamp per bucket | False conflicts for single-key writes |
| Read the absent keys again after the first round | A second round trip. It also misses an undecided add below an early vote. |
| Remove each entry by a `Settle` | A second log entry per absent key, and the removal needs a floor that delayed parts still see. |
| Remove entries with the horizon, like request records | A proposer with a later horizon need not have executed the read. The horizon command would have to carry a timestamp. |
| **An entry per key hash, merged into the range's floor at each closing** | Chosen. The key hash is the unit of ordering, and all replicas agree at a closing. |

An entry has 32 bytes whatever the key's size, is no data, and has its own limit, which refuses only reads. The cost is one closing per 120,000 distinct absent keys of a range, or one per minute.
In the two protocols with a total order, the floor could be raised at once. That second mechanism was not built.

`reads_of_absent_keys_store_no_data` failed before the change.
