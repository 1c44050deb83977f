# A survivor with a new address could not be confirmed

Found by an independent test of the core, by a model.

**Symptom.** After a power loss three of five nodes returned, one with a new address. Every range stayed stalled, and `cluster confirm-disks` said that no range waits.

**Cause.** The survey asked each node only at its listed address. Only the configuration log can change that address, and the log waited for the confirmation.

**Fix.** If a node does not answer at its listed address, the survey takes the one process of the cluster that has its ID and advertises another address. It looks at the other listed addresses and at the
endpoints. `status`, `declare-lost`, `can-stop` and `backup` use the same survey.

The first version also replaced the address in the node's entry. An independent test of it, by a model, found that `status --wait` then passed before the address was listed, so a fast rolling move left a Rust
client with only closed addresses. Such a node is now reported as `not-joined`, and `can-stop` does not count it.

**Tests.** `disks_of_rebooted_nodes_with_new_addresses_are_confirmed` and `cluster_is_healthy_only_once_a_new_address_is_listed`, which fail without their fixes. The finder's script passes.

**Cost.** While a node is down, a survey waits up to 3 s longer for a silent endpoint that is no listed address. The operator must give the new address as an endpoint.

## Record

- Class: B
- State: Fixed
- Test: `disks_of_rebooted_nodes_with_new_addresses_are_confirmed`
- Cost of the fix: While a node is down, a survey can take 3 s longer
