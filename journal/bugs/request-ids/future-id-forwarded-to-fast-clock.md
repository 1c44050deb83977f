# A node that has just started leaves a future ID to a peer with a fast clock

Found by an independent test of [the fix for unconfirmed times](unconfirmed-time-refuses-live-id.md), by a model. **Open.** That fix stays, because it ends a refusal of valid writes, while this write executes once and is answered correctly.

**Symptom.** Of three replicas, one has a clock that is 2 h ahead, one is stopped, and one restarts with a right clock. An ID that is 2 h ahead is applied through the restarted node, instead of being refused. Through the fast node it always was.

**Cause.** The restarted node has the same inputs as one whose own clock is slow. For the fast node, the stopped node's clock could be the second of a majority.

**Failed attempt.** A node with a steady clock validated only against its time for new IDs. The test still failed: that time is the node's own clock while it lies between the two times in question.
Validating against the earlier time would make the node refuse the IDs that it generates.

**Test.** `future_id_is_refused_after_a_start_beside_a_fast_clock` is an expected failure.

## Record

- Class: C
- State: Open at 0.3.0
- Test: `future_id_is_refused_after_a_start_beside_a_fast_clock`
