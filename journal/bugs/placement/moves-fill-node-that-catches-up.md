# Moves overfilled a node that was catching up

Found by an intermittent failure of `replicas_of_a_failed_node_fill_its_neighbor_only_up_to_the_limit`: the node held 30 MiB, where automatic moves stop at 28.8.

**Reproduction.** That test passed 48 times on shared CPUs. With all syncs stalled for 0.7 to 3.2 s at a time, two of 19 runs failed in this way, at 30 and 32 MiB.

**Cause.** The node had been slow, and lacked the data of its own 20 ranges. It compared the offered replicas with what it stored at that moment, accepted all of them, and then also
fetched its own. A rebuild beside a repair does the same. The first guess, a dropped reservation, was wrong.

**Fix.** Each assigned range that the node lacks or is behind in counts with the size of the offered range, less what the node already stores of them. That ends once their count has not changed, and no part of them has arrived, for 30 s.

**A regression of the first fix.** It also counted cut-off voters and left-out members that had caught up, and had no timeout. In an independent test by a model, an empty node with 80 such ranges
estimated 640 MB, and refused the repair of 8 MB for as long as the other fault lasted. The second fix looked only at the count, and a further test filled a node to 119% during an own copy of 66 s.

**Cost.** The node does not know the real sizes. It may refuse a large replica until it has caught up, and accept small ones that its own larger ranges leave no room for. It then becomes full, and gives up its excess.

**Lead.** An outdated replica of the offered range, which the node has not yet deleted, admits the move without a check.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `repair_does_not_fill_a_target_whose_own_copy_is_slow`, `repair_does_not_fill_a_target_that_is_being_rebuilt`, `repair_does_not_wait_for_ranges_in_which_its_target_is_cut_off` and `repair_waits_only_briefly_for_ranges_that_its_target_cannot_fetch` in `crates/simulator/tests/regressions/capacity.rs`
