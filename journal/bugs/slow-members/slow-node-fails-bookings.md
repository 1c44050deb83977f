# A node with too little CPU time failed its region's bookings

Found by the runs on separate machines, and traced by an independent test of the limits, by a model.

**Symptom.** One of ten nodes with 60 to 90% of the CPU time that it needed failed 2.7% of the bookings, and no single-key request. The same node's death failed none.

**Cause.** Its pauses counted as load, so its region's origins shed transactions, and the client repeated them at the same node. The node left its ranges only after its cycles had
grown to seconds. It then got three copies of their votes, and returned after 10 s under the same quota. Each pause also made parts late, and lengthened the lead.

**Fix.** Only the CPU time of a starved node's cycles limits the windows, and it sheds as `Saturated`. Once it has left, it gets no votes, and stays out while shorter
stalls last. A proposer reads its input before its promise advances. [Bookings beside a slow node](../../slow-nodes-and-bookings.md) has the measurements, and the designs that lost.

**Undone: leaving after two growing stalls.** On 45 machines that rule fired for a node whose host withheld over half of its CPU time. The node left three times in 90 s, and its ranges stalled for seconds around
the returns, so the bookings' p99 was 3.7 s in every region. [The measurements](../../where-the-time-goes.md#a-rule-that-was-undone) compare both builds. [The stall at a return](return-stalls-ranges.md) is fixed since. [Measured again](../../return-of-a-member.md#leaving-after-two-growing-stalls), the rule had no consistent gain.
Without it, `node_with_half_of_the_cpu_time_that_it_needs_leaves_its_range_within_two_seconds` is expected to fail, and no passing test shows that a node which has left gets no votes.
The script's other two limits are expected failures of their own: 1,696 bookings of other origins fail against a limit of 30, and some still fail in the last 500 ms of the load.

**What remains.** At 70% of the capacity, bookings can fail for about ten seconds after a node has suddenly lost half of the CPU time that it needs.
`node_that_suddenly_loses_most_of_its_cpu_time_fails_no_booking` is expected to fail.

**Cost.** A node that once fell behind does not vote while it stalls for over 15% of the time, even if it could keep up again. Its ranges then tolerate one failure fewer.

## Record

- Class: B
- State: Partly fixed after 0.4.0
- Test: `crates/simulator/tests/regressions/transaction_slow_nodes.rs`
