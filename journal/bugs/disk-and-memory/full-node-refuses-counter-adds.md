# A full node refused the default add on an existing counter

FC7. An independent test of the disks, by a model, found it.

**Symptom.** One full replica refused `INCRBY`, `INCREX` and `epochkv add` on existing counters, although docs/memory.md promises them with an ID that expires.

**Cause.** `Command::may_grow_data` judged by the flag `if_present`, which no Redis command sets.

**Fix.** It also accepts an add whose key has a value at the proposing replica. After a concurrent delete, such an add creates the counter again in place of the tombstone.

**Test.** `full_node_accepts_an_add_only_to_an_existing_counter_and_with_an_id_that_expires` (`crates/node/tests/durability/disk_space.rs`) fails without the fix.

**Cost.** One lookup per add, only while a replica is full.

## Record

- Class: C
- State: Fixed
- Test: `full_node_accepts_an_add_only_to_an_existing_counter_and_with_an_id_that_expires`
- Cost of the fix: One lookup per add, only while a replica is full
- ID in the customer's list: FC7
