# An upgrade from version 1 under slow clocks let deleted IDs execute again

FA23. It was a documented limit; an independent test of the known limits, by a model, reproduced it. An independent test of the operator's tools, by a model, found the second case.

**Symptom.** With all clocks two hours behind for 45 s after the upgrade, the retry of an ID that version 1 had deleted was applied again. So was an ID from the time of
fast clocks after a repair under right ones, if its key had been written again.

**Cause.** A range whose horizon was over an hour ahead of the clocks reopened the times in between. That repairs a horizon that fast clocks had moved under
version 1, but slow clocks look the same. The repair kept closed the times from the oldest key stamp on, but a stamp shows only a key's last write.

**Fix.** The repair needs the setting `fast_clocks_from_s`, with which the operator states that the clocks are right, and from which time on the fast ones were in use.
`ExpiryChange::ReopenBefore` of cluster version 4 keeps those times closed. Without it the range logs a warning, keeps
answering those IDs as expired, and continues normally once the clocks are corrected.

**Rejected.** The cluster's creation time and the keys' stamps only bound the times in which IDs were used. Version 1 did not record what it deleted.

**Tests.** `upgrade_with_clocks_that_stay_behind_applies_nothing_twice` in `crates/epochkv/tests/upgrade/future_horizon.rs`, and
`reopening_keeps_every_time_of_the_fast_clocks_expired` in `crates/kv/tests/retention.rs`. The other upgrade tests with a repair,
and the simulator's runs with a wrong horizon of version 1, now give the setting.

**Cost.** A cluster that version 1 had left unable to accept new IDs stays so until the operator sets it.

## Record

- Class: A
- State: Fixed
- Test: `upgrade_with_clocks_that_stay_behind_applies_nothing_twice`
- Cost of the fix: A cluster that version 1 had left unable to accept new IDs stays so until the operator sets it
- ID in the customer's list: FA23
