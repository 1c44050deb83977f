# New request IDs were answered as expired

FB7, in part. Found by independent tests of the core and of the clients, by models.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A node with a slow clock answered plain writes with `IDEXPIRED` right after its start. | Until it knows the cluster's time, a frontend generates IDs from its machine's clock. | The node answers such a write with a refusal, which clients retry with a new ID. | `id_from_the_slow_clock_of_a_starting_node_is_not_answered_as_expired` in the simulator's regressions |
| The Python client used its own slow clock for 10 s. | It cached the local time if its node did not know the cluster's. | It asks the other endpoints, keeps its previous reading, and never caches the local time. | `test_node_without_the_time_is_skipped_and_the_local_time_is_not_cached` |
| After a pause of 65 s, the Python client generated expired IDs for 10 s. | A reading's age counted from the end of its call. | It counts from the start, in the Rust client too, and Python asks again for an old answer. | `test_answer_from_before_a_pause_gives_no_old_time` |
| After fast clocks had settled and been corrected, every write of the command line was expired. | Only IDs of 60 s skipped the expired times. | Nodes tell the future expired times with the directory, and both libraries lengthen a lifetime that would end in them. | `command_line_writes_after_clocks_that_were_an_hour_ahead`, `test_lifetime_skips_the_expired_times` |
| An unsettled forward jump took 15 s off every lifetime. | The trusted time followed the jump by the tolerated drift. | It ignores the whole jump. | The two tests in `crates/node/src/wall_clock.rs`, which expected the 15 s |
| Most clocks of one copyset were over 60 s behind, and other copysets answered its nodes' IDs as expired. | Each node counts only its own peers' clocks. | A replica tells the sender of a late ID its time, as an expired interval that new IDs skip. The origin answers an expired ID that has its own present time with a refusal. | `node_learns_the_time_of_a_range_that_finds_its_ids_expired`, and `id_with_the_time_of_another_copyset_is_not_answered_as_expired` in the simulator's regressions |

**Rejected.** Counting the overlay's neighbors too needs gossip on links that are otherwise idle; asking for a clock also suspends a node's reports of round trips, which the policy needs.
Telling a time without a limit would let one copyset's fast clocks date every node's IDs a year ahead, until its restart.

**Open.** Those writes are refused, without an effect, in three cases: the first ones after a minute in which the copyset forwarded none, all while the error is above an hour, and those of a
Rust client that reads its time from that copyset and writes directly to another. A node without a replica of any affected range knows only the expired times of
the next 90 s.

**Cost.** One small message for each forwarded write whose ID has less than 30 s left. If a copyset trusts clocks that are up to an hour ahead, other nodes' IDs follow it, and their records stay for that much longer.
