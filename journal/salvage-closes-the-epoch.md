# Salvage closes the epoch

## Problem

Five `leaderless` writes were each acknowledged by another majority, and all nodes were killed. `salvage` of all five intact directories
gave four keys and exit status 0. It took each range from the one directory with the most commands. That is right for Multi-Paxos, whose
logs are prefixes of each other, and wrong for several lanes.

## Options

| Option | Result |
|---|---|
| Execute the union of all logs, sorted by the size of each dependency set | No write is lost, but two writes to a key can swap, and a write that a chosen closing has dropped can return. Rejected. |
| Start the nodes in the process, and let them switch | It needs a majority that is usable, which is the case that salvage exists without. Rejected. |
| Give the logs to the closing rule as reports | Chosen. The rule is a pure function of reports. |

## Decisions

- A member that has not reached the epoch reports an empty log. Without that, killing all nodes during a switch would leave the new epoch
  with one reporter, and a salvage of five intact directories would call itself incomplete.
- An accepted closing is adopted, as in phase 1. Its successors may have run on other nodes, so each of them needs a quorum of directories
  that have not reached it.
- The reports first count as unverified, because no marker comes with a copied directory. Only an ambiguous result is judged again with the
  recorded trust levels.
- Without a quorum, every command that continues a lane is executed, in the order of the known dependencies, and the exit status is 1.
- The state that can execute the closing is known only after all logs were read. Keeping every candidate would take up to five times the data
  in memory, so the command reads the selected directories a second time, and now holds one directory at a time.
- A damaged segment header is rebuilt from the first frame, which has the salt. The sequence number is only in the frame's checksum, and is
  found by trying the numbers from the frame's oldest needed one. A start uses that too: it sets the segments aside, after which a salvage would
  not read them.

## Checks

The simulator salvages copies of the directories about every 10 s of each run. In seeds 0 to 999 that gave 2,922 complete ranges, each
with every acknowledged result, and 114 incomplete ones, all from partial sets of directories or runs with lost disks
(`epochkv-simulator --seeds 0..1000 --counters`).

## Details cut from the operator's manual

This is the text from before the rewrite for release 0.4.0, without its links.

### Salvage

`epochkv salvage DATA_DIR... --output DIR` writes a backup from the data directories of stopped nodes. It needs no
cluster, only reads the directories, and accepts damaged ones. Give it every directory that remains. It reads
each of them twice, and needs memory for one at a time. If the two readings differ, as on a failing disk, it reads the directory again
until two agree. After seven differences it leaves the directory out; copy such a directory to another disk first.

A file that the device cannot open or read counts as damage, and so does a snapshot of another cluster, of which nothing is used. The
files that an earlier start has set aside are read too, which needs memory for a further copy of that directory.

The replicas of a range hold different tails of its latest epoch. The command therefore closes that epoch from all directories, with
the rule of a running cluster. **With the intact, latest directories of a majority of each range's replicas, the backup
has every acknowledged write.** It can also have writes that were never acknowledged. Transactions that were still in flight are
completed or dropped as a whole. An incomplete range can also lack its part of older transactions, whose other keys no directory names.

An older copy of a directory looks like that of a node that stopped earlier, so only you can exclude one:

| Intact directories of each range | Exit status |
|---|---|
| All members | 0 |
| A majority, with `--latest-directories`, which states that each node last ran on the given directory, and that none was restored from an older copy | 0 |
| A majority without that option, or fewer | 1 |

The status is also 1 if any directory, even a damaged one, has a commit or a command of a later epoch that the majority lacks, or if a log's end is uncertain.

A log that ends before its synced position is damaged. Any other directory whose log ends in an invalid frame does not count toward the majority, unless you give
those of all members. That also holds after a start has dropped the frame, unless the synced position or the marker showed it as unacknowledged. A newest segment that was cut short, as by an interrupted copy, is damage; that of an earlier release counts like an invalid frame.
After large writes, an intact segment of an earlier release looks the same, so a bare majority of such directories can give status 1 too.
So does the only replica of a range, if an earlier release wrote its log last and that log has either end.

With status 1 the backup is written, and its manifest lists the incomplete and missing keys. `restore` then needs `--accept-data-loss`.

| Line | `--json` | Meaning |
|---|---|---|
| `damage` | `damages` | A directory has this damage. It does not matter unless a range is incomplete. |
| `incomplete` | `intervals` with a `defect` | These keys may lack acknowledged writes, with their request records. The line names the damage, or the nodes whose directories would complete the range. In `leaderless`, the last writes to a key may also be applied in another order than their results showed. |
| `missing` | `missing_keys` | No directory has these keys, so the backup lacks them. |
| `dependent` | `dependent_keys` | This key shared a recent transaction with an incomplete or missing key, or depends on one that did. It may hold a part of a transaction without the rest. |

Directories of different clusters, that of a running node, and directories without any range are refused with status 3. That is also the status if
the backup cannot be written.

#### Ranges without an intact majority

Each key gets its highest version in any directory, and the backup has the request records of all of them. Only the latest epoch contributes commands that may not have
committed. The command keeps such a range in memory until it has read each directory that holds it.

A retry is logged like a first attempt, and only its request record tells them apart. So the replay of a log on a damaged snapshot *stops* a key at the first write
that depends on a lost chunk. That write and the key's later ones are lost unless another directory has them, and their IDs are answered as expired.

| Lost chunk | A key stops at |
|---|---|
| Request records | A write whose ID belongs to that chunk. The last chunk covers every later ID. |
| The range's version floor, in the first chunk of records | Any write whose ID has no record |
| Any chunk of records | A write to an absent key after a purge of tombstones |
| The last chunks, which have the queues | Any write, if the key has been in a transaction |

If request records may be lost or keys are missing, the restore needs a cutoff and fences those keys.

Releases up to 0.3.0 did not stop keys, so a remnant that they saved without all request records may have applied a retry twice. It is used only for keys that no other file
has, and a `damage` line names it. To get its later writes anyway, salvage a directory that holds only that `.salvaged` file.
