# A rerun of an import did not find its checkpoint

Found by an independent test of the fixes, by a model.

**Symptom.** An import was interrupted, and a client deleted an imported key. The rerun started at the first record and undid the delete, with status 0. That happened
after an import of the same file into another cluster, and after a full home directory had become writable again.

**Cause.** An import replaced and then removed a `FILE.progress` of another identity. The state directory was the home directory's or one in `/var/tmp`, whichever was writable at
the time, and only that one was read. A node chose the directory for [its cluster record](../cluster-identity/empty-node-identity.md) in the same way.

**Fix.** An import never replaces a checkpoint of another identity, and uses the state directory then. That directory's path depends only on the environment, and a read-only one
is still read. A node has no such choice either: without `XDG_STATE_HOME` it writes and reads a copy in both directories, because service accounts often lack a home directory.

**Tests.** `import_into_another_cluster_keeps_the_checkpoint_of_an_interrupted_import` and the refusal with an unusable `HOME` in
`import_without_a_checkpoint_beside_its_input_resumes_from_the_state_directory`. `any_durable_copy_restores_the_cluster_id` covers the node's copies, but not the choice of their directories.

**Cost.** An import that needs the state directory is refused without a writable home directory, until `XDG_STATE_HOME` is set. The `FILE.progress` of an import that is never
resumed stays until it is deleted.

An independent test of the fix, by a model, found that it also kept the checkpoint of the file's earlier content. A later import of that content resumed from it, and left
records out with status 0. An import now replaces such a checkpoint of the same cluster; the test is `import_of_the_edited_file_supersedes_an_interrupted_one`.

## Record

- Class: A
- State: Fixed
- Test: `import_into_another_cluster_keeps_the_checkpoint_of_an_interrupted_import`
- Cost of the fix: An import that needs the state directory is refused without a writable home directory, until `XDG_STATE_HOME` is set
