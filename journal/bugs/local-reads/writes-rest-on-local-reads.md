# Releases, scripts, refusals and backups relied on the clocks

Found by an independent test of the reads, by a model.

**Symptom.** With a region 30 ms ahead, which no node can detect, 15 of 15 releases answered `not_found` for an acknowledged hold, and 15 of 15 unlock scripts kept their lock.

**Cause.** Every read of a range could be a local read or a lease read. That included a release's, a one-key script's, a backup's copy, a watch's confirmation, and the lookups before a refusal.

**Fix.** Only a client's get or scan may use clocks. Releases and scripts send `Request::QuorumGet`. The two kinds wait in separate queues, because one release would otherwise delay every local read of its range by a round trip. Below cluster version 6, a node without a replica still forwards these reads as plain gets, and the read before a refusal for the cluster version as a plain scan.

**Cost.** With local or lease reads, a release and a one-key script take one more majority round trip, as in the default mode.

## Record

- Class: A
- State: Fixed
- Test: `release_ends_an_acknowledged_hold_despite_an_undetected_clock_error`, `only_gets_and_scans_use_clocks_and_they_wait_for_no_other_read`
- Cost of the fix: With local or lease reads, a release and a one-key script take one more majority round trip, as in the default mode
