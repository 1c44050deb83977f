# After freezes of all nodes and a forward jump, IDs with short lifetimes time out

Found by an independent test of the clock fixes, by a model. **Open.** A regression of [keeping a detected pause](sequential-freezes-execute-expired-id.md), which stays because that bug was worse.

**Symptom.** All nodes are frozen in turn with stopped monotonic clocks, and the wall clocks then jump forward. Live IDs with lifetimes of 5 to 10 s end as unknown.

**Cause.** A node disputes the times up to the end of its pause by the peers' monotonic clocks, plus a margin of 15 s that only the wall clocks limit. The jump removes that limit, so the next 15 s are disputed.
Since every node keeps its pause, no replica is left to execute those IDs.

**Failed attempt.** A node recorded the offset that its own wall clock and a majority showed after the pause, and kept it as the limit, plus 1 s, unless the heartbeats showed a further pause.
That passed the test. But a later freeze of all nodes together has the same inputs as the jump, so by reading an expired ID could execute up to 14 s later than before. It was undone.
Removing the margin was rejected by reading: it covers a reference from a peer whose clock is behind.

**Tests.** `forward_jump_after_sequential_freezes_executes_a_short_lived_id_and_no_expired_one` is an expected failure. `second_freeze_is_not_treated_as_a_forward_jump` fails if a node keeps the limit unconditionally.

## Record

- Class: B
- State: Open at 0.3.0
- Test: `forward_jump_after_sequential_freezes_executes_a_short_lived_id_and_no_expired_one`
