# Receipts for resumed imports

## Problem

A checkpoint says that records are finished, but the cluster may be a copy or may have been rolled back. Release 0.3.0 guessed from `cluster_name` and from the
versions of 512 keys. One later write of the last finished key defeated that: `import_is_refused_after_a_rollback_of_overwritten_keys` gets status 0 from 0.3.0,
with 100 of 5,000 records missing. A renamed cluster was refused without need.

## Options

| Option | Outcome |
|---|---|
| A marker key | It shows in scans and exports. Not built. |
| One cancelled request ID per block, on its last key | It misses the rollback of the block's other ranges. Not built. |
| One per set of replicas | Fewer records, but a move separates a receipt from the other ranges that it stands for. Not built. |
| **One per range and block; the checkpoint keeps each range's latest** | Chosen. A resume sends one request per range, however long the import ran. |

The first checkpoint gets a receipt too, or a copy would use up the original's checkpoint. The check is a delete whose condition never holds. A `resolve`
would store the receipt that it looks for, and a full node refuses a put. An import supersedes no checkpoint whose receipts are missing.

An independent test by a model found that a running import replaced lost receipts by new ones, and that the first block used the ranges from before the import's splits.
It now checks each receipt that it replaces, and all of them at its end. The figures below are from before that further round trip per block.

A permanent receipt would leak memory. After 7 days the resume is refused, because an expired ID proves nothing.

## Cost

2 million records into one node, with the client on three cores of a machine that others loaded heavily (load averages of 19 to 82 were seen). The figures are `write_duration_s`, in alternating runs.
The new executable was built without LTO, so it is not built like that of 0.3.0.

| Input | Node | 0.3.0 | Receipts | The same build without receipts |
|---|---|---|---|---|
| Sorted; first version | Each its own | 7.4, 7.4, 7.3 | 7.8, 8.8, 11.1 | |
| Shuffled, 1,000 ranges; first version | Each its own | 10.1, 12.6, 13.3 | 12.7, 16.9, 16.0 | |
| Sorted | 0.3.0 | 6.0, 5.9, 5.3 | 5.6, 6.7, 5.2 | |
| Shuffled | 0.3.0 | 8.5, 8.1, 7.5 | 9.2, 9.1, 9.4 | |
| Shuffled, with the control | 0.3.0 | 13.4, 12.5, 12.6, 11.7 | 13.6, 12.3, 12.1, 15.2 | 13.9, 13.8, 12.0, 11.5 |

The first version made a tree insertion per record, and tests shared its cores. Timed inside the process, receipts now take 32 to 39 ms of the sorted import (0.6%), and 229 to 318 ms of the
shuffled one (3%), of which 155 ms find the ranges. That explains only part of the fourth row's difference. The control has the same median as the receipts, 12.9 s, but the noise exceeds 3%.

## Ambiguous rows

A last row without a line end, and a row with an empty value above the header, are refused until `--accept-ambiguous-rows`. One error lists both, so the option accepts nothing unseen.
Of 46 generated variants of a CSV file, that newly refuses three: no final line end, padded title rows, and a header of two rows. That run compared record counts only. Excel's `sep=` line is exempt. Rejected exemptions:

- A closing quote: a cut between doubled quotes looks the same, and JSON values have many.
- An ignored last column: the row is whole, but the missing line end is the only sign that later rows are gone.
- An empty row below the title: it makes a record unlikely, not impossible.

## Limits

- A file that is cut at a line end has the bytes of a complete, shorter file. Only `--expect-records` distinguishes them.
- A copy of the cluster from after the interruption has every receipt. Only `cluster_name` distinguishes it, so the [review](review-of-import-and-id-lifetime.md) restored that rule.
- While the configuration log does not answer, the receipts follow the client's directory, which can lack a split of the last second.
- A running import misses a rollback that loses only writes of its current block.
- The test of a partial rollback rolls back all three ranges and stores two receipts again. No test rolls back one of several sets of replicas.
