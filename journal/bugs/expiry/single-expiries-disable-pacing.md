# Single expiries disabled the pacing of a later mass expiry

Found by reading, in an independent test of the limits, by a model. It was new since 0.4.0, which had no pacing, and was not shown on processes.

**Symptom.** In a unit test, a node that had run 50,000 single expiries started 40,013 holds of a burst at once. A new node started 14.

**Cause.** Each finished expiry raised the limit while the processing delay was low, also if the limit had kept no hold waiting.

**Fix.** The limit rises only after a run that left holds waiting. It falls as before.

**Cost.** A long-running node starts a mass expiry as slowly as a new one, or at the limit that its last burst reached.

## Record

- Class: C
- State: Fixed after 0.4.0
- Test: `single_expiries_do_not_raise_the_limit_for_a_later_burst` in `crates/node/src/expiry/pacing.rs`
