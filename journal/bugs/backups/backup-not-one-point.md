# In dependency order, a range's backup was a state that never existed

FA18. Found by an independent test of the operator's tools, by a model.

**Symptom.** With one slow link, a range file had `b/N` without `a/N`, which had been acknowledged before `b/N` was sent.

**Cause.** The copy was the replica's state at the end of a read. Commands on different keys have no dependencies, so that state held later
commands of the fast lanes without earlier ones of the slow lane.

**Fix.** If no command executes during the read, the state has every write that was acknowledged before any of its own was sent, and it is the copy.
Otherwise the replica starts a switch, and copies the state at the closing: no write of a later epoch is acknowledged before that is chosen.
A second read was rejected, because it admits further commands whose predecessors are again unknown. Waiting for the member's rank before the switch, as after a failure, exceeded a short `request_timeout_ms`. The statistics for `request-id remove` need no point, and cause no switch.

**Tests.** `copy_in_dependency_order_is_one_point_of_the_history`. Every eighth seed of the simulator asks for points and checks them; the others
keep their long epochs. The mutant is `backup-copies-any-state-of-dependency-order`.

**Cost.** One switch per busy range in dependency order and backup. Unless the coordinator takes the copy, that switch begins with a seal, so writes pause for two round trips.

## Record

- Class: A
- State: Fixed
- Test: `copy_in_dependency_order_is_one_point_of_the_history`
- Cost of the fix: One switch per busy range in dependency order and backup
- ID in the customer's list: FA18
