# The return of a member stalled its ranges for seconds

Found by the runs on 45 separate machines, where a slow node returned twice and the bookings' p99 was 3.7 s in every region. A restart, a rebuild and a move had the same bug.

**How it showed.** The samples of that run have the trace. In the second return the four peers opened 56 epochs that named the node, and the node opened 41 of them, late. It counted 102 `closing_fetch` and
58 `fetch_below_collected`, while it still installed 14 deltas of other ranges per second. The peers' pending requests rose from 15,000 to 127,000.

**Cause.** A follower reported that it had caught up as soon as one range's snapshot had arrived. That range's later records then waited in the bulk channel behind up to 16 MiB of other snapshots.
The members named the node half a second later. It could not open the successor without those records, and the peers had discarded them. In timestamp order it was a proposer, so the range stalled until the records
arrived or the opening's 2 s had passed. The node's own delay multiplied that timeout by up to 8. After 3 s behind the closing, the follower also dropped its stream and copied the range again.

**Fix.** The follower probes each donor's bulk channel, and postpones its report while that is behind. A ballot names no unnamed reporter that has not reported its catch-up, unless the majority needs it. The 3 s do not run while
the channel drains. [The design](../../return-of-a-member.md) has the options and the measurements.

**Left open.** A report is not withdrawn. A large copy that starts in the second between a report and its switch can still delay that opening. The fix has not run on separate machines.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `crates/simulator/tests/regressions/returning_members.rs`
- Cost of the fix: Where a link limits the catch-up, a node votes only after that donor's last copy. Two messages in cluster version 6, ten times per second and donor during a catch-up.
