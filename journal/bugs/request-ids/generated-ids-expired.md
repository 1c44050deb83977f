# New request IDs were answered as expired

FB7, in part. Found by independent tests of the core and of the clients, by models.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A node with a slow clock answered plain writes with `IDEXPIRED` right after its start. | Until it knows the cluster's time, a frontend generates IDs from its machine's clock. | The node answers such a write with a refusal, which clients retry with a new ID. | `id_from_the_slow_clock_of_a_starting_node_is_not_answered_as_expired` in the simulator's regressions |
| The Python client used its own slow clock for 10 s. | It cached the local time if its node did not know the cluster's. | It asks the other endpoints, keeps its previous reading, and never caches the local time. | `test_node_without_the_time_is_skipped_and_the_local_time_is_not_cached` |
| After a pause of 65 s, the Python client generated expired IDs for 10 s. | A reading's age counted from the end of its call. | It counts from the start, in the Rust client too, and Python asks again for an old answer. | `test_answer_from_before_a_pause_gives_no_old_time` |
| After fast clocks had settled and been corrected, every write of the command line was expired. | Only IDs of 60 s skipped the expired times. | Nodes tell the future expired times with the directory, and both libraries lengthen a lifetime that would end in them. | `command_line_writes_after_clocks_that_were_an_hour_ahead`, `test_lifetime_skips_the_expired_times` |
| An unsettled forward jump took 15 s off every lifetime. | The trusted time followed the jump by the tolerated drift. | It ignores the whole jump. | The two tests in `crates/node/src/wall_clock.rs`, which expected the 15 s |
| Most clocks of one copyset were over 60 s behind, and other copysets answered its nodes' IDs as expired. | Each node counts only its own peers' clocks. | In part: the origin answers an expired ID that has its own present time with a refusal. | `id_with_the_time_of_another_copyset_is_not_answered_as_expired` in the simulator's regressions |

**Rejected.** Counting the overlay's neighbors too needs gossip on links that are otherwise idle; asking for a clock also suspends a node's reports of round trips, which the policy needs.

**Withdrawn.** In commit 12f34a1 a replica told the sender of a late ID its time, as an expired interval. The replica's time can be the wrong one: an independent test, by a model, found that 14 s of fast clocks in one copyset
dated the IDs of every node 50 minutes ahead, also after the correction, and their records filled the nodes. A timeout for that interval would still fill them while the clocks are fast. The earlier bug is smaller, since it has no effect
and ends with the correction. The test is `node_does_not_adopt_the_later_time_of_another_copyset` in the simulator's regressions.

**Open.** While the clocks of two copysets differ by over 60 s, the writes with IDs from the earlier one are refused by the other, or answered as expired if a Rust client sends them there directly.
`tests/known_issues/core/generated_ids_copyset_clocks.py` shows it. A node without a replica of any affected range knows only the expired times of
the next 90 s.

**Cost.** None measured.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `id_from_the_slow_clock_of_a_starting_node_is_not_answered_as_expired`
- Cost of the fix: None measured
- ID in the customer's list: FB7
