# An isolated node made the status `stalled`, although every key served

An independent test that followed the manual as a user, by a model, found it.

**Symptom.** After one node of five was cut off during bookings, the status said `stalled-key`, and the critical `EpochkvKeyStalled` fired.

**Cause.** The node held a part of a transaction, and missed the outcome that the majority had logged. It reported its own queue as the state of the key.

**Fix.** Only a replica that votes and has its majority reports stalled keys, so the log, the metrics, the status and the dashboard all change together. A range without a majority is reported as `no-majority`.
A filter in the alert and another in the status would have left the node's log and metric wrong.

## Record

- Class: C
- State: Fixed
- Test: `isolated_node_reports_no_stalled_key_after_the_majority_has_settled_it`
- Cost of the fix: None
