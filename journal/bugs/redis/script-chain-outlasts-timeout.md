# The outcome of a script with many conflicts could never be learned

Found by an independent test of the clients, by a model.

**Symptom.** A script under `ONCE` applied in Virginia after 3 s of conflicts. On the idle cluster, every retry and `RESOLVE` through Sydney got `UNKNOWN`, and `epochkv resolve` refused the ID.

**Cause.** Each conflict added a derived ID. A retry followed one link per round trip, within one timeout, and kept no progress.

**Fix.** At cluster version 6 a conflict keeps the ID; see [the design](../../script-request-records.md). For a stored chain, 18 concurrent reads find the leading digit of its length in base 4, so 4,000 links take at most six rounds.
While a replica runs 0.4.0 those reads find nothing, and the search takes two round trips for each link. gRPC still refuses the ID of a stored chain, and names `RESOLVE`.

## Record

- Class: B
- State: Fixed
- Test: `long_stored_chain_is_resolved_and_retried_in_a_few_round_trips`
- Cost of the fix: During a rolling upgrade, one more round trip for each link
