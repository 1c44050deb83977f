# An incomplete salvage takes a key and its request records from different histories

**Found by** an independent test of simulator seeds, by a model.

**Symptom.** In three seeds with damaged snapshots, a key had an acknowledged write whose record said `Cancelled` or `Overflow`, so its client could repeat it. In a fourth, two applied writes had one version.

**Cause.** A snapshot that has lost its log entries keeps their effects. The other source executed those commands in another order. The merge took each key from the higher version, but each record from the first state that had it.

**Fix.** The state that supplies a key also supplies its records. The other state's further records are stored as expired if the two disagree on that key. So is a result without effect if the salvage has chosen an order
itself, and the later state may have lost records.

**Cost.** A retry of such a request learns no outcome. Expiring every result without effect beside lost records was the first attempt, and would have discarded true results of one history.

## Record

- Class: A
- State: Fixed
- Test: `merge_of_two_orders_takes_the_results_of_the_state_that_supplies_the_key`, `merge_has_no_applied_write_that_its_key_lacks`, `merge_does_not_deny_a_write_by_a_tentative_order`
