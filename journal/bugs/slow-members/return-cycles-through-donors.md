# A returning member cycled through its donors

Found by an independent test of returning members, by a model. It was a regression of [the wait for prompt records](return-stalls-ranges.md), which [the first correction](return-waits-for-overloaded-channel.md) had left. No release had it.

**How it showed.** Five nodes wrote 1.5 MB/s to 12 MB of data, and each link to a restarted node carried 1.3 MB/s. The node restarted 146 to 529 streams, and was ready after 105 s, 122 s or not at all. Release 0.4.0 needed 61 to 86 s.

**Cause.** All ranges followed one donor at once. They saturated its link, so the node suspected it, and ended all streams. No range had reported yet, because the channel had delivered snapshots, which counted as progress.
The next attempt was the same as the previous one, and renewed the supposedly finite amount of snapshots.

**Fix.** Each failed stream lowers a limit on the streams per donor, and ranges beyond it use other members or wait. If a stream of records fails under that limit, no report waits any longer. [The design](../../return-of-a-member.md#streams-that-fail) has the options and numbers.

**Left open.** The first attempt has no limit, so it can still stall ranges for seconds.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `restarted_node_repeats_only_some_copies_when_it_suspects_its_second_donor`, `restarted_node_votes_although_the_writes_are_three_times_the_rate_of_every_bulk_channel`
- Cost of the fix: After a failed stream, a node copies fewer ranges at once, also from farther members, and each tick visits all of its catch-ups.
