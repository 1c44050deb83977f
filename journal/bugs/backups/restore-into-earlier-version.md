# A restore did not check the target's cluster version

Found by an independent test of the tools, by a model. The second symptom was found during the fix.

**Symptom.** A restore into a cluster of version 2 or 3 failed with `restore.operation is not a backup record`, for a backup with fingerprints only after it had begun to write records. A salvage of version 2 directories
was restored into version 3 without an error, and a removed long-lived ID then applied again.

**Cause.** Only upgraded nodes name the version that a request needs; earlier ones cannot decode it. Version 3 does decode a trace with an open cutoff, but takes that for a time in 1970.

**Fix.** Before its first write, the restore computes the version that the backup needs, and refuses a lower one with both numbers. Expired IDs, fingerprints and an open cutoff need version 4, and other removed IDs version 3.

**Cost.** One survey of the cluster for each restore.

**Tests.** `restore_of_an_earlier_backup_names_the_required_cluster_version`, `restore_of_an_open_cutoff_into_version_3_is_refused` and `only_a_backup_with_fingerprints_is_refused_by_version_3` in
`crates/epochkv/tests/upgrade/restores.rs`.

## Record

- Class: A
- State: Fixed
- Test: `restore_of_an_open_cutoff_into_version_3_is_refused`
- Cost of the fix: One survey per restore
