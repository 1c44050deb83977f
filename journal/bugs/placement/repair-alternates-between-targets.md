# A repair with a long copy alternated for ever between briefly suspected targets

Found by an independent test of capacity, by a model. It was a regression of [the fix for failing targets](repair-retries-failing-target.md), and is in no release.

**Symptom.** A copy took 99 s, and both spares paused for 1.3 s or 3 s every 21 s. The repair had not ended after 275 s. Release 0.4.0 took 101 s.

**Cause.** Every suspicion over 60 s after a learner's first counted as a refusal, and only a ready move reset that time. Once both spares had used their 60 s, each suspicion changed the target and discarded the copy.

**Fix.** A refusal clears the learner's failures. One for suspicions also doubles the range's timeout for suspicions, until a move is ready. Restarts have their own timeout of 60 s. It changes no format.

**Rejected by reasoning.**

- A doubled timeout for restarts: after an hour with a sole spare in a crash loop, a new spare could wait another hour.
- Counting only suspicions after which the copy started again: the coordinator does not know which offers a bad link has lost.

**Tests.** `repair_with_a_long_copy_ends_although_its_targets_pause_repeatedly` (`crates/simulator/tests/regressions/slow_nodes_in_moves.rs`).

**Cost.** The first timeouts still discard copies, so such a repair takes a few times as long as one copy. If the only spare has been suspected repeatedly for a long time, a new spare can wait as long again, unless the first one refuses its slow copy or has an outage of 60 s.

## Record

- Class: B
- State: Fixed
- Test: `repair_with_a_long_copy_ends_although_its_targets_pause_repeatedly`
