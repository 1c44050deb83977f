# The record of a returning node ended the keys of rebooted peers early

Found by [the exhaustive check of the clock](../../uncertain-clock-steps.md), at seven events. It was not shown on real processes.

**Symptom.** One node was isolated or suspended while the clocks stepped back by 20 s and forward by 40 s. Its peers then rebooted. After its return, a majority would have confirmed expiries 20 s early.

**Cause.** The record of a rebooted node is an estimate, and the returning node's outranked it in two ways:

- The isolated node's offset replaced the estimate's, although it was from before the backward step, and so higher.
- The suspended node's record replaced the estimate whole, and covered fewer starts.

**Fix.** An estimate that is lower by over 15 s stays. A record that replaces another takes over its starts, unless those are from a gap.

At seven events, no majority confirms an early expiry now. One node's timer is still early in a few schedules, for up to 4 s after a peer has started.

## Record

- Class: A
- State: Fixed
- Test: `record_of_a_gap_ends_no_duration_of_rebooted_peers_early`
- Cost of the fix: Where the estimate stays, the remaining times of earlier keys are refused until the step has settled.
