# The rerun of an import in a restored cluster undoes writes

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** An import was interrupted, clients changed two of its keys, and the cluster was replaced by a restored one. The rerun exited with 0, recreated a deleted key, and with `--overwrite` reset a counter.

**Cause.** A restored cluster has another ID, so the checkpoint counted as that of an unrelated cluster, and the import started at the first record.

**Fix.** If a checkpoint has the same records and mode and another cluster, and this cluster has the versions of a restore, the import stops. With `--restored-from` it continues under the source's ID,
and checks the receipts as usual. Receipts alone cannot decide: the first block has none, and a test copy has them all, but must not use up the checkpoint that the original needs.

**Cost.** A restored cluster also refuses the file while its import into an unrelated cluster is unfinished.

## Record

- Class: A
- State: Fixed
- Test: `cli::import_export::import_stops_in_a_restored_cluster_and_resumes_once_that_replaces_the_source`
