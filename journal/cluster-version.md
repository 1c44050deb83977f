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
