# The timer of a copy extends and removes the original's chains

**Found by** an independent test of the known leads, by a model.

**Symptom.** A renamed copy of the data directories ran the original's timer four times, each with status 0. None of the original's three chains remained. A test cluster or an empty replacement with another ID removed nothing, but `restore` took its backup as the latest.

**Cause.** A manifest had only the cluster's ID, which a copy keeps. A series accepted a new chain from any cluster.

**Fix.** A manifest has the `cluster_name`. A base or an old chain must have the same ID and name. A series refuses any cluster but that of its latest backup, unless the operator passes `--take-over`. See [the design](../../one-history.md).

**Cost.** Manifest version 5, which 0.4.0 cannot read. After a restore or a rename, the timer fails until the operator acts. Backups from below cluster version 6 have no name, so a copy can still take over a series whose latest backup is that old.
Requiring `--take-over` there would stop every timer at the upgrade, and a name in those manifests would keep 0.4.0 from restoring them.

## Record

- Class: A
- State: Fixed
- Test: `cli::histories::renamed_copy_neither_extends_nor_removes_the_chains_of_the_original`, `cli::backup_chains::base_of_the_source_is_refused_for_a_restored_cluster`, and the expected failure `upgrade::histories::series_of_version_5_refuses_a_renamed_copy`
