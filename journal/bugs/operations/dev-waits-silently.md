# `dev` was silent for 60 s while a range waited for the operator

**Found by** an independent test of the disks, by a model.

**Symptom.** After a reboot, `dev --nodes 1` on a directory of release 0.2.0 with large writes printed nothing for 60 s. Its range
[waited for `confirm-disks --accept-dropped-frames`](../storage/damaged-last-frame.md), which could not run, because `cluster.json` did not exist.

**Cause.** `LocalCluster::start` wrote that file only after all nodes were ready, or after the timeout.

**Fix.** For a resumed cluster, the wait also ends once a node that is not ready has counted a wait for a confirmation. `dev` then writes the file, and its warning names the command.
The file is not written before every wait, because scripts take it as the sign that the cluster serves.

**Test.** `dev_names_the_command_that_a_resumed_cluster_waits_for`. The original script requires a healthy cluster without any command, which would be the lost write of the other bug,
so it still reports the stall.

**Cost.** One status call per node every 200 ms while a resumed cluster starts.

## Record

- Class: C
- State: Fixed
- Test: `dev_names_the_command_that_a_resumed_cluster_waits_for`
- Cost of the fix: One status call per node every 200 ms while a resumed cluster starts
