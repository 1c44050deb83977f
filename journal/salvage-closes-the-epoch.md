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
