# The rolling restart stopped after one node on a degraded cluster

An independent test that followed the manual as a user, by a model, found it.

**Symptom.** On five full nodes, the manual's loop raised `max_data_bytes` on node 1, waited five minutes, and ended. Writes stayed refused.

**Cause.** After each node, the loop waited for a healthy cluster. That never comes while another node still has the problem that the restart cures, or is down.

**Fix.** `cluster status --node ID` succeeds once that node is ready and no range waits for it, and the loop uses it. `can-stop` alone decides whether a stop is safe.
Without any wait, a bad configuration would stop two of five nodes before `can-stop` refused. `/readyz` would need each node's HTTP address and the certificate authority in the loop.

**Check.** The manual's loop restarts all five full nodes, and a write then succeeds.

## Record

- Class: C
- State: Fixed
- Test: `status_of_one_node_ignores_the_problems_of_others`
- Cost of the fix: The loop needs the command line of 0.5.0
