# The scripts of the known issues could not fail

Found by a review of the tests, by a model.

**Symptom.** 25 of the 26 scripts in `tests/known_issues` passed with any outcome, and a failed setup was a skip. No test ran a `--control`. That hid these:

| Script | What was wrong | Change |
|---|---|---|
| `add_old_node_during_rise.py` | Its setup required the cluster versions 3 and 4. | It compares with the version at its start. |
| `machine_reverted_with_marker.py` | It left out the state directory, which exposes the revert, so its bug did not show. | It reverts that too. |
| `slow_majority_delays_switch.py` | Its control failed 10 of 20 writes, because a write without `ONCE` gets two thirds of the timeout. | It uses `ONCE`: 8 of 20 fail, and none in the control. |
| `contended_key_with_slow_disks.py` | Its control failed all 300 writes, and 267 under `ONCE`. With syncs of 400 ms, an uncontended write takes over 4 s, as it did in 0.3.0, which waited longer. | It uses `ONCE` and syncs of 200 ms: 299 or 300 fail, and none in the control. With 100 ms, 88 fail. |
| `catch_up_fills_disk.py`, `partial_rebuild_exhausts_disk.py` | Their bugs are fixed. | They must pass, and require that the disk was full. |

A script also reported its bug with status 1, which is Python's status for a failed import.

**Cause.** All scripts were treated like the three that depend on the machine's speed.

**Fix.** Every expected failure is strict, the bug's status is 10, and any other error fails the test. Each control is a test that must pass. `.ci/run` has three quick scripts, and `.ci/extended` has the rest.

`partial_rebuild_exhausts_disk.py` passed on 0.4.0 too. Its bug is of 0.3.0, on which it fails: since 0.4.0 the ranges continue without the full node, which so got no delete. Stopping a peer instead left no range with a majority.
The script now gives a peer a nearly full disk too, and also requires reads after the deletes. A node exits with 0.3.0 in one run of one, and with 0.4.0 in three of three; three runs of the present code pass.

**Cost.** None for the product. `.ci/run` takes 7 s for the quick scripts, and `.ci/extended` 12 minutes for the others and the controls.

**Limit.** The machine had a load average above 100. The two scripts in `stress/` showed their bugs there, but so did their controls, so they are unverified on idle CPUs.

## Record

- Class: D
- State: Fixed
- Test: `tests/known_issues/test_known_issues.py`
