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
