# A removal with `--older-than 0s` took IDs from after its cutoff

FA21, and `tools-removal-exit-status` of FA25. Found by an independent test of the operator's tools, by a model.

**Symptom.** With one node paused, about 50 permanent IDs from up to 2.8 s after the printed cutoff were removed, and their retries booked twice.
A removal that failed halfway exited with 1 and said "refused".

**Cause.** `0s` counted the records of every stamp, and took the highest one that it saw as the real cutoff, seconds after the start. That was
meant for stamps that wrong clocks had left in the future. The errors of the removal were not converted to exit statuses.

**Fix.** The command reads its clock before anything waits, and the printed cutoff is the only one. Only order can tell a future stamp of an old ID
from that of a new one, so those need `--any-age`. A stamp also follows the node's own clock if that is near the majority's, because the
peers' readings are late. Every error after the first step gives status 4.

**Tests.** `removal_keeps_the_ids_from_after_its_cutoff` and `unfinished_removal_has_an_unknown_outcome` in `crates/epochkv/tests/request_ids/removal.rs`.
`fast_clocks_remove_no_young_id_and_ids_from_the_future_are_removable` now passes `--any-age` for its last step.

**Cost.** `--older-than 0s` no longer selects IDs that are dated in the future. The command needs cluster version 4.

## Record

- Class: A
- State: Fixed
- Test: `removal_keeps_the_ids_from_after_its_cutoff`
- Cost of the fix: `--older-than 0s` no longer selects IDs that are dated in the future
- ID in the customer's list: FA21, FA25
