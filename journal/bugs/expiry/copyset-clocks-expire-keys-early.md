# Three fast clocks of ten expired keys early

Found by an independent test of expiry, by a model. A key and a hold of 25 s ended after 13 s.

**Cause.** Only the clocks of the range peers counted, so three of five were a majority at any cluster size.

**Fix.** Deadlines use the clocks of all nodes of a full mesh, and of a sample of a grid. [The design](../../one-clock-for-deadlines.md) has the options.

**Cost.** Two small frames per second and source, once the cluster has a deadline.

## Record

- Class: A
- State: Fixed
- Test: `three_fast_clocks_of_ten_shorten_no_duration`
- Cost of the fix: Two small frames per second and source, once the cluster has a deadline.
