# After an outage, a suspension added its length to remaining times

Found by an independent test of the clocks, by a model.

**Symptom.** All clocks stepped by 60 s, a partition left no majority for 7 s, and one machine was then suspended for 12 s. Its `PTTL` of an earlier key was 12 s too high, and restarted peers adopted the error.

**Cause.** A gap and a suspension both lowered a record to `Interrupted`. After the outage, no peer's record was more reliable than that of the suspended node.

**Fix.** [The origin `Suspended`](suspension-after-step-gives-wrong-time.md) ranks below `Interrupted`. With it, the finder's script passes on three and five nodes. The generated and the exhaustive check now have outages.

## Record

- Class: A
- State: Fixed
- Test: `suspension_after_an_outage_changes_no_remaining_time`
- Cost of the fix: None beyond that of the origin.
