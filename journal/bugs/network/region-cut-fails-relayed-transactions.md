# Above 48 nodes, a cut between two regions failed most transactions of one

Found by an independent test of the core, by a model.

**Symptom.** With three replicas, and a region without one cut off from the nearest replica, over half of its multi-key commands timed out. No single-key command did.

**Cause.** The origin chose the nearest proposer again after each loss, and most detours led to a neighbor with the same cut.

**Fix.** A proposer without a shortest path comes last, and the second detour leaves the region. See [Detours](../../transaction-routing.md).

**Cost.** With a leader behind the cut, the messages pass a third region.

**Test.** `transactions_pass_a_partition_between_two_regions`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `transactions_pass_a_partition_between_two_regions`
