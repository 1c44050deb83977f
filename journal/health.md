# Reporting problems

## Problem

With three of five replicas killed, no alert fired, no node logged a warning, and `/readyz` said "18 of 18 replicas vote". A replica that
loses its majority cannot seal, so it stays a voter, and the alert waited for sealed replicas. A full cluster was healthy, because only
votes were counted. After an isolation the status merged every replica's awaited nodes, and the isolated replica awaits all the others.

## Options

| Option | Outcome |
|---|---|
| Each output applies its own rules, as before | Rejected. The four outputs already disagreed, and no log line comes from a Prometheus rule. |
| The configuration log holds the health | Rejected. It has no majority exactly when the health matters. |
| Nodes gossip their problems, and each one judges the cluster | Rejected. It needs a new message, and an isolated node still cannot tell its own isolation from the loss of all others. |
| Each node judges itself, and one function compares the reports | Chosen. The command line and the dashboard call that function. The alerts repeat one of its steps: a node that is named as missing but is itself ready is not the cause. |

A check runs once per second on a frontend thread, from the totals that the status and the metrics already had. The one new total,
the count of stalled replicas, changes only when a replica is visited anyway.

## What was wrong at first

- *Suspected peers are enough to detect a lost majority.* They are not: after two of three disks are emptied, every peer answers.
  A replica now also counts as stalled once its visits have found for 3 s that no majority holds its epoch, or that its switch does not end.
- *The members with a replica are the intact ones.* In that same case the emptied nodes had copied the epoch, so the status named the
  only intact node as the missing one. `status_is_stalled_while_a_reachable_majority_has_lost_its_disks` found it.
- *A slow disk is only a warning.* A node that stalls is left out of its epochs, and the status then said "waiting for node 3" with no
  cause. That became the kind `slow-node`.

A node that catches up must not report a lost majority. With `epochkv dev --nodes 5` and
`epochkv range split $(seq -f 'k%05.0f' 20000)`, then `fault wipe 3` and `fault kill 3`, each followed by `fault start 3`, no node logged
a problem other than `partition` (one run, debug build).

## Left alone

- `health` keeps its three values, and a warning leaves the exit status 0. Otherwise an expiring certificate would stop the rolling
  restart that installs its successor.
- An idle node does not sync, so it does not notice a slow disk. A probe would keep every idle disk busy.
- Clocks that are all wrong by the same amount are not detected.
- The thresholds (100 ms per sync, 0.5% loss, 600 ms per round trip, 5 s of clock error) are judgements, not measured optima.

## Details cut from the operator's manual

This is the text from before the rewrite for release 0.4.0, without its links.

### slow-disk

The node's disk syncs took 100 ms or more on average in the last 10 seconds, or one has taken 3 seconds. Syncs well above 250 ms
make it a slow-node too, and the warning then lasts while its latest sync took 1 second or more. Otherwise it ends with the writes, even if the disk is still slow,
because an idle node does not sync.

A status waits for the running batch of the log, which is two syncs, and for at most 1 second for its own. A node whose process answers, but gives no status within 3 seconds, is also `slow-disk`, and its replicas count as missing. From about 4 seconds of one sync,
a node refuses the calls for its status and its directory as `UNAVAILABLE`.

If a majority's syncs take over about 500 ms, a switch can take 20 s, and writes time out meanwhile. That is a known issue.

1. On the node's machine, run `iostat -x 1` and `dmesg`. Look for another busy process, a volume's exhausted quota of operations, or disk errors.
2. To replace the disk, run `epochkv cluster can-stop 3` and stop the node. Mount an empty disk, and start the node. It copies its data back.

If the cluster has more nodes than replicas, `epochkv cluster drain 3` moves the node's replicas away meanwhile.

### Dashboard

!The dashboard under load

The page is built into the binary and loads nothing from elsewhere.

| Part | Shows |
|---|---|
| Health | The cluster's health, and each problem with what to do. The header has the rate of failed requests. |
| Regions | The request rate and latency of the last 2 to 4 seconds, measured at the region's nodes. The *floor* is the measured round trip to a majority of replicas, which no write can beat. The chart has p50, p99 and the dashed floor since the page was loaded, on one scale for all regions; past spikes are clipped. |
| Nodes | One tag per node, with its worst problem. It links to that node's own page, at the host of its gRPC address. |
| Ranges | One cell per range, in key order, coloured by protocol and labelled with the leader's region. A degraded range is hatched, and a stalled one is red. Select a cell with the pointer or the arrow keys, or look up a key, for the range's keys, nodes and load. Above 1,000 ranges, a cell is the least healthy, or else the busiest, of several adjacent ranges. |
| Hot keys | The most written keys, from sampling. Invisible characters and invalid UTF-8 are escaped. |
| Switches | The latest 500 epochs of all ranges, by the protocol that they opened, with their causes and reasons. |

The serving node collects the data only while a page is open, about once a second, and shares it between viewers. It calls
the other nodes' gRPC addresses with a viewer's token, at most 64 nodes per refresh; a larger cluster is polled in rotation.
When the configuration log has no majority, the page says so, and shows the ranges that the reachable nodes know. A list is not
refreshed while text in it is selected. The browser keeps the token until its tab is closed.
