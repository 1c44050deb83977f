# Proving that a state is whole, and of one history

Independent tests by models found that `backup`, `restore`, `salvage` and watches took a cluster's ID for its history, and judged each range alone. The rule is now: a tool exits with 0 only for
a state that it has proved whole, and of one history. The options below were compared by reasoning, and only the chosen ones were built.

## What identifies a history

A copy of the stopped directories has every byte of the original. Only what is drawn afterwards differs, and that is the boot IDs.

| Option | Result |
|---|---|
| The operator gives the history a new ID | A forgotten step gives wrong answers again. |
| A cursor names its gateway's boot | Only that node can check it, and a cursor must outlive its node. |
| The configuration log lists all boots | Every watch would need that log's majority. |
| A receipt, as for backups | A watch would write, also on a full cluster and with the role `read`, and the receipt expires. |
| Gaps in the watch clock | They rest on wall clocks, and merged positions fall into gaps too. |
| A command that marks a range at its first watch | It delays that watch by a commit, and does not help a salvage. |
| **Each replica lists the epochs that kept no majority of boots** | Chosen. It needs no command and no message beyond a snapshot's header, and a rolling restart adds nothing. |

The list is outside the store and its digest, because each replica starts it when its node adopts cluster version 6. It records that epoch, and accepts whatever is older.
A salvage compares all overlapping replicas. A whole cluster returns together, so one range suffices for a cursor. Cursors first named a restart too, and
[now name a boot](bugs/rollbacks/cursor-outlives-snapshots-of-version-5.md), because accepting older restarts was a gap.

Boots do not distinguish a copy from an original that has not run since: the original is then an older state of the copy's history. Only `cluster_name` does, so the nodes' metadata and the manifests have it.
A copy with the original's name cannot be told from a return to disk snapshots, and the manual already excludes it.

## Who may extend a series

The suggested rule accepted any cluster whose restore had finished. A restored test cluster meets that too, and its data would become the latest backup. Nothing in a cluster says whether it replaces its source,
so the operator says it once, with `--take-over`. Until then the timer fails, which the manual's alert reports.

## Directories from different moments

| Option | Result |
|---|---|
| Look for a retained outcome whose other key has an earlier timestamp | Outcomes are forgotten within about a second, so a pause in the bookings hides the gap. |
| Compare the times at which the logs end | An idle node and a node that died earlier look like an older copy. Any tolerance is wrong in one direction. |
| Require `--latest-directories` after any transaction | Sound, but it adds no knowledge. It remains for directories from below cluster version 6. |
| **A sum over the applied parts that cancels for whole transactions** | Chosen. It is exact but for a 64-bit collision, and takes 8 bytes per range. It does not say which keys are affected. |

Weights by rank, such as 2, 0 and −2 for three keys, would miss an absent middle part. With `n` − 1 for the lowest key and −1 for the others, no proper subset cancels.
The flag that makes a part count replaces a byte in its list of other keys that was always 0, so messages keep their layout and size. With an additional byte,
the simulated overload test, which charges CPU time per byte, had a goodput of 1,602 bookings/s against its limit of 1,800. An attempt that started just before the rise to version 6 does not count.

### Why a salvage cannot always repair them

Keys `a` and `b` are in ranges without a common node.

1. One transaction writes `a` = A0 and `b` = B0.
2. The nodes of `a` are copied.
3. Another transaction writes `a` = A1 and `b` = B1.
4. The nodes of `b` make a checkpoint, reuse their log segments, and are copied.

The whole states are (A0, B0), (A1, B1) and the empty one. The copies have A0 and B1. A1 was never on the first nodes before their copy, and never on the second ones at all. B0 is overwritten. Request records have only
hashes of them. So no program can compute a whole state with any key, and since a salvage does not know which keys a forgotten transaction had, that holds for all keys. A range that has lost its majority is the same
case, which 0.4.0 already excluded: its surviving copy is the older moment.

| Option | Result |
|---|---|
| Return the later ranges to the earlier moment from their logs | [Built later](salvage-rollback.md), and off by default. It works only if no checkpoint lies between the copies, and discards acknowledged writes that the directories have. |
| Keep the replaced values, or every part on every key's range | Copies can be any time apart, so nothing could ever be dropped. |
| Leave out the affected keys | They are unknown once the outcomes are forgotten, and a transaction without one of its keys is partial too. |
| Refuse the restore even with `--accept-data-loss` | It would withhold the only copy of the data from an operator who has accepted a loss. |
| **Refuse by default, and name the partial transactions in the refusal and in the option's help** | Chosen. Both used to speak only of lost writes. |
