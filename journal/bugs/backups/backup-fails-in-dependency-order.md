# At a round trip of 400 ms, a backup in dependency order failed

Found by an independent test of the storage fixes, by a model. It was a regression of [the copy at a switch](backup-not-one-point.md).

**Symptom.** With five healthy nodes and a few writes per second, `backup` exited with 3 after about 19 s, and had switched every range about 12 times.

**Cause.** The read and the sealed switch exceeded the 1.3 s of one attempt. The copy was rerouted, which for a copy is a refusal, shortly before the
closing that would have answered it. The next member then started another switch. The server also reserved its memory budget only after the switch,
so each retry of an overloaded copy caused one more.

**Fix.** A copy that waits for a closing is not stalled while its replica is switching and reaches a majority. The server first takes a copy without a
switch, reserves the budget for it, and only then asks for a point. A hedged call that the client has dropped by then causes no switch.

Rejected: answering every waiting copy from the closing. A member cannot tell whether the closing was chosen before a copy arrived.

**Tests.** `copy_in_dependency_order_waits_for_a_switch_at_a_round_trip_of_400_ms` fails without the fix. The order of the reservation has no test. In the
reproduction, three backups succeed with five switches of a range in total.

**Cost.** One more read per range in dependency order. The read and the switch must still fit into `request_timeout_ms`.

## Record

- Class: B
- State: Fixed
- Test: `copy_in_dependency_order_waits_for_a_switch_at_a_round_trip_of_400_ms`
- Cost of the fix: One more read per range in dependency order
