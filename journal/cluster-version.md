# The cluster version

## Problem

At `d8188ae` the manual prescribed rolling upgrades, but no format could change. Postcard values do not describe themselves, and the
decoders failed in three different ways, all found by reading. An unknown key-value operation was applied as a failed condition, an
unknown flag was ignored, and any unknown payload tag was executed as a horizon, so replicas would diverge in silence. An unknown
configuration command panicked. An unknown message reset its link for ever. That release also knows nothing of versions, so whatever
protects it must use checks that it already has: the first byte of a frame, and the first field of its metadata.

## Who decides the rise

| Option | Outcome |
|---|---|
| A command in the configuration log, once all nodes have reported support | Rejected. The command is itself new, so a replica that was downgraded after its report panics on it. A node learns of the rise later than its peers, and meanwhile its disk takes new content under the old mark. |
| Two phases: each node first promises durably never to run the old release | Rejected. A wiped node forgets the promise, and a node that joins never gave it. It needs the fence below anyway. |
| **The version marks every frame and the metadata, and spreads with them** | Chosen. A node adopts a frame's version before it handles the frame, so no new content exists under the old mark. The leader adopts first and logs afterwards. |

Safety therefore does not rest on the survey. If it is wrong, the old node is cut off, as if it had crashed, and says why. The log's
record gives the configuration state machine a version that is the same on every replica.

## How the leader learns what the nodes support

| Option | Outcome |
|---|---|
| Bytes after the connection's first frame | Not built. Only the transport sees them, so the simulator would not, and the leader has no connection to most nodes of a large cluster. |
| Bytes after a link message | Impossible: a body is a sequence of messages up to its end. |
| Each node reports at its start | Not built. A report outlives a downgrade. |
| **A clock reading for boot 0, followed by a query or an answer** | Chosen. The old release ignores both parts. Only the answers of one round count, with at most 64 queries open. |

## Adding fields

A self-describing encoding for the new fields would change the configuration's digest whenever a field is added. An `Extension` is
postcard with a length: missing fields are decoded from zeros, and the digest omits trailing zeros. The first sketch omitted those zeros
from the stored bytes too. A field that ends in many zeros would then have needed unbounded padding.

## Testing

- The recorded values come from a deserializer that generates values of any type and sees each enum's list of variants, so the
  recording fails unless all are covered. The shortest covering set has 201 values. Bytes alone would not notice two exchanged fields of one
  type, so each value has its JSON too, except three whose maps have byte keys.
- `.ci/suites/upgrade` runs the real old executable. It found no fault in the formats. It did find that a client which had pinned its
  cluster could not read the status of an empty old node, which `88ae2e9` fixed.
- The simulator's old node is the current code with a lower limit. That checks the gates and the rise, and cannot check the old decoder or
  old behavior; the recorded bytes and the suite do. Seeds 0 to 2,999 pass, of which about 15% upgrade
  (`cargo run --profile simulation -p epochkv-simulator -- --seeds 0..3000`).

## Left alone

- The rise has no confirmation by the operator. Leaving one node on the old release has the same effect.
- An undecodable command is a panic of the core thread, not an error value. Execution is nested inside polls, closings and replay, and a
  returned error would let the rest of the batch execute and answer first.
- The record of lost replicas is written at version 1 too. It follows only damage, at which the old release erases the directory.

## Details cut from the operator's manual

This is the text from before the rewrite for release 0.4.0, without its links.

### Upgrade

The *cluster version* says which formats the nodes use, and `cluster status` prints it. This release runs at versions 4 and 5.
A new cluster starts at the highest version that all of its nodes support.

| Printed version | Release | Upgrade |
|---|---|---|
| 4 | 0.3.0 | One node at a time |
| 3 | 0.2.0 | With a stop, or through 0.3.0 |
| 2, or nothing for 1 | 0.1.0 | The same |

#### From version 4

1. Read the changelog, and run `epochkv node --check` of the new release on each node's configuration.
2. Take a backup.
3. Replace the executable by a rolling restart. `cluster status` lists the nodes that still need the upgrade.
4. Check that it prints `Cluster version: 5.` The version rises by itself, within seconds of the last node's start.

The version rises only while every node answers, except removed and lost ones. If it does not rise, start the node that is down,
remove it or declare it lost. Until the rise, a request that needs version 5 is refused with that reason.
The node first confirms its version with a linearizable read of the request's first key. If that read fails or reveals the rise, the refusal is *unavailable*, which the libraries retry.

| Going back to release 0.3.0 | What happens |
|---|---|
| Before the rise | It works, by another rolling restart. To keep this option while you observe the new release, leave one node on the old one. |
| After the rise, with the node's data | The old release exits with `it has format_version 5, above the supported version 4`, and the data stays intact. Start the new release again. |
| After the rise, with an empty directory | The node never joins or votes, and `cluster add` refuses it. If the version rises during that command, it exits with 4 and the node stays listed. Start the new release instead. |

The version never falls. After the rise, the only way back is to restore the backup of step 2 into a new cluster.

#### From version 1, 2 or 3

A node of this release migrates such a data directory to version 4 at its start, and refuses the nodes that are below version 4. Only a backup leads back.

1. Take a backup with the old executable while `cluster status` is healthy.
2. Stop all nodes, replace the executable everywhere, and start them again. Do not reboot the machines in between.
3. Check that `cluster status` prints `Cluster version: 5.`, and run `epochkv cluster verify`.
4. Upgrade every command line and Rust client, and take a new backup.

If you have replaced only some nodes, no data is lost: upgrade the others too. After a reboot, nothing shows that an old log has its last frame.
Its ranges then need all of their members, and a range with one replica needs `cluster confirm-disks --accept-dropped-frames`.
After an upgrade from version 2, ranges that may have removed request IDs are fenced.

To avoid the stop, first make a rolling upgrade to release 0.3.0, and wait for `Cluster version: 4.` From version 1, make one to commit `9e211bb` before that.

A node that exits with `cannot decode a committed command` has met a command of a later release, and has stopped before its replica
could differ from the others. Start it with the newest release that the cluster has run.
