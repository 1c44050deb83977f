# A second import resumed from the checkpoint of one that still ran

Found by an independent test of the tools, by a model.

**Symptom.** An import was suspended, and the same command ran again and finished. A client changed an imported counter. The first process continued and reset it.

**Cause.** The checkpoint had no owner. The two processes shared the request ID of one block, and each made its own for the later ones.

**Fix.** An import locks its input file, and a file in the state directory that is named after the cluster, the records and the mode. A second import with the same identity is
refused with status 3. One that loads the same file into another cluster runs, and keeps its checkpoint in the state directory.

**Test.** `running_import_refuses_a_second_one_only_in_the_same_cluster`, which fails without the fix.

**Superseding.** A later change let an import replace the checkpoint of its path's earlier content. Another independent test, by a model, replaced the file by a rename
while its import ran. The new file's lock was free, so both imports used `FILE.progress`, the first removed it, and a rerun of the second undid clients' writes. An import without
records removed the checkpoint too. The path now has a lock file of its own, an import removes only its own checkpoint, and one that wrote nothing restores those that it superseded.
A checkpoint also holds a hash of its input's path, so that one in the state directory is superseded alike. The tests are `import_of_a_renamed_file_keeps_the_checkpoint_of_a_running_one`,
`import_without_records_keeps_the_checkpoint_of_an_interrupted_one` and `import_supersedes_a_checkpoint_of_its_path_in_the_state_directory`.

**The identity of a path.** A third independent test, by a model, found two gaps in that hash, which was of the absolute path as typed. Through a symbolic link or `..`, an import did not supersede the
checkpoint of the same file, so a later resume left 104 keys with other values. And all files behind `/dev/fd/0` had one hash, so an unrelated import removed a checkpoint, and the rerun undid a client's delete.
`identify_input_path` is now the one definition: the canonical directory with the file name, or none for a path that leads to a file descriptor. A resumed import also kept the checkpoints that it supersedes, and now removes them
before it writes. The tests are `import_supersedes_a_checkpoint_of_its_path_with_another_spelling`, `import_of_a_file_descriptor_keeps_the_checkpoint_of_another_file`,
`resumed_import_supersedes_a_checkpoint_of_its_path` and those of `input_path.rs`.

Rejected: excluding all of `/dev`, which has `/dev/shm`; and resolving a link in the last component. That link has its own `FILE.progress`, and pointing it to another file is a way to replace the path's content.
A `/dev/stdin.progress` that an earlier release wrote as root is no longer read.

**Limits.** Two users or machines exclude each other only through the input file, so only if its file system has locks and the first has saved `FILE.progress`.

**Cost.** None measured.

## Bind mounts

A further independent test, by a model, reached one directory through two mounts. The paths differ, so a stale checkpoint was not superseded, and its import resumed with wrong values. A checkpoint now also has a hash
of the file name and of the directory's device, inode and creation time. The test is `import_supersedes_a_checkpoint_of_its_directory_at_another_mount_point`.

## Record

- Class: A
- State: Fixed
- Test: `running_import_refuses_a_second_one_only_in_the_same_cluster`
- Cost of the fix: None measured
