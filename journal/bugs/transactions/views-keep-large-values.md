# Transactions that return no value keep a second copy of each key's large value

Open. Found by an independent test of the memory bound, by a model.

**Symptom.** One node with D = 1 GiB holds 960 values of 1 MiB. Transactions that change the deadlines of all of them take it to 3,600 MiB, above its bound of 3,272. Single requests reach 1,259 MiB.

**Cause** (read, not traced). The view of a queue shares the key's value with the store. A new timestamp or deadline rewrites the key's record, and the view then keeps the old bytes until the drain. Neither the part's reservation nor the unsettled bytes count them.

| Option | Why it was not taken |
|---|---|
| Share the value among the evaluations | They do already. The copy is the rewritten record. |
| Make every part reserve the stored value | The proposer would read its store for every part, or each transaction on a value above 1 KiB would need a second attempt. The limit on unsettled bytes is also per range. |
| Store a large value apart from its record's header | It changes the pages of the store. Not tried. |

**Test.** `part_counts_the_large_value_that_its_queue_keeps` is the expected failure.

## Record

- Class: B
- State: Open
- Test: `part_counts_the_large_value_that_its_queue_keeps`
