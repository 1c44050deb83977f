# The simulator's operator declared an intact disk restored

Found by the simulator's fresh seeds: 300011064 of `oldest-upgrade`, at `59dbd65`. The bug is in the simulator, and the nodes behaved as documented.

**Symptom.** The configuration log stalled permanently, so an `AddNode` call had no result.

**Cause.**

| Time | Event |
|---|---|
| 0.8 s | Epoch 3 of the key range lasts less than the monitor's interval, and is not observed. |
| 2 to 6 s | Node 3 is rolled back and recovers. Node 1 is declared lost. |
| 6.5 s | Node 3 loses power, and stays unverified in the configuration log. |
| 9.4 s | Node 5 has a corrupt log, and shows epoch 3. That names node 3's boot from before the rollback, so `count_damaged_members` counts the rollback again. |
| 36.9 s | The log waits for `cluster confirm-disks`. The operator calls node 3 restored, which leaves two usable members of five. |

The seed gives another run on later code, which still had the cause.

**Fix.** An epoch does not count against a node if it precedes those in which the node has recovered. No check has changed, and such a run admits more faults than before.
With only that change, the seed passes at `59dbd65`: the operator confirms node 3, and the log serves.

**Test.** `late_observation_of_an_old_epoch_does_not_count_a_repaired_rollback_again` stalls in the same state without the fix. Scripts with two quick switches did not reach the case, because
the monitor observes all machines before each scripted action. So the script uses the new action `PauseMonitor`.

**Cost.** None in the product.

## Record

- Class: D
- State: Fixed
- Test: `late_observation_of_an_old_epoch_does_not_count_a_repaired_rollback_again`
- Cost of the fix: None
