# A watch of all keys overloads its gateway, and delays that node's writes

Found by a benchmark: in one of six runs at the peak, 43% of the writes failed during such a watch.

**Symptom.** In the simulator, ten nodes in two copysets serve 100 writes/s within 342 ms beside a watch of one range. Beside a watch of all keys, 22 of 1,800 writes fail, and 509 take over 1.5 s.

**Cause.** The gateway receives the changes of every copyset at any load, and it stays an origin and a voter. On five nodes, where it has every replica and no change crosses the network, no write failed with or without the watch, at eight costs per frame.
The simulator charges CPU time by a frame's bytes, so it overstates a feed beside the protocol. That the benchmark's run had this cause is not shown.

**No fix was tried.** An overloaded gateway could end the subscriptions of other nodes, and let the watch catch up later.

**Tests.** `crates/simulator/tests/regressions/spare_cpu_time.rs`.

## Record

- Class: B
- State: Open
- Test: `writes_near_the_capacity_are_served_beside_a_watch_of_all_keys`, an expected failure
