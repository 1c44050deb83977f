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

## Details cut from the operator's manual

This is the text from before the rewrite for release 0.4.0, without its links.

### Restore

    epochkv restore backups/monday

The target is an initialized cluster without keys, of any size and replica count, and not the backup's source. Keep
clients away until the restore ends. Keys that were written and deleted there do no harm, unless the backup has the request ID of such a write, or lists it as removed or expired.
Any other answer, such as *cancelled* or a failed condition, also makes the restore refuse if the source may have removed or expired its ID without listing it. If a client's write takes the place of a record of the backup, or its transaction waits on such a key, the restore fails with status 4.
If it is interrupted, start again with a new cluster.

| Afterwards | |
|---|---|
| Versions | Every key, present or absent, has a version above 2^40 and above any that the source can have issued, also after the backup. A conditional write with an old version fails. |
| Request IDs in the backup | A retry gets its original result, with the source's version. |
| Transactions | A retry or a resolve through any of their keys gets the original result. They need a target of cluster version 5, as deadlines and holds do. |
| Deadlines and holds | They keep their times. Nothing expires until the restore has succeeded, and overdue keys and holds then expire at once. Until then, and permanently after an interrupted restore, the status reports `unfinished-restore`. |
| Expired request IDs | They stay expired, also those that a jump of the source's clocks has expired early. A backup that does not list them needs a cutoff. |
| Writes after the backup | They are lost with their request IDs, so a retry executes, unless its ID is from before a cutoff. |
| Ranges | They are split for the new cluster's size, into parts of about equal size in bytes, up to about 32 MiB. Request records, fingerprints and tombstones count. Leave each node room for one part above its share. Pins and epoch histories are not restored. |

Some backups need a decision, and `restore` refuses them with status 3 before any write. `restore --dry-run` shows what applies.

| The backup | `--json` | Needs |
|---|---|---|
| Is a salvage that may lack acknowledged writes | `incomplete_keys` | `--accept-data-loss` |
| May lack records of IDs with a lifetime | `needs_cutoff` | `--expire-ids-before TIME` |
| May lack records of permanent IDs | `fenced_keys` | A target of cluster version 5. Those keys are fenced there until `request-id reopen`. |

#### The cutoff of request IDs

A backup by release 0.2.0 or earlier, or of its nodes, and a salvage that may lack request records, do not show every ID that the source has executed.
Give a time between the source's last write and now, from a clock that you have checked:

    epochkv restore backups/monday --expire-ids-before 2027-01-31T12:00:00Z

Every ID with a lifetime that was created before it is answered as expired, unless the backup has its record. An earlier time lets an ID execute again,
so add the error of any client's clock that was ahead. A time over 30 s after the target's is refused, because it would expire new IDs.
