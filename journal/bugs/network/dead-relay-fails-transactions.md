# Above 48 nodes, one dead relay failed transactions on healthy ranges

Found by an independent test of large clusters, by a model.

**Symptom.** Every 15.6 s, the transactions of four nodes failed for 4 s. A dead replica did the same to the reports for its region, and a cut link between a relay and the leader failed all of them.

**Cause.** A detour went to any neighbor. Those in other regions have the same dead relay, and passed the message among each other until its hops were used. A relay dropped a message to a target that it suspected.

**Fix.** The first detour stays in the own region, and a relay bypasses a suspected link. See [Detours](../../transaction-routing.md).

**Cost.** A path may have six links instead of four.

**Test.** `transactions_pass_a_dead_relay`, `reports_reach_the_region_of_a_dead_replica`, `transactions_pass_a_cut_link_between_a_relay_and_the_leader`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `transactions_pass_a_dead_relay`
