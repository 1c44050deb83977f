# The immediate retry of a script cancelled its own ID

Found by an independent check of the clients' record, by a model.

**Symptom.** A script under `ONCE` had a conflict, lost its second commit in a partition, and got `UNKNOWN`. The connection's next command was its retry, which got `CANCELLED`.

**Cause.** The connection remembered the derived ID of the open commit, so it took the retry for another command, and resolved that ID first.

**Fix.** It remembers the client's ID at every cluster version, and its resolution follows a chain as `RESOLVE` does. The comparison also ignores the case of a UUID, as the store does.

## Record

- Class: C
- State: Fixed
- Test: `immediate_retry_after_a_conflict_and_a_lost_commit_applies_once`
- Cost of the fix: None
