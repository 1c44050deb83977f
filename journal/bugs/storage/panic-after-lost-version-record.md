# A node whose log had lost its cluster version panicked at a checkpoint

Found by an independent test of the disks, by a model.

**Symptom.** A node lost its oldest log segment, which had every metadata record, and started with a full disk. It panicked with `needs cluster version 5, and this node has 4`.

**Cause.** The replay restored the measurements of durations, but took the version only from the metadata and the snapshot files. The checkpoint of the full disk logged them again.

**Fix.** A start has at least the version of every record that it has replayed. So have the snapshot files that it writes in place of a damaged log.

**Cost.** None.

**Test.** `node_that_has_lost_its_metadata_takes_the_version_of_its_other_records`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `node_that_has_lost_its_metadata_takes_the_version_of_its_other_records`
