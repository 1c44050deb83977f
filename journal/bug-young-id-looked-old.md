# Slow clocks made a young permanent ID look old

FA22. Found by independent tests of the core and of the operator's tools, by models.

**Symptom.** A removal took an ID that was seconds old, and its retry booked twice. Either 3 of 15 clocks in one copyset were behind, or the nodes had
restarted during a backward jump.

**Cause.** A stamp is the time of a majority of the node's own peers, and a new process trusts the first such time.

**Fix.** No sample of clocks short of all of them excludes every minority, and a starting node has nothing to compare with. But the error shows when it is
corrected. Until then the removal uses the earliest time of any node, which is the slow one. Each node now stores the forward jumps of its time in its
metadata (cluster version 4), and the removal lowers its cutoff for permanent IDs by the jumps since that cutoff. A restart counts as a jump if the previous
process gave stamps under clocks that never settled.

**Limit.** The evidence is on the nodes that saw the correction, so one of them must answer the command. Clocks that were behind until they settled, and
that are corrected while all nodes of a copyset are down, look like a downtime.

**Tests.** `correction_of_slow_clocks_does_not_age_an_id_also_after_a_restart` and `restart_that_corrects_unsettled_clocks_does_not_age_an_id` in
`crates/epochkv/tests/request_ids/removal.rs`, and those of `crates/api/src/clock_jumps.rs`.

**Cost.** After a forward jump, removals keep IDs for longer by its size. Until its clocks have settled, a node that takes permanent IDs logs its metadata every 5 s.
