# Slow clocks made a young permanent ID look old

FA22. Found by independent tests of the core and of the operator's tools, by models.

**Symptom.** A removal took an ID that was seconds old, and its retry booked twice. Either 3 of 15 clocks in one copyset were behind, or the nodes had
restarted during a backward jump.

**Cause.** A stamp is the time of a majority of the node's own peers, and a new process trusts the first such time.

**Fix.** No sample of clocks short of all of them excludes every minority, and a starting node has nothing to compare with. But the error shows when it is
corrected. Until then the removal uses the earliest time of any node, which is the slow one. Each node now stores the forward jumps of its time in its
metadata (cluster version 4), and the removal lowers its cutoff for permanent IDs by the jumps since that cutoff. A correction while the nodes are down cannot be told from a
downtime, so a restart counts as a jump too, from the last time that the previous process stored. At first that held only for clocks that had never settled, and settled slow clocks
that were corrected during a restart still aged an ID by a day.

**Lost evidence.** The jumps are only in the directories of the nodes that had the slow time, and one node can be the only such node. A removal took young IDs if those were down,
emptied or removed. Each node now stores when it started a new log or last saw a node leave (`MetadataExtension::history_gap`). The command refuses to remove by age if that is after its
cutoff, or if a node does not answer, unless it gets `--trust-past-clocks`. A new node cannot tell that it was not emptied, so it counts too.

An independent test of that refusal, by a model, found that an emptied node which restarted before it joined stored no gap, because only the first boot counted as new. Now a directory is new until it joins. The test is
`empty_node_that_restarts_before_it_joins_reports_that_it_lacks_the_earlier_clock_jumps` in `crates/node/tests/cluster_choice.rs`.

**Rejected.** Passing the jumps on to other nodes: a node that hears of a jump before it follows it would count it twice, and a stale copy would bring back a jump that fast clocks had dated in the future.

**The upgrade.** Nodes store no jumps below cluster version 4. An independent review, by a model, pointed out that the rise must then count as a gap, and now it does. The test is
`upgraded_node_lacks_the_clock_jumps_before_the_rise` in `crates/node/tests/durability/clock_jumps.rs`. The cost: a removal by age needs `--trust-past-clocks` until the rise is older than its cutoff.

**Tests.** `correction_of_slow_clocks_does_not_age_an_id_also_after_a_restart`, `restart_that_corrects_unsettled_clocks_does_not_age_an_id` and
`restart_that_corrects_settled_clocks_does_not_age_an_id` in
`crates/epochkv/tests/request_ids/removal.rs`, and those of `crates/api/src/clock_jumps.rs`. For the refusal: `removal_is_refused_after_the_nodes_that_had_slow_clocks_were_emptied` and
`removal_by_age_is_refused_while_a_node_is_down` in `crates/epochkv/tests/request_ids/clock_jumps.rs`, and `gap_follows_a_new_log_a_removed_node_and_a_correction_of_fast_clocks` in `stamp_history.rs`.

**Cost.** After a forward jump, removals keep IDs for longer by its size, and after a restart by the node's downtime plus up to a minute. A node logs its metadata once a minute. Until its clocks have settled, a node that takes permanent IDs logs its metadata every 5 s.
After a change of the nodes, a removal by age needs the option until the change is older than `--older-than`.

## Record

- Class: A
- State: Fixed
- Test: `empty_node_that_restarts_before_it_joins_reports_that_it_lacks_the_earlier_clock_jumps`
- Cost of the fix: After a forward jump, removals keep IDs for longer by its size, and after a restart by the node's downtime plus up to a minute
- ID in the customer's list: FA22
