# A catch-up discarded the confirmation of a disk

**Row.** FB33, second part. An independent test of the trust levels, by a model, found it.

**Symptom.** `confirm-disks` succeeded while one of three members was still copying the range. That member was unverified again after the
copy, and the range stayed stalled until the command was repeated.

**Cause.** The confirmation raised only the existing replicas. Each later epoch takes its trust level from the node's list of boots.

**Fix.** The confirmation raises the unverified entries of that list too.

**Test.** The script `confirmation_of_a_disk_outlasts_its_catch_up`, which fails without the fix, and the mutant
`confirmation-is-lost-in-a-catch-up`.

**Cost.** A later sign that the node has run on another directory withdraws the confirmation, so the operator is asked again.

## Record

- Class: B
- State: Fixed
- Test: `confirmation_of_a_disk_outlasts_its_catch_up`
- Cost of the fix: A later sign that the node has run on another directory withdraws the confirmation, so the operator is asked again
- ID in the customer's list: FB33
