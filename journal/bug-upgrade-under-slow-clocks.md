# An upgrade from version 1 under slow clocks let deleted IDs execute again

FA23. It was a documented limit; an independent test of the known limits, by a model, reproduced it.

**Symptom.** With all clocks two hours behind for 45 s after the upgrade, the retry of an ID that version 1 had deleted was applied again.

**Cause.** A range whose horizon was over an hour ahead of the clocks reopened the times in between. That repairs a horizon that fast clocks had moved under
version 1, but slow clocks look the same.

**Fix.** The repair needs the setting `repair_future_horizon`, with which the operator states that the clocks are right. Without it the range logs a warning, keeps
answering those IDs as expired, and continues normally once the clocks are corrected.

**Rejected.** The cluster's creation time and the keys' stamps only bound the times in which IDs were used. Version 1 did not record what it deleted.

**Tests.** `upgrade_with_clocks_that_stay_behind_applies_nothing_twice` in `crates/epochkv/tests/upgrade/future_horizon.rs`. The other tests of that file,
and the simulator's runs with a wrong horizon of version 1, now give the setting.

**Cost.** A cluster that version 1 had left unable to accept new IDs stays so until the operator sets it.
