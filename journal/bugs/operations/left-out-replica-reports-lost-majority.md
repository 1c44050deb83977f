# Critical alerts fired while every key served

An independent test that followed the manual as a user, by a model, found it. A review of the capacity had seen the same message on a full node, and a run on separate machines on a node that was rebuilt.

**Symptom.** With one broken link, both ends logged `has lost the majority`, and `EpochkvRangeStalled` fired. Every range took writes.

**Cause.** There were two.

- A replica without a vote counted as stalled unless it knew a majority of members that hold its epoch. It asks the members only while it knows no voter at all, so one that knew a single voter stayed stalled for good.
- The alert dropped only the named peers that were ready. An isolated node names all peers, so any peer that was down, full or catching up made it fire.

**Fix.** A replica without a vote leaves the report to the named boots that it reaches. One is enough if the epoch names no boot for it and it is in no switch. Otherwise it takes a majority, so that a rebooted member still reports `unverified-disks`.
The alert drops the whole report of a node that names any ready peer.

**Other critical alerts.** `EpochkvDiskFull` and `EpochkvDataLimitReached` fired for one full node, without which its ranges serve. They are warnings now, and `EpochkvWritesRefusedAsFull` stays critical.
`EpochkvRequestsFailing` omits a node without a majority, which has its own alerts.

**Other options.** Querying the members from every left-out replica would add messages for a report, and would still be late on a node with many ranges.
Comparing the count of coordinated ranges with the total would fire whenever one scrape fails.

**Not reproduced.** The message did not appear before the fix on a full node with 41 or 1,501 ranges, nor in rebuilds of 1,501 and 15,001 idle ranges. Their replicas have no vote, so the same rule covers them.
`full_node_reports_a_lost_majority_only_when_the_voters_have_failed` checks that such a node still reports a real loss; it also passes without the fix.

## Record

- Class: C
- State: Fixed
- Test: `leader_behind_one_broken_link_reports_no_lost_majority`, and `isolated node beside a stopped one` of the dashboard's tests
- Cost of the fix: A full node alone raises a warning instead of a critical alert
