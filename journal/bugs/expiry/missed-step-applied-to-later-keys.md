# A node that had missed a step applied it to later keys

Found by an independent test of the clocks, by a model. It was a regression since 0.4.0.

**Symptom.** One node was isolated or paused, all clocks stepped by 20 s, and a key was then created. The node returned after the step had settled. Its `PTTL` was 20 s too high, `PEXPIRE GT` dropped an extension, and restarted peers adopted the error.
Two steps of 10 s had the same effect without the wait.

**Cause.** The record of a step in a gap of the readings covers every start in the gap. Only a peer's record narrowed it, and a peer has none after the settling, or for a drift. An answer without a record proved nothing, because its sender may have missed the step too.

**Fix.** Each answer lists the last 16 intervals in which its sender had readings, and its time without any unclassified change. The record goes if one interval includes the start of the gap, or has begun over `clock_settling_ms` ago.
The two times must agree, or the peer may be about to record the step. The node must also have all of the peer's steps.

| Other option | Result |
|---|---|
| Send only the time since the last gap | Replaced. With one of three nodes isolated, any restart is a gap on the third. |
| Let a restarted node inherit the intervals | Removed, because no test needed it. If all peers have restarted, the node refuses those keys. |
| Refuse all keys from a gap | Not built. Every step during an outage would refuse `GT` and `LT` for ten minutes. |

**What remains.** A suspension erases a node's intervals, because it shifts their times. If every peer was suspended or has restarted, and one was suspended, the record stays.

## Record

- Class: A
- State: Partly fixed
- Test: `missed_step_changes_no_later_key_after_an_outage_or_a_restart`, `no_short_schedule_with_drifts_outages_and_settled_steps_reports_a_wrong_remaining_time`, and the expected failure `missed_step_changes_no_later_key_after_a_suspension_and_a_restart_of_the_peers`
- Cost of the fix: One more field in the answers of version 6. Keys from before the gap follow the settled time, as they do on the peers.
