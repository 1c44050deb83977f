# A chain with missing files displaced a whole one

**Found by** a review, by a model.

**Symptom.** When a chain lost a file, the series started a new one. `--keep-chains` counted the broken chain, and removed a whole one in its place.

**Cause.** `remove_old_chains` read only the last manifest.

**Fix.** A chain counts only if its listing has the backups and bytes that this manifest names. A broken chain stays until enough later ones are whole, because its earlier backups may be intact.

**A second case.** Overlapping runs can have the same base, and one of their increments is then no link of the chain. Its bytes made up for a missing file, so the series extended the broken chain, and counted it.
A chain with more backups than its last manifest names is now checked file by file. In S3, each later run of that chain therefore reads all its manifests.

**Cost.** A broken chain takes space beside the kept ones. Damage that keeps the sizes is found only by `restore --dry-run`.

**Changed test.** The test below expected the removal of the whole chain. It now requires that this chain stays readable, and that the next full backup removes both.

## Record

- Class: C
- State: Fixed
- Test: `series_skips_unfinished_backups_replaces_a_broken_chain_and_removes_old_chains`, `increment_outside_the_chain_hides_no_missing_file`
