# The three failures at scale, with default settings

## Problem

The large switch had run only with raised limits, and none of the three failures had run with transactions, or with both kinds of reads. All runs here have default settings except `reads`.
They shared a 32-core machine with other work, at load averages of 60 to 300, and had scheduling priority. Each figure is one run. Every history was linearizable, and all replicas were equal.

## A switch with 40,000 commands in flight

    DEV_ARGUMENTS="--nodes 5" scripts/benchmark workloads/large-switch.toml --ranges 1

Three regions are isolated for 1.4 s, and Virginia is killed before the links return. The policy splits the range by load before that, so with default settings the commands are in a dozen or more
closings, not in one. `max_range_backlog` would also refuse more than 30,000 in one range. The test `switch_of_40000_commands_with_a_replica_killed` covers one closing, with raised limits.

| Workload | Build | Most requests in the nodes | Carried by the recoveries | Failed in the 15 s | Write p99 in ms |
|---|---|---|---|---|---|
| 36,000 writes/s | `63122821` | 185,223 | not read | 823 of 599,069 | 3,549 |
| 36,000 writes/s | `a205de2e` | 214,413 | not read | 133 | 3,661 |
| 36,000 writes/s | `6ed9513c` | 209,050 | 168,222, in 17 ranges | 0 | 3,441 |
| 3,000 bookings/s of four keys | `a205de2e` | 61,256 | not read | 10,051 of 104,641 | infinite |
| 3,000 bookings/s of four keys | `6ed9513c` | 56,792 | 23,450, in 17 ranges | 9,495 | infinite |

The requests in the nodes include reads and hedges. Bookings fail for six seconds from the isolation, which is a fifth of that phase's, and the closings carry fewer than 40,000 of their parts. The cause was not
traced; the origins' limit on parts in flight is the likely one. Rates of 6,000 and 12,000 bookings/s exceeded the capacity of five nodes even without a fault, and passed the check too.

## 30% conflicts

    DEV_ARGUMENTS="--nodes 10" scripts/benchmark workloads/conflict-30.toml --max-keys 1000000 --time-scale 0.4 --ranges 900

| Hot writes | Their p99 in ms, at `a205de2e` | At `6ed9513c`, with half the keys and `--time-scale 0.3` |
|---|---|---|
| Single keys | 232 | 239 |
| Bookings, from `workloads/transactions/conflict-30.toml` | 365 | 314 |

Before the conflicts the write p99 was 227 to 242 ms. No request failed, and no range switched.

## Delay swings

Five nodes have 200 ranges, `--rate-scale 0.055` and 300 s of swings, at `a205de2e`. The 45 nodes have 900 ranges, `--rate-scale 0.25` and 70 s, at `6ed9513c`. No request failed.

| Nodes | Build and workload | `reads` | Switches | Configuration log entries | Write p99 in ms | Read p99 |
|---|---|---|---|---|---|---|
| 5 | 0.3.0 | `quorum` | 0 | 0 | 410 | 409 |
| 5 | Single keys | `quorum` | 0 | 0 | 411 | 409 |
| 5 | Single keys | `bounded-clock` | 0 | 0 | 409 | 405 |
| 5 | Transactions | `quorum` | 0 | 0 | 415 | 411 |
| 5 | Transactions | `bounded-clock` | 0 | 0 | 412 | 406 |
| 45 | 0.3.0 | `quorum` | 0 | 0 | 410 | 408 |
| 45 | Single keys | `quorum` | 0 | 0 | 411 | 408 |
| 45 | Single keys | `bounded-clock` | 0 | 0 | 409 | 78 |

With 45 nodes and quorum reads, 445 and 544 ranges switched in the 15 s before the swings, directly after the load of the keys. With one node per region, bounded-clock reads gain nothing at the p99 during the swings.
They also used 1.5 to 1.9 times the CPU time of quorum reads. The full 600 s of swings did not run.

## The repeat on the final code

One run each, on the product code of `e64be474`, beside seeds and mutants. Every check passed.

| Run | Failed | Write p99 in ms |
|---|---|---|
| Large switch | 0 of 599,069 | 3,421 |
| The same with transactions | 8,791 of 104,641 | infinite |
| 30% conflicts; with transactions | 0; 0 | 227; 246 |
| 90 s of delay swings, with single keys and transactions and both kinds of reads | 0, and no switch during the swings | 408 to 413 |
| 300 nodes with Redis clients and transactions, through a region's restart and an overload | 19,755 of 245,000; healthy 3 s after each | |

Data and backups of the four formats with 21,000 keys, and the upgrade from 0.3.0 under load, passed again too.
