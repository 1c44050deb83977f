# One write applied twice when its node's own retry overlapped a removal

FA35. Found by an independent test of the upgrade and the removal, by a model.

**Symptom.** A client sent one add with a permanent ID, once. Its answer was lost between two nodes, an operator removed the ID, and the counter ended at 2.

**Cause.** A node forwards a request again after 1.3 s, and relies on the request record. A delayed first attempt has the same effect.

**Fix.** Every attempt carries the write's first use, and its record gets at least that stamp. A removal deletes only stamps below the stamp floor, at a closing. So a
replica rejects an attempt that has no record and whose first use is below the floor, on a key whose permanent IDs were removed. The origin starts again with the floor
as the first use if no attempt can have executed, and otherwise answers *unknown*. The rule needs no right clock and no change of the state machine; the messages
need cluster version 4, and so does `request-id remove`.

**Rejected.** Waiting for `request_timeout_ms` between the steps does not cover a delayed frame.

**Tests.** `retry_by_a_node_does_not_execute_after_a_removal`, `delayed_first_attempt_does_not_execute_after_a_removal` and
`new_id_executes_through_every_node_after_a_removal_with_a_future_cutoff` in `crates/simulator/tests/regressions/id_removal.rs`; the mutant
`late-attempt-executes-after-a-removal`.

**Cost.** A write in flight during a removal of its own second can end as *unknown*. While a stamp floor is in the future, a forwarded write with a permanent ID takes
one more round trip.

## Record

- Class: A
- State: Fixed
- Test: `retry_by_a_node_does_not_execute_after_a_removal`
- Cost of the fix: A write in flight during a removal of its own second can end as *unknown*. While a stamp floor is in the future, a forwarded write with a permanent ID takes one more round trip
- ID in the customer's list: FA35
