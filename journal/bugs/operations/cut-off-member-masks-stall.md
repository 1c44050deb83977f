# A stalled range raised no critical alert if its last member was cut off

An independent test of the latest fixes, by a model, found it.

**Symptom.** Two members of a range were down, and the third was cut off from all peers. Every write failed for 150 s, and only warnings fired.

**Cause.** [The fix of the false alerts](left-out-replica-reports-lost-majority.md) dropped the whole report of a node that named any ready peer. That peer belonged to another copyset, and showed nothing about this one.

**Fix.** The metric `epochkv_missing_member` groups a node's report by copyset, and `EpochkvRangeStalled` drops only the groups with a ready member. The rule still reads `epochkv_problem`, so it also works during an upgrade.

**Other options.** Keeping `EpochkvRequestsFailing` for such a node would bring back a critical alert for a node that is only cut off, and needs clients. A series for each range would grow with the data.

**Limit.** No node reports a copyset whose members are all down. As before, that raises `EpochkvNodeDown`, and `EpochkvRequestsFailing` once clients use its keys.

## Record

- Class: C
- State: Fixed
- Test: `tests/alerts/range_stalled.yml`, and `lost majority` of the dashboard's tests
- Cost of the fix: One series per stalled copyset and missing member. The alert also fires for a cut-off node if all other members of one of its copysets are unready for other reasons.
