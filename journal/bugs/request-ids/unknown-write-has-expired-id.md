# A starting node with a slow clock reports an unknown outcome with an expired ID

**Open.** A remainder of [FB7](generated-ids-expired.md). Found by an independent test of the core, by a model.

**Symptom.** One of three nodes is 300 s behind, and restarts during a partition of 2.5 s. A gRPC `Put` without an ID ends as unknown, and `resolve` answers *expired* for the returned ID. No data is lost, and nothing executes twice.

**Cause, by reading.** Until a node has the cluster's time, `NodeHandle::get_request_id_time_ms` uses the machine's clock. With several open attempts, `replace_uncertain_expiry` answers *unknown* before `replace_clock_error` can refuse the write.

**Fix.** None. The frontends would have to refuse or delay a write without an ID until the node has the cluster's time.

**Failed attempts.** None was implemented. That fix changes the first writes after every start, in three frontend paths, which was too much for the last change of the release.
A refusal instead of *unknown* would be wrong, because another open attempt may have executed.

**Cost.** None.

**Test.** `tests/known_issues/core/unknown_write_has_expired_id.py`, an expected failure.

## Record

- Class: C
- State: Open at 0.3.0
- Test: `core/unknown_write_has_expired_id.py`
- ID in the customer's list: FB7
