# A Kubernetes update stopped a third pod while two were down

An independent test of the operator's reports and procedures, by a model, found it.

**Symptom.** With pods 101 and 102 failed, a change of the pod template deleted pod 105. It returned unverified, and every range stalled until an operator acted.

**Cause.** With `podManagementPolicy: Parallel`, a rolling update waits only for pods with higher ordinals, and it never reads the disruption budget.

**Fix.** The StatefulSet has `updateStrategy: OnDelete`, and the manual has a loop that deletes a pod only after `cluster can-stop`. `minReadySeconds` had no effect, and is gone.

**Other options.** `OrderedReady` cannot start a cluster, because no node is ready before a majority runs. An eviction respects the budget, but that covers one region, and blocks every update while one pod is down. `can-stop` knows all regions.

**Check.** The manual's loop ran with `kubectl` against a Kubernetes 1.31 control plane, with a script as the kubelet and a local command in place of `kubectl exec`.
It replaced five pods of five, four beside one failed pod, and none beside two. A write succeeded after each run. CI has no control plane, so its test reads the manifest.

## Record

- Class: B
- State: Fixed
- Test: `test_controller_deletes_no_pod_for_an_update`
- Cost of the fix: An update needs a loop, or another tool that deletes the pods
