# An import into the original resumed the checkpoint of its copy

An independent test of the fix, by a model, found it. An import into a copy was interrupted. An import of the same file into the original then
exited with status 0, and stored 8,000 of 10,000 records.

**Cause.** The checkpoint identified its cluster only by `cluster_id`, which a copy shares.

**Fix.** The checkpoint records `cluster_name`. An import that would resume one with another name is refused, because starting again would repeat
writes in a renamed cluster. An import does not supersede a checkpoint with another name. The field is outside the checksum, so the earlier and
the new format are compatible in both directions.

**Cost.** After a cluster is renamed, or if only nodes of 0.2.0 vote during an upgrade, resuming needs the removal of the field, as the error says.
A checkpoint without a name still resumes in any cluster with its ID.

**Test.** `import_neither_resumes_nor_supersedes_a_checkpoint_with_another_cluster_name` in `crates/epochkv/tests/cli/import_export.rs`.

**Remaining.** An independent test of the fix, by a model, found two regressions, which have no expected failure. The fix stays, because the old bug omitted records without any error.

- After a rename, an import of other values does not supersede the old checkpoint. Removing its name then resumed it, and about 1,000 of 3,000 keys kept the other values. The error now gives that remedy only if no later import has written the keys.
- With 2 of 5 nodes upgraded, 19 of 90 identical reruns were refused, because the nodes without a name answered first.
