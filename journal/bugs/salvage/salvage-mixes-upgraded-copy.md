# `salvage` mixes a cluster of 0.4.0 with its upgraded copy

**Found by** an independent test of the fixes to backups, by a model.

**Symptom.** With one directory of a cluster and two of a renamed copy that had rehearsed the upgrade, the command exited with 0, and the backup had only the copy's values.

**Cause.** A directory from below cluster version 6 has no name and no restarts, and was accepted beside any other.

**Fix.** A usable directory without a name counts as one with another name. The version rises only while all nodes run, so one history rarely has both kinds.
Comparing the boots that each directory names for the others would not recognize an original that has not run since the copy.

**Cost.** Such a mix of one cluster needs `--renamed-from`. Two histories whose directories are all from below version 6 can still be mixed.

## Record

- Class: A
- State: Fixed
- Test: `upgrade::histories::salvage_refuses_directories_of_versions_5_and_6_without_a_stated_name`
