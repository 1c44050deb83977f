# `salvage` mixes a cluster with its copy

**Found by** an independent test of the known leads, by a model.

**Symptom.** With all three directories of a cluster and one of its renamed copy, 18 of 18 salvages exited with 0, and had the copy's values in place of acknowledged writes. Directories that a return to disk snapshots had discarded did the same.

**Cause.** Only the cluster's ID was compared, and replicas were grouped by range and epoch number.

**Fix.** The command refuses directories that differ in `cluster_name`, in an epoch, in a restart of a range, or in the later boots of one node. See [the design](../../one-history.md).

**Cost.** A node that has not run since a rename needs `--renamed-from`. Directories from below cluster version 6 have no name and no restarts, so among themselves only their epochs and boots are compared.

## Record

- Class: A
- State: Fixed
- Test: `cli::histories::salvage_refuses_two_cluster_names_without_a_stated_rename`, `cli::histories::salvage_refuses_a_directory_that_a_return_to_a_copy_has_discarded`
