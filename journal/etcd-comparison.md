# Finding etcd's best rate, and timing the interfaces again

## Problem

The first comparison used etcd 3.4.23 at one low rate, and gave 610 operations/s per core. That flattered epochkv over twentyfold.

## The sweep

etcd 3.5.16, with the command under [Beside etcd](../docs/performance.md#beside-etcd), on two virtual machines with 8 cores. A cell has the
operations/s per core, and the read p99 in ms, which was always above the write p99. A row has one run unless stated.

| Machine | `GOMAXPROCS` | Operations/s | Per core; read p99 |
|---|---|---|---|
| Slow | 1 | 9,400 | 2,556; 939 |
| Slow | 1 | 22,500 | 5,348; 2,465 |
| Slow | 2 | 13,100 | 2,712 to 2,902; 959 to 1,229 in six runs |
| Slow | 4 | 15,000 | 2,766 to 2,947; 944 to 1,241 in three runs |
| Slow | 2 | 37,500 | Most requests fail |
| Fast | 2 | 22,500 | 5,527; 721 |
| Fast | 2 | 37,500 | 8,540; 775 |
| Fast | 2 | 48,700 | 10,310; 852 |
| Fast | 1 | 37,500 | 11,308; 820 |
| Fast | 2 | 60,000 | 11,641 to 12,284; 887 to 1,596 in three runs |
| Fast | 1 | 48,700 | 13,697; 917 |
| Fast | 1 | 56,200 | 15,113; 950. No higher rate was tried. |

A wrong guess: that machines of one size are alike. The whole first sweep ran on the slow one, whose host was probably busy. There epochkv did 52,300 to
54,600 operations/s per core at 225,000 operations/s, 19 times etcd's figure, and failed requests at 375,000. etcd's cores barely rise with its
rate, so a machine that lets it reach a higher rate raises its figure fivefold. The docs use the fast machine, which is better for etcd.
A machine with more cores was not tried. At etcd's 13,100 operations/s, epochkv needs 2.2 cores on the slow machine against etcd's 4.8.

## A regression that the interfaces showed

Without injected delay, a sequential small write took either 1.3 or 3.4 ms, against 1.0 to 1.5 at `d8188ae`. Votes between followers had 40 ms of
slack, so a follower held more than two unexecuted commands, did not [regain its credit](cycle-pacing.md#one-client-that-writes-sequentially), and paused.
Votes to a follower that is less than 10 ms away now have no slack. Three clusters on one machine, with alternating blocks of 100 Redis `SET`s, three runs:

| Build | p50 in ms | p90 in ms |
|---|---|---|
| `d8188ae` | 1.18, 1.13, 1.25 | 1.60, 1.42, 1.77 |
| With slack | 2.09, 1.38, 2.48 | 3.98, 3.80, 4.11 |
| Without it | 0.95, 0.95, 1.01 | 1.27, 1.23, 1.23 |

The regression was hard to see in alternating whole runs on the slow machine, where one build's times varied twofold. A Python get that seemed 70% slower there
was equal when both clients used one cluster.

## Left alone

The CLI's question for the cluster's identity costs 1 ms. It keeps an emptied and reinitialized node from reporting every key as absent.
