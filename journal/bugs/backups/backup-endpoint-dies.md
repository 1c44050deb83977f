# A backup failed at its end if its only endpoint had died

FB35. Found by an independent test of mixed versions, by a model.

**Symptom.** All range files were written, and then the command failed without a manifest.

**Cause.** The final reading of the time, and the survey before a retry, used only the configured endpoints.

**Fix.** After the first directory, every node of it is an endpoint, bound to the same cluster ID.

**Test.** `backup_finishes_after_its_only_endpoint_has_died`.

**Cost.** One more read of the directory.

## Record

- Class: B
- State: Fixed
- Test: `backup_finishes_after_its_only_endpoint_has_died`
- Cost of the fix: One more read of the directory
- ID in the customer's list: FB35
