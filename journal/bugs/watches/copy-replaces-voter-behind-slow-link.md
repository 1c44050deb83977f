# A watch skipped versions when its range switched twice within the delay of one link

An independent test of the failing seeds, by a model, found it in seed 50195310 of `transaction-recovery`, and showed it on three processes.

**Symptom.** With round trips of 6, 6 and 700 ms, two switches within 450 ms skipped 120 to 290 versions. The replica could also miss the epoch of a verification.

**Cause.** A replica waited for a closing only if it was exactly one epoch behind. Otherwise it asked for a delta at once, which replaced it and ended its subscriptions.

**Fix.** A voter that the latest epoch names waits for each closing in turn, also that of a split's parent: 600 ms, or 2 s while it is watched. It asks a holder for each of them.

**Cost.** If the peers no longer have a closing, such a replica asks for its copy that much later.

## Record

- Class: C
- State: Fixed
- Test: `quick_switches_behind_a_slow_link_skip_no_version`
