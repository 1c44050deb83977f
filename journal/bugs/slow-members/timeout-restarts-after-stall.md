# A request's timeout started again when a stalled sync ended

Found by an independent test of the fixes, by a model. `2370959` has it too.

**Symptom.** A request that waited in the runtime's queue for a sync, and then met a range without a majority, was answered after 7.4 s instead of 4 s.

**Cause.** The node counts the timeout from its intake. Only during the wait for a sync did the runtime count it from the submission.

**Fix.** The runtime keeps expiring the requests that were submitted before the end of a stall, until none can remain. The tester's script then got its answer after 3.9 s.
Counting every request from its submission was rejected: a large write that has waited for its turn under load would become unknown just after its start.

**Test.** `requests_from_a_stall_expire_after_its_end_and_later_ones_do_not`. It covers the rule, which is new code. Only the script, which measured a latency, covered its
call from the core loop.

**Cost.** Such a write is unknown also if the node could have refused it.

## Record

- Class: C
- State: Fixed
- Test: `requests_from_a_stall_expire_after_its_end_and_later_ones_do_not`
- Cost of the fix: Such a write is unknown also if the node could have refused it
