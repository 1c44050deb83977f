# The manual's `durable_marker` settings stopped a node under the systemd unit

An independent test of the operator's reports and procedures, by a model, found it.

**Symptom.** With `marker_directory = "/mnt/epochkv-marker"`, the node exited with `Read-only file system`, although `node --check` passed in a shell.

**Cause.** `ProtectSystem=strict` leaves only the unit's own directories writable. Any other `data_directory` had the same fault, and nothing ordered the start after the volume's mount.

**Fix.** The manual has the missing steps: the directory's owner, and a drop-in with `ReadWritePaths` and `RequiresMountsFor`. The unit and the runbook refer to them.
`ProtectSystem=full` would need no step, but would give up the protection for everyone, and still start a node before its volume.

**Check.** No systemd ran. The finder's script, which applies the unit's mounts in a namespace, now starts the node. The test compares the manual's directories with the writable ones.

## Record

- Class: B
- State: Fixed
- Test: `test_unit_can_write_the_directories_of_the_manual`
- Cost of the fix: None
