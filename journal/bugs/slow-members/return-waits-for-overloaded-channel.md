# A returning member never voted while the writes exceeded its donor's link

Found by an independent test of returning members, by a model. It was a regression of [the wait for prompt records](return-stalls-ranges.md), and no release had it.

**How it showed.** Five nodes wrote 1.5 MB/s, and the link from a restarted node's donor carried 1 MB/s. The node installed all 25 snapshots within 5 s, and then stayed at 0 of 25 votes for as long as the writes
continued. A drain to such a node never ended. After a reboot the node stayed unverified, so a kill of two other nodes stopped every range. At cluster version 5 it waited for a snapshot that the records starved.

**Cause.** A follower gets all records of its ranges from one donor, and only a report ends such a stream. The report waited until the channel had drained, which needed the report. Any delivery counted as
draining, so the follower never changed its donor either.

**Fix.** The wait lasts only while the channel progresses: within 3 s its lag falls by 500 ms, or snapshots are over half of its bytes. Both amounts are finite. Otherwise the follower reports at once, and replaces
a donor that leaves it behind a closing, as 0.4.0 does. After such a wait, or a stalled stream of records, no report waits until the node's last catch-up has ended. [The design](../../return-of-a-member.md#a-channel-that-never-drains) has the options.

**Left open.** Such a return stalls ranges for seconds, as in 0.4.0. With links under about half of the writes, the node voted only after [a further fix](return-cycles-through-donors.md).

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `crates/simulator/tests/regressions/returning_members.rs`
- Cost of the fix: A follower computes the encoded size of each record of a stream. A return over a link below about 1.2 times the write rate can stall ranges.
