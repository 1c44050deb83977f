# A very slow disk was not reported as one

The first item of row FC4. Found by an independent test of the operator's tools, by a model.

**Symptom.** With syncs of 2 s on one node, 1 of 10 samples of the status named `slow-disk`. Two named `node-down`, and the others only `slow-node`.

**Cause.** A status waits for a sync, so it missed the survey's 3 s, and every missing status counted as `node-down`. And the ranges of such a node serve without it, so it
made fewer than the three syncs in ten checks that the rule needs.

**Fix.** When a status is late, the client also makes a call that needs no disk. If that is answered, the problem is `slow-disk`. A slow node reports its latest sync of 1 s or more,
however old it is.

**Failed attempt.** Reporting any sync of 1.5 s within ten checks left 3 of 9 samples without `slow-disk`: the node can go longer without a sync.

**Not changed.** The tester also saw `lossy-link`. It did not show in any run here, before or after the fix.

**Tests.** `slow_node_names_its_disk_until_a_sync_is_fast` and `status_names_the_disk_during_a_stalled_sync`. Only the tester's script has covered the client's second call.

**Cost.** One more call to a node whose status takes over 1.5 s.

## Record

- Class: C
- State: Fixed
- Test: `slow_node_names_its_disk_until_a_sync_is_fast`
- Cost of the fix: One more call to a node whose status takes over 1.5 s
- ID in the customer's list: FC4
