# `node --check` as root passed a key that the node could not read

Found by an independent test of the manual's procedures, by a model.

**Symptom.** During `reload-failed` the runbook's command printed nothing. In the same test, `export` in the manifest's pod failed without naming a path, and "Change addresses" omitted the certificate.

**Cause.** Root reads every file. The pod had no writable `TMPDIR`, and the error of an unnamed temporary file has no path.

**Fix.** As root, the check refuses a credential file that only another user than the owner of `data_directory` can read. That never fails wrongly, because an ACL shows in the group's bits, but it misses a file of the wrong group. So the runbook runs the check as the node's user. The error names `TMPDIR`, the pod has a volume for it, and the manual has the step.

**Cost.** None.

## Record

- Class: C
- State: Fixed
- Test: `check_as_root_names_a_file_that_the_owner_of_the_data_cannot_read`, `export_names_a_temporary_directory_that_it_cannot_write`
