# Each replica kept the peak capacity of its queues

A part of FB23. Found by an independent stress test, by a model.

**Symptom.** Bursts of reads on 1,000 ranges in turn left 1 GiB in an empty node.

**Cause.** The read queue never shrank. Neither did the map of blocked reads, the list of ready instances, or the protocols' maps and vertex lanes.

**Fix.** They all follow the rule of the log's lanes, which is now in `consensus/src/capacity.rs`.

**Tests.** `answered_reads_leave_no_allocation` and `removed_burst_leaves_no_capacity`.

**Cost.** A burst above 64 entries allocates its queue again. The effect on throughput was not measured.

## Record

- Class: B
- State: Fixed
- Test: `answered_reads_leave_no_allocation`
- Cost of the fix: A burst above 64 entries allocates its queue again
- ID in the customer's list: FB23
