# Finding etcd's best rate, and timing the interfaces again

## Problem

The first comparison used etcd 3.4.23 at one low rate, and gave 610 operations/s per core. That flattered epochkv over twentyfold.

## The sweep

etcd 3.5.16, with the command under [Beside etcd](details/performance.md#beside-etcd), on two virtual machines with 8 cores. A cell has the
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
rate, so a machine that lets it reach a higher rate raises its figure fivefold. The fast machine is better for etcd: `0c9b9a3` had 150,000 operations/s per core there, or 9.9 times its best.
A machine with more cores was not tried. At etcd's 13,100 operations/s, epochkv needs 2.2 cores on the slow machine against etcd's 4.8.

## The second sweep

After votes per stream, every available machine was of the slow kind. On them etcd, with `GOMAXPROCS=1`, did 3,600 operations/s per core at 11,200 operations/s,
4,700 at 16,800, 6,000 at 22,500 and 6,400 to 7,200 at 26,200. At 29,900 it did 7,000 to 7,300, and failed 1 to 75,000 requests. `GOMAXPROCS=2` gave 4,600 at 22,500.

epochkv did 65,000 per core at 225,000 operations/s, 85,000 to 95,000 at 337,000 and 105,000 to 107,000 at 450,000. It failed requests in all runs from 488,000, as `9e211bb` did
at 450,000 and `d8188ae` at 337,000. The figure rises with the rate for both systems, so it depends on where the machine's 8 cores, which the generator shares, saturate. The docs use the
one of three machines on which every epochkv run at its rate was free of failures; etcd's best run was on it too. On the two others, the ratio would have to use a lower rate.
Runs on the 32-core machine, which other work loaded, failed requests for both systems and say nothing.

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

## The interfaces after the 6 ms grid

Without injected delay, the grid's pauses were most of a write's latency for anything but one sequential writer. The interval is now a sixteenth of the longest round trip
to a replica, between 1 ms and `flush_interval_us`, so it stays at 6 ms for Delmora. Speed relative to `d8188ae`, one run on each of two slow machines:

| Case | Fixed grid | Interval by round trip |
|---|---|---|
| `redis-benchmark -c 4`, `SET` | 0.80, 0.80 | 2.0, 3.1 |
| `redis-benchmark -c 50`, `SET` | 0.64, 0.68 | 1.1, 2.1 |
| `redis-benchmark -c 50 -P 16`, `SET` | 0.74, 0.71 | 1.3, 1.3 |
| One scan through the stream | 0.34, 0.37 | 0.69, 1.6 |

A lower default would have cost CPU time at the peak, and a setting would have left the default wrong for one site. The CPU time of a large cluster at one site with the shorter interval was not measured.

What remains slower:

- **Single 64 KiB puts of 18 ms**, which had no explanation before, are an effect of the preceding measurement, a batch of 8 MiB. With `--duration-ms 1000` instead of 250, their median is
  2.7 ms. The time matches the 15 ms between the cycles of a node whose admission window is limiting, but that was not confirmed.
- **The CLI** makes as many system calls as that of `d8188ae`, since `cluster.json` names the cluster. The measured executable, with thin link-time optimization, has 27 MB of code against 16,
  and `--version` takes 276 page faults against 211; `9e211bb` with the release profile takes 229. So part of the gap is probably the build, which was not repeated with that profile.
- **Gets and unary batches** are 5 to 24% slower, and the same build difference is in those figures.
- **Redis's `SCAN`** took 0.91 ms against 0.38 with measurements of 1 s, but 0.83 against 0.89 with measurements of 250 ms. The cause was not found.
