# The log grew without bound while a snapshot could not be written

Found by a review of the known issues, by a model.

**Symptom.** After a failed write of a snapshot file, the node accepted writes at the full rate and never truncated its log.

**Cause.** A failure turned off the limit on the backlog of the log, because that limit could then last indefinitely.

**Fix.** The limit stays. A node that is the only one behind counts as slow, so its ranges continue without it. Only on a full disk is the limit off, because that refuses growth anyway and needs deletes.

**Cost.** While a needed member cannot write its snapshots and its log is at its bound, its ranges refuse writes as overloaded.

**Test.** `log_stays_within_its_bound_while_snapshots_cannot_be_written`, for one node and for all.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `log_stays_within_its_bound_while_snapshots_cannot_be_written`
