# Placement by weighted copysets

## Problem

Three goals conflict: about 8 peers per node at any size, an even range count, and little movement when a node joins or
leaves. The figures are from `crates/control/tests/state/placement.rs`, with 900 ranges in five regions.

## Options

1. **A fixed table with equal ranges per copyset.** A node holds 1, 2 or 3 copysets, so one drain in a region of nine loads
   two nodes with 50% more. Rejected on paper.
2. **Greedy moves per range.** Balance and movement are ideal, but each join splits about four copysets, and a cluster that
   has grown node by node approaches random placement. Rejected on paper.
3. **A table with unequal ranges per copyset.** Chosen. A joining node takes the slot of a node with more than two copysets,
   or else gets an empty copy of a copyset with one node replaced. A local search then moves ranges between copysets while
   that lowers the sum of squared range counts, one-replica moves first.

Growing from 5 to 100 nodes ends with 8 peers and an imbalance of 1.07. It moves 13,821 replicas; perfectly even shares at
every step would need about 11,700.

## What failed

| Symptom | Cause | Fix |
|---|---|---|
| 4 peers instead of 8 after a pre-split, and a drain moved 166 replicas for 101 | Ties always went to the same 9 of 18 copysets, which cover all nodes | Rank copysets by their own part count too: 101 moved |
| A joining node received 55 replicas, but 91 moved | Both copies took from the same donor, and five-replica moves repaired that | Two donors: 68 received, 91 moved |
| Still 23 needless moves | Five-replica moves had the same 8% tolerance as single ones | 16% for them: 63 received, 63 moved; growth to 100 nodes fell from 15,918 to 13,821, and its imbalance rose from 1.02 to 1.07 |
| An unreachable region of 200 nodes took 248 ms in one entry | Each of 20,000 ranges scanned all nodes for a spare | An index of available nodes by region: 26 ms |

The first failure suggests an experiment that was not run: one copyset per node halves the peers, and so the frames, at the
price of coarser rebalancing.

## Unreachable nodes stay in the table

If an unreachable node were replaced in its copysets, the outage of a region would shift them from one dead node to the next,
and its return would move most of the region's data. The substitute is instead computed per range on top of the table. A
region without a spare moves nothing, and a returning node gets exactly its old ranges back.

## Pre-splitting

Splitting one range into 20,000 would put all of them on five nodes first. Above 1,024 parts the split takes two levels,
with moves in between, and no node exceeds 227 replicas.

## One copyset per node

A link costs about 36 µs per cycle, so 8 links instead of 4 were estimated at 1.5 cores on 45 nodes. From cluster version 3, a new cluster gets
disjoint copysets if they cover every node exactly once. The CPU time and the duration of a rebuild were not measured on a quiet machine.

| 45 nodes, 900 ranges | Two copysets: moved, imbalance, most peers | One copyset |
|---|---|---|
| After the split | 4,000, 1.01, 8 | 4,000, 1.01, 4 |
| One node joins | 63, 1.11, 9 | 63, 1.11, 8 |
| One node is drained | 101, 1.12, 12 | 101, 1.12, 8 |

A rebuild therefore moves the same replicas to four nodes, and reads them from 4 peers instead of 8. For that, the only copyset of a leaving node is
divided into four variants. A cluster that grows node by node still ends with two copysets per node.

The first rule also accepted regions of 1, 9, 9, 9 and 9 nodes, where the nodes of each region have equal counts. A join then moved 425 replicas, of
which the new node received 405, so the rule became stricter.

Disjoint copysets have no links to each other, and the directory spread only by gossip among the members of a range. So the node with the lowest
ID of each group now polls the configuration log once a second, and the simulator requires equal directories at the end of each run.
