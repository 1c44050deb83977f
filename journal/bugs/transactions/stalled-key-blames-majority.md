# `stalled-key` advised restoring a majority that was not lost

Reported by a model.

**Symptom.** Under overload, with all nodes running, the problem's advice was only "Restore the majority".

**Cause.** A key stalls whenever a vote is 2 s late, and the advice named only one cause of that. The runbook had both.

**Fix.** The advice names both causes.

**Cost.** None at run time. The advice is longer, and an operator must still check which cause applies.

## Record

- Class: C
- State: Fixed after 0.4.0
- Test: None; only a constant text changed
