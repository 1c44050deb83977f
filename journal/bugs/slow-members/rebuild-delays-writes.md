# A rebuild that takes its node's CPU time delays the writes of the other nodes

Found by [a benchmark of 67 million records](../../large-nodes.md), in which about 1% of the requests failed during a restart and a rebuild.

**Symptom.** In the simulator, the images of an emptied node take 10 s of its CPU time, and all writes come through its four peers. 44 of 950 take over 400 ms, and the slowest 1.1 s. If the node stays down, the slowest takes 322 ms.
The effect varies with the schedule: with other sizes and costs, the p99 of the worst 4 s was between 0.4 and 3.9 s, and up to 17% of their writes failed.

**Cause.** Probably the node votes in its first ranges while the images of the others still take its CPU time, since only a voter can delay its peers' writes. That was not traced, and the benchmark's failures may have further causes.

**No fix was tried.** A later vote would keep those ranges degraded for the whole rebuild.

**Tests.** `crates/simulator/tests/regressions/spare_cpu_time.rs`.

## Record

- Class: B
- State: Open
- Test: `writes_are_served_during_a_rebuild_that_takes_the_cpu_time_of_its_node`, an expected failure
