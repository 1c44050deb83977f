# Refusals where the files cannot decide

**Problem.** Four known issues had two histories with equal files, and the code assumed the harmless one. Their entries argued that no fix was possible. That holds for an answer, but not for a refusal.

| The files cannot tell | Before | Now |
|---|---|---|
| A new permanent ID from one whose record is gone | It executed. | The key is fenced until `request-id reopen`. |
| Right clocks from equally wrong ones | The target's time was the cutoff. | `--expire-ids-before` is required. It also bounds the expiry floor. |
| An older copy from a node that stopped earlier | Status 0 with a majority | Every member's intact directory, or `--latest-directories` |
| Whether the operator saw a salvage's status 1 | `restore` succeeded. | The manifest lists the keys, and `--accept-data-loss` is required. |

A damaged directory does not count as a member's: with three replicas, one damaged and one older copy hide a write just as an absent one does.

**The fence** needs no new state: it is the existing trace "a permanent ID was removed without a fingerprint", less the reopened keys. So data of earlier releases is fenced without a migration.

| Option | Verdict |
|---|---|
| Answer *expired* in the state machine | Rejected. That answer is final, so each new booking reference sent before the reopening would be unusable forever. It would also change the execution of logged commands. |
| Refuse as unavailable | Rejected. That refusal has no text, and clients retry it until their timeout. |
| Refuse as invalid before proposing, after the linearizable read that already finds a duplicate's result | Chosen. It costs other ranges one boolean per write. |
| Fence only from cluster version 5, where the reopening exists | Rejected. One stopped node keeps a migrated cluster at version 4, where retries would apply again. So a rolling upgrade of a cluster with such a trace refuses new permanent IDs until it ends. |

Nodes still execute the removal step of 0.3.0's `--drop-fingerprints`, which logs and old command lines hold. It now fences its keys.

**Tests.** With the executable of 0.3.0, `permanent_id_whose_record_was_in_a_damaged_chunk_is_not_applied_again` gives 2 for 1, `salvage_of_a_majority_with_an_older_copy_is_incomplete` status 0,
and `restore_takes_no_cutoff_from_equally_slow_clocks` no refusal. The simulator no longer allows a second execution after a removal; the mutant is `fenced-key-accepts-permanent-ids`.
