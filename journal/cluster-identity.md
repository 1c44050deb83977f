# Keeping two clusters apart

## Problem

`cluster init` on one emptied node, with its seeds down, made a cluster of one. A client took the first endpoint that answered, and got
"not found" for an acknowledged key. Only the Rust data client sent a cluster ID, and it took that from the same first answer
(`cargo test -p epochkv --test cli cluster_identity`; the first two tests fail at `d8188ae`).

## Initialization

| Option | Outcome |
|---|---|
| Refuse while a seed is unreachable | Needs a probe and a timeout, and a reachable, empty seed outside the genesis is a second cluster too. |
| Refuse if a marker shows earlier data | Markers vanish at a reboot, and an operator who empties all nodes on purpose would be refused. |
| **Every seed must be in the genesis** | Chosen. A genesis names only boots that were found empty, so it needs no message. The command checks all nodes first, so that a refusal leaves none initialized. |

A node without seeds, or a set of emptied nodes that are each other's only seeds, can still be initialized. The clients' rule covers that.

## An empty node

It adopted the cluster of the first frame. The first plan was to accept seeds only. That stalls a cluster whose seeds are all emptied, although the other
members could rebuild them, so any node is accepted 3 s after the first offer. The sender's ID is no evidence either, since two clusters both have
a node 2. A seed's frame counts only if it names the running boot, which only a node that was called can know. For the same reason, a configured
seed address precedes the one in a `Hello` until the directory replaces it.

## Clients

| Option | Outcome |
|---|---|
| Pin the first answer | The reported fault: each run of the command line is a new client. |
| Wait for every endpoint | One dead endpoint delays every start by a timeout. |
| Store the ID in `cluster.json` | Helps local clusters only. |
| **A majority of the endpoints; otherwise all that answer within 1 s must agree** | Chosen. It costs one connection and round trip to the median endpoint per client, and nothing with an explicit ID. |

A client that connects before the initialization sends ID 0 until it has pinned one, so no data request is ever unpinned. An empty node answers calls
about itself for any ID, since `cluster add` and `cluster status` must reach it.

Redis clients cannot compare endpoints. The user name is the one value that all of them send on every reconnection, so `cluster-ID` carries it. A failed
`AUTH` alone would not do: on a node without tokens, the commands behind it in a pipeline would execute.

## Left alone

If the only reachable endpoint is in another cluster and no ID is given, a client cannot know better.
