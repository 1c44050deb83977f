# Placement and the configuration log

The configuration log holds the node list and every range's chain of epochs, and it decides where replicas go. It is
range 0 and always runs Multi-Paxos. Its leader puts all waiting commands in one entry, at most twice a second. No request
to a key waits for it: without its majority, ranges still serve and recover, and only planned changes wait. The code is in
`crates/control/src/state/` and `crates/control/src/placement/`.

## Copysets

Every range is assigned to a *copyset*: `replica_count` nodes (1, 3 or 5) in as many regions as possible. Five replicas
in three regions are spread 2, 2, 1. If disjoint copysets cover the nodes of a new cluster, as with five regions of
equal size, each node is in one and has 4 peers. Otherwise it is in about two and has about 8. Either way the count is
independent of the cluster's size, and a frame batches many ranges. Nodes of a region that is smaller than the others are in
more copysets and hold more replicas. A node that joins gets two copysets, and a drain gives a second one to four nodes. A
cluster that was created before cluster version 3 keeps its two copysets per node, because a change would move its data.

The first part of a split stays where it is. The others go round-robin to the copysets in key order, so adjacent ranges are
on different nodes and every key prefix is spread evenly. Balance is by range count; splits by size and
[by load](policy.md#splitting-by-load) keep ranges comparable. One replica moves for balance when two nodes differ by more
than 8% of the mean, and several at once when they differ by 16%. If a node then still exceeds the mean of its region by 20% and by 4
ranges, the region's least loaded node replaces it in a further copyset.

## Capacity

Each node reports its stored size, its replica count and its *limit* to the configuration log: within 2 s of its start, and when the used share of the
limit has changed by 2%. The limit is the least of `max_data_bytes`, and the sizes at which its disk or its
resident memory would be full. A change of those two counts once it has lasted for half to all of
`replacement_timeout_ms`, so a disk that is full only briefly moves nothing. Placement estimates each node's use from its range count and the mean size of a replica.

| Share of the limit | Rule |
|---|---|
| Up to 85% | Placement gives the node ranges, for balance or from a fuller node. |
| Up to 90% | The node accepts a replica, by its real size. |
| Up to 95% | It accepts the replica of a range with a lost or draining member. |
| Above 95% | It gives up ranges until it is at 85%. They go to nodes with room that keep the spread over regions, in its own region first. |
| Above 100% | Its ranges [continue without it](protocol.md#slow-distant-and-full-members). |

No move takes its target to the share from which it gives up ranges, so the moves end. A node keeps its ranges if no other has room, or if
each other would reduce the spread, as for the only node of a region. They move when a node joins.

A node with a full disk has the limit 0, and gives up all replicas. So does a node that has stayed slow for `replacement_timeout_ms`, or 60 s if
that is longer, with gaps of at most 30 s. Both count the event `node_evacuated`. Balancing returns their share when the limit rises.
A slow node waits for one more such timeout after its last stall, and twice as long after each further evacuation, until it restarts.

These rules need cluster version 5.

## Changing the nodes

| Event | Effect | Refused when |
|---|---|---|
| `cluster add` | The node takes replicas from nodes of its region. The first node of a new region takes one replica of every range that has two in one region. | The ID was removed or lost, or is in another region |
| `cluster drain` | The node's replicas, range 0's included, go to up to four nodes of its region, or to up to four nodes of other regions if it was the last. | Fewer than `replica_count` active nodes would remain |
| `cluster remove` | As a drain. Once the node neither holds nor receives a replica, its ID is retired permanently. | As for a drain |
| `cluster declare-lost` | As a drain, and the ID is fenced. Without a spare node the replicas are rebuilt when one joins. | The node votes, holds a trusted or unverified replica or may still run, unless `--force` is given |
| Unreachable for `replacement_timeout_ms` | Its replicas go to up to four nodes of the same region, and move back when it returns. Without a spare in the region nothing moves. A node without replicas stops receiving moves, until it restarts or at most one more timeout after it returns. | |

A node refuses a replica for which it has no room. A [slow node](protocol.md#slow-distant-and-full-members) also refuses one unless
a member of the range is draining, lost, or silent for `replacement_timeout_ms`, not counting the node's own stalls. It counts the event `move_refused_by_slow_node`. So balancing waits
for its recovery, but a repair or a drain does not.

## Moves

The range's coordinator offers the replica to each target once a second, and switches when all of them report a complete copy. A report
counts only for that move, for at most 10 s, and until the target withdraws it. The coordinator abandons a move if a target is
unreachable, lost or removed, or refuses it.

It also abandons a move whose targets have no complete copy after `replacement_timeout_ms`, or 60 s if that is longer, and counts the event `move_timed_out`. The range's
other changes then run. The timeout does not count as a refusal. A target that is offered the replica again within 15 s continues its
copy. Each expiry doubles the range's timeout at that coordinator until a move is ready, so a long copy still ends.

A repair, which replaces a lost or unreachable member, has no such timeout. It keeps its target and its copy, and the range's other changes wait for it.
A target whose copies have together arrived at less than 1 MiB/s for that timeout refuses the replica once, and counts `move_stalled`. That rate is at most a 32nd of `transfer_bytes_per_s`, and halves with each recent refusal, so a copy ends even if every target is slow. A target that has been unreachable for 60 s counts as refusing too.
The range then runs its other repairs, and tries another target. If there is none, the copy continues. If the unreachable member returns, the move's timeout starts
`replacement_timeout_ms` later, so a brief return does not discard the copy.

| Rule | Reason |
|---|---|
| A range first replaces its lost and unreachable members, draining or not, then its other draining ones and those above their [capacity](#capacity), and balances last. | A target that refuses an optional replica must not block a repair. |
| After a refusal, a range replaces one member at a time, by a node that has not refused it. A repair or a drain then takes any node that keeps the spread over regions. A range with a bare majority starts with the members that do not vote. | One full node must not block a repair, and two nearly full ones must not block each other. |
| A move that gives up a voting member of an active or draining node must leave one more voting member than a majority. Otherwise it is abandoned, and counts the event `move_awaits_repair`. | The range must survive the loss of a target just before the switch. So with 3 of 5 or 2 of 3 members, balancing, `cluster add` and a drain wait. For a drain, a member that is too slow or distant to vote counts once it has caught up, which a slow node then does not postpone. |
| If lost or unreachable members leave a bare majority, the only spare node replaces one of them instead of a running member. It replaces an unreachable member only in its own region, or if that member's region has no active node. | A drain or balancing waits for that repair. It continues when a further node joins. |
| If a leaving member's successor is unreachable and has no spare in its region, a spare of the member's own region replaces the member meanwhile. For a lost or draining member, so does any node that keeps the spread. | An unreachable successor must not block a repair. |
| The drain of a node waits for every range that has abandoned a move to it. That range runs a verification, after which the move cannot take effect. After an upgrade from below cluster version 4, so does every range that has had no approved change since. | Another member may have started the switch. After `cluster remove`, no replica moves to the node. |

## Planned changes

A range has at most one planned change. Splits, pins and verifications wait in that order for the current one, and the
parts of a split inherit what applies to their keys. Moves come last, and a range with a waiting change cannot request a
protocol. Escapes and recoveries need no approval.

| Limit | Value |
|---|---|
| Approvals, all kinds | 4,000 at once, then 2,000 per second |
| Running moves to one node | 6,000 divided by the node count, between 4 and 128 |
| Delay before an abandoned move is planned again | 10 s |
| Parts of one split | 1,024; more keys take two levels, with moves in between |
| Copysets that a split's parts go to | All, divided by the count of waiting or running splits of 64 keys or more; at least 8. Balancing waits while there are several. |
| Ranges | 200,000. Each replica takes about 7 KiB of memory that `max_data_bytes` does not count. |
| Epochs kept for `range history` and `cluster events` | 512 per range, 30,000 in all, and always each range's current one |

## Routes

Nodes and clients cache a *directory*: the node list, and for each range its interval and nodes. It changes only on splits,
moves and node changes, not on protocol switches. Each entry carries the version that last changed it, so any copy can send
another copy the difference, and nodes learn the routes from their peers. Where a copyset has no link to the configuration
log, its node with the lowest ID asks the log's nearest member once a second. A large difference travels in pages, and a node is
not ready until it has a route for every key.

A node persists no key routes, and the directory lacks a move until the configuration log has recorded it. So a
request that no known member serves starts a search: the node asks those members for a later route, and 10 other nodes per second, or 80
for a key without a route. A node that answers with a new route is asked for its next routes, 4 KiB at a time. The node keeps the answers until its directory changes. Ranges therefore serve through every node without the log.

## Balance

The state machine alone, with ranges that carry out every change at once. Imbalance is the highest replica count over the
mean, in the worst region.

    cargo test -p epochkv-control --test integration state:: -- --nocapture

| Scenario, five regions | Replicas moved | Imbalance | Most peers |
|---|---|---|---|
| An empty cluster of 45 nodes is split into 900 ranges (one split, one wave of moves) | 4,000 | 1.01 | 4 |
| The same with 1,000 nodes and 20,000 ranges (20 entries; no node exceeds 217 replicas) | 89,315 | 1.01 | 4 |
| One node joins the 45 | 63, all to that node | 1.11 | 8 |
| One node per region joins 15 nodes with 300 ranges | 436 | 1.10 | 12 |
| One of the 45 is drained | 101, all its own | 1.12 | 8 |
| 5 nodes grow to 100, one at a time, with 900 ranges | 14,760 | 1.18 | 12 |
| Those 100 shrink to 40 | 8,006 | 1.12 | 15 |

Component benchmarks has the CPU time of an entry.
