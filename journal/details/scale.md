# Large clusters

A node's links follow from the placement and the node list. No request, timeout or failure adds one, so overload cannot
feed itself with handshakes.

## The supported size

Up to 1,000 nodes with 20,000 ranges are supported with the Rust client. They [carry the full peak](separate-machines.md#1000-nodes) and come
back from a region's restart, a partition and a restart of all nodes, which takes up to 27 s. That was measured with `reads = "lease"` and one sync per log batch.

Redis, Python and load-balanced clients have not been measured at that size. Their requests cost more CPU time, because they are relayed.
[300 nodes that share 8 cores](separate-machines.md#300-nodes-on-8-cores) recover from a region's restart under such a load, but fail requests whenever
the cores are saturated, so leave those clusters idle CPU time.

Each command of the command line fetches the whole directory. With 190,000 ranges, many concurrent commands time out, which is a [known issue](../../docs/known-issues.md).

## Links

| A node dials | At 1,000 nodes in five regions |
|---|---|
| The other members of its ranges, which are in its [copysets](../../docs/internals/placement.md#copysets) | About 8 |
| Its neighbors in the overlay, when it first has a message for one, or asks them for the time at its start or without a replica | At most 31 |
| The peers of each node that it [monitors](../../docs/internals/protocol.md), usually one. The monitor and the second clock are neighbors or peers. | About 8 |
| Its seeds, while it has no node list or reaches no neighbor | |
| During a move, the range's old or new members; before a closing, the targets of a move that may have been forgotten | See [below](#wide-splits) |

A connection closes after 30 s without a frame. The [simulator](../../docs/internals/testing.md#checks) checks the reason for a new link.

## The overlay

A cluster of up to 48 nodes is a full mesh. In a larger one, each region is a grid with rows of 16 nodes, in the order of their IDs; above 256
nodes it is a square. A node's neighbors are its row, its column and one node of each other region. Nodes of earlier rows complete a short last
row, so that any two nodes of a region have two paths. `overlay_width` sets the
length of a row.

| Traffic | Path |
|---|---|
| A request of the Rust client | It goes [to a replica](../../docs/guide/clients.md#routing-and-failover), and needs no relay. |
| A request of a Redis, Python or load-balanced client, at a node without the replica | At most one relay leads to the region's replica. If that relay fails, the grid has a second path. |
| The same, while the region's replica is down | It leaves the region through a peer or a neighbor, and crosses the other region's grid. |
| Commands to the configuration log, its plans and its version queries | The same paths, so the log's members need no further links |
| A fetch of the directory | The first node on the path with a newer directory answers it. |

A message crosses at most four links. A relay passes a request on once, and reports a failure to the origin, which tries another
replica. If a link fails after a write has crossed it, the outcome is unknown unless a later attempt finds the result. The counters
`request_relayed` and `message_relayed` show how much a node sends to relays. The code is in `crates/node/src/overlay.rs`.

## Wide splits

The parts of a split start on their parent's nodes, which link to the nodes of every part that moves away. So a split of one range into a
thousand parts connects five nodes to the whole cluster, until 30 s after the moves. A split into 20,000 ranges did so for up to 15 of 1,000 nodes. Split a large cluster before it takes its load.
