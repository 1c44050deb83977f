# With one directory missing, `salvage` lists too few keys

**Found by** an independent test of the fixes to backups, by a model.

**Symptom.** Of snapshots of 15 running nodes, 14 gave status 1, but 124 to 229 transactions were partial although none of their keys was listed. With all 15, every key was listed.

**Cause.** Any incomplete key counted as the explanation of a nonzero part checksum.

**Fix.** It counts only if the directories cannot be from different moments: with `--latest-directories`, one directory or one range. Otherwise every key is incomplete.

**Cost.** Without that option, the list of an incomplete salvage can be longer than the damage.

## Record

- Class: C
- State: Fixed
- Test: `cli::histories::salvage_of_directories_from_different_moments_is_incomplete`
