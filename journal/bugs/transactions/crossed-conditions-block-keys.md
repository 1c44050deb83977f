# One burst of crossed conditions or transfers blocked its keys for minutes

Found by an independent test of the limits, by a model. 0.4.0 has it too.

**Symptom.** On 15 nodes, 6,000 transactions with a conditional put on one of six keys and a plain put on another left 5,007 outcomes unknown, and the keys unreadable for 35 s. Transfers between low balances took 15 s, and a cluster with one replica 198 s.

**Cause.** The origin limited only transactions with conditions on two shared keys. One condition suffices for a chain if it is not always on the same key. Bounded additions had no limit before a proposer's refusal, which comes too late for a burst.

**Fix.** The limit covers each transaction that [links two waits](../../chain-detection.md). The finder's script now reads the keys after 5.3 s, and 4.6 s with transfers or its control (one run each). Those times include its wait of up to 4 s for the burst's answers. 33, 20 and 8 outcomes were unknown.

**Cost.** A sudden burst of transfers in both directions between the same counters has a slow start, also far from their bounds: 210 instead of 88 ms for 3,000 in the simulator.

**Remaining case.** An origin cannot see a chain whose halves come through different origins, and does not look for one that alternates between conditions and bounds, or between two bounds. The options for these would also limit bookings, and were not built.

## Record

- Class: B
- State: Partly fixed after 0.4.0
- Test: `burst_of_crossed_conditions_keeps_its_keys_available`, `burst_of_transfers_between_low_balances_keeps_its_keys_available`; `burst_of_conditions_that_cross_only_between_origins_keeps_its_keys_available` (expected to fail)
