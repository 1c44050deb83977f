# Running only at cluster version 4 or later

## Problem

Release 0.3.0 ran at cluster versions 2 to 4, so that two older releases could upgrade one node at a time. Every safety rule that needed a new message or
field was therefore off below version 4, or was emulated with empty side files. Seven of the 29 known ways to lose data or answer wrongly involved an older
release, and so did five stalls. CI built three old executables to test the mixtures.

## Options

| Option | Result |
|---|---|
| Emulate more rules below version 4 | Tried in 0.3.0, with two kinds of side files and a checkpoint record with doubled entries. It cannot change what an old node does. |
| Refuse old directories | Simplest, but released data must open whole. |
| Rewrite old logs and snapshots at the start | Rejected without a trial. Replicas stop at different positions, so unexecuted old commands need their old rules anyway. |
| **Raise only the metadata at the start, and refuse older peers** | Chosen. The gates go, and the decoders stay. Older clusters stop once, or roll through 0.3.0. |

## Decisions

- **An empty node is at version 4 too.** At version 1 it would have needed the gates until it joins. Empty nodes of 0.3.0 still send version 1, so
  only a frame with a cluster ID is refused.
- **The migration precedes the boot's first record.** That record then holds the end positions and the dropped frame, and the side files are removed by the
  next start that finds it. A crash before the first batch repeats the migration.
- **The rise has its own configuration entry, before all waiting commands.** It used to be the last command of an entry. With the old order, a
  node's removal in the first entry after a migration was accepted under the rules of version 3.
- **Every old log without a matching marker counts as having dropped a frame.** An erased frame leaves the bytes of a log that never had it. Exempting logs with a
  current `synced-position` was rejected: a start creates that file before its first batch, and a downgrade leaves it behind. The cost is one
  `confirm-disks --accept-dropped-frames` for a single node that reboots during its upgrade.
- **A version 2 range that has purged counts as having had a removal.** Both only raised `complete_since_s`. A flag in the node's metadata was rejected, because
  a rebuilt or moved replica would lack it. So loading a version 2 snapshot, or replaying such a removal, sets `complete_since_s` to `u32::MAX`. That field
  travels with copies and splits, is no part of the digest, and needs no new format. Applying the same to formats 3 and 4 would fence every cluster that has ever purged,
  so there the operator repeats the removal.

## Tests

The process tests that used the three old executables now start from 15 recordings (0.7 MB, of which the 20,000 imported records take 0.44 MB). Their clocks continue from the
recording's time, so the recorded IDs never age.

One simulator script failed after the change, and the first two guesses at its cause were wrong: that a drain shared an entry with an addition, and that it needed a two-way
isolation (23 of 24 seeds failed). It needs the isolated node's heartbeats to arrive, but its isolation drew a direction. Before the change it reached its precondition with 11 of 24 seeds,
and the larger first metadata record shifted the draws. It now cuts one direction, and runs eight seeds.
