# A salvage of two moments has status 0, and applies a transaction that was answered as aborted

**Found by** an independent test of salvage, by a model. Commit 700165aa does the same; 0.4.0 was not run.

**Symptom.** A is 1, and B's node is copied. A transfer from A to B applies, and one from A to C with `min` 0 is answered as aborted. The other nodes are copied before their next `Settle`.
The salvage had status 0 and named no key. It lacked the first transfer, and had the second. Under load, keys also lacked an acknowledged transaction before their later writes.

**Cause.** `resolve_queues` treats an attempt that lacks a part and an outcome as void, and evaluates the later entries without it. That is exact only for directories from one moment.
No part is applied on only some keys, so the part checksum stays 0.

**Fix.** The same pass finds the *ambiguous* keys: those on which an entry is evaluated after such an attempt, directly or through later attempts, and the attempt's own keys. An attempt with an exact negative vote was never applied, and does not count.
Without `--latest-directories` the salvage lists them, marks them as incomplete in the manifest, and has status 1. The records are the same as before.

**Other options.**

- Cutting those keys at the attempt discards acknowledged writes if the directories are from one moment, which was a [bug of the rollback](salvage-rollback-discards-behind-void-attempt.md).
- Applying the attempt is impossible without the operations of its absent part.
- Reporting every such attempt adds nothing: without a later entry, the keys have a prefix of their history, like any older copy.
- Reporting only later entries whose status would differ misses the gaps before later writes.

**Cost.** Nodes that are killed together under load look the same. With 14 clients on 8 to 48 hot counters and 6 to 10 nodes, 3 of 10 such salvages had status 1, with 5, 5 and 8 ambiguous keys, and no other defect.
With `--latest-directories` all 10 had status 0 and the same export. All 3 clusters that were stopped while idle had status 0.
`salvage_has_the_acknowledged_transactions_that_were_still_queued` kills its nodes under load, so it now passes that option, and compares the result with one without it.

The optional rollback voids the same attempts, so it can also have a write that was answered as failed. It always has status 1, and lists the ambiguous keys too.

## Record

- Class: A
- State: Fixed
- Test: `cli::histories::salvage_with_a_write_after_a_missing_part_needs_latest_directories`, `salvage_of_different_moments_reports_the_keys_of_an_aborted_transaction`, `salvage_reports_the_keys_whose_results_depend_on_an_attempt_with_a_missing_part`
