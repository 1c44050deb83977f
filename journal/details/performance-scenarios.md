# Failures, switches and other scenarios

[performance.md](performance.md) has the peak load on an otherwise idle machine.
Unless stated, these figures are from one run each, at commit `8f9086d` on that machine. Every run had `reads = "lease"`, and passed its check.
All figures are with one sync per log batch. The log now takes [two](../../docs/internals/storage.md#write-ahead-log), which adds a sync to each vote.

## Write stalls after a failure

    export DEV_ARGUMENTS="--nodes 10"
    scripts/benchmark opening-imperfect --rate-scale 0.222 --max-keys 500000 --time-scale 0.5
    scripts/benchmark workloads/failure-kinds.toml --pin multi-paxos --leader virginia --rate-scale 0.5 --time-scale 0.7

10 nodes on one 8-core machine; the opening has the full peak's load per node. The figure is the slowest write from the four other regions, in ms, from the
failure through the return. No request failed, and each affected range switched twice. [The journal](../failure-detection.md) explains the miss.

| Failure | Opening | Target | Every leader in Virginia | Target |
|---|---|---|---|---|
| One node killed | 775 | 750: missed | 1,314 | 1,500: met |
| One node paused | 811 | 750: missed | 1,315 | 1,500: met |
| A region killed | not run | 1,100 | 1,328 | 1,500: met |
| A region isolated | 1,076 | 1,100: met | 1,319 | 1,500: met |

## Delay of planned switches

    scripts/benchmark-switches

45 nodes. Each phase pins all 900 ranges to another protocol at once, under 24,000 operations/s on 599 of them.
For the slow log, all five members of the configuration log get SIGSTOP 0.35 s after the pin is sent, for 5 s; 700 to 850 ranges opened
their epoch during each pause. The load avoids the ranges with a replica on those five nodes, which would measure a failure.
The added delay is the largest difference, in any region, between the slowest request and that region's median write in the
same phase, or in the previous phase if that is lower. No request failed.

| Switch to | Configuration log | Slowest request, ms | Added delay, ms | Target: 700 ms |
|---|---|---|---|---|
| No pin, for comparison | normal | 223 | 47 |  |
| `multi-paxos` | normal | 659 | 473 | met |
| `leaderless-timestamp` | normal | 677 | 465 | met |
| `leaderless` | normal | 795 | 594 | met |
| `multi-paxos` | paused | 854 | 649 | met |
| `leaderless-timestamp` | paused | 636 | 426 | met |
| `leaderless` | paused | 804 | 616 | met |

## Delay swings

    scripts/benchmark-pins workloads/delay-swings.toml --rate-scale 0.25

The full 10 minutes, with 900 adaptive ranges and 6,000,000 keys per keyset. There was no switch and no failed
request, and the configuration log took 2 entries. The targets, 2 switches per range and 2 entries/s, are met.

| Write p99 in ms | Adaptive | `leaderless-timestamp` | `leaderless` | Leader in São Paulo | In Virginia | In Singapore |
|---|---|---|---|---|---|---|
| Ordinary keys | 411 | 411 | 415 | 504 | 533 | 536 |
| Warm keys | 411 | 411 | 490 | 504 | 531 | 536 |

The adaptive p99 equals the best pin's; the target of 1.15 times is met. With `--set policy.has_damping=false`, the 10 minutes cause
89,005 switches, 1,150 entries and a write p99 of 790 ms, with no failed request (`scripts/benchmark delay-swings --rate-scale 0.25 --max-keys 6000000`,
at `f951e91`).

A lasting change, with `scripts/benchmark workloads/delay-change.toml --pin multi-paxos`: all 900 leaders
are in Virginia when its round trips become 400 ms. The write p50 falls from 459 ms to 374 ms after 11 s and to 298 ms after 17 s, and stays there. After
60 s one leader is in Virginia. That took 1,173 switches, and no request failed. The target of one minute is met.

## Other workloads and another topology

    DEV_ARGUMENTS="--nodes 15 --topology topologies/atlantic.toml" scripts/benchmark workloads/session-store.toml --time-scale 2
    # Pinned: add --phases steady --pin PROTOCOL [--leader REGION]

15 nodes, 300 ranges, the `steady` phase: 16 s for the adaptive rows, and 8 s at commit `ced8550` for the pins. The topology has three
close regions and two distant ones. Both workloads were written after the policy, which was not tuned on them.
Times are in ms.

| Workload | Choice | Write p50 | Write p99 | Read p50 | Read p99 | Failed |
|---|---|---|---|---|---|---|
| `session-store` | **Adaptive** | 47 | 171 | 2 | 102 | 0 |
| `session-store` | `leaderless` | 49 | 171 | 49 | 173 | 0 |
| `session-store` | `leaderless-timestamp` | 96 | 169 | 96 | 170 | 0 |
| `session-store` | Leader in Paris | 55 | 179 | 51 | 178 | 0 |
| `session-store` | Leader in Stockholm | 48 | 188 | 4 | 172 | 0 |
| `rate-limiter` | **Adaptive** | 55 | 175 | 53 | 173 | 0 |
| `rate-limiter` | `leaderless` | 75 | 447 | 94 | 538 | 0 |
| `rate-limiter` | `leaderless-timestamp` | 94 | 202 | 95 | 217 | 0 |
| `rate-limiter` | Leader in Paris | 53 | 172 | 62 | 188 | 0 |
| `rate-limiter` | Leader in Dublin | 53 | 173 | 53 | 172 | 0 |

Both adaptive write p99s are within 2% of the best pin's; the target of 10% is met. For `session-store` the policy puts each tenant's 150
leaders in its home region, and for `rate-limiter` all leaders in Dublin. No range switched after the 24 s of warm-up.

## 1,000 nodes on one machine

    scripts/benchmark-many-nodes --rate-scale 0.25 --max-keys 40000

Default settings. Before the split, without data:

| Figure | Measured | Target |
|---|---|---|
| Time until `dev --nodes 1000` serves | 3 s | 2 minutes: met |
| Threads per node, at most | 4 | 6: met |
| Resident memory per node: mean, and at most | 14.8 MiB, 22.6 MiB | 64 MiB: met |
| Idle cores, all nodes | 2.3 | 4: met |

The split into 20,000 ranges and their placement take 43 s. The load is 500 operations/s, because 1,000 logs share one disk, which limits the
cluster to a few thousand writes/s. No request failed.

| Phase | Duration | Write p99 in ms | Switches | Configuration log entries | Cores |
|---|---|---|---|---|---|
| Steady | 10 s | 551 | 0 | 0 | 10.8 |
| A region of 200 nodes is killed | 15 s | 1,433 | 20,000 | 7 | 10.3 |
| The region restarts | 25 s | 645 | 20,133 | 10 | 13.8 |
| Every range is pinned to timestamp order, which takes 11 s | 25 s | 571 | 20,000 | 19 | 26.1 |

The largest node used 334 MiB. Directly after the run, while request records still expire, the idle nodes use 8.6 cores and 30 MiB on average.
[The journal](../many-nodes-on-one-machine.md) has the attempts.

## 200,000 ranges on five nodes

    scripts/benchmark-many-ranges

Every node holds every range, without injected delay. Sixteen clients that never retry write and read random ranges. These are three runs
of release 0.2.0, built without link-time optimization, on virtual machines with 8 cores. Every history was linearizable.

| Phase | Duration | Failed requests in each run | Worst run's p50, p99 and slowest request | Largest node |
|---|---|---|---|---|
| One range is split into 200,000 | 54 to 56 s | 0 of over 20,000 | 18 ms, 228 ms, 827 ms | 1,424 MiB |
| One node is wiped and rebuilt, while the other four take the requests | 75 to 87 s | 0 of over 16,000 | 39 ms, 760 ms, 2 s | 1,569 MiB |
| All nodes are killed and started, from when each votes in its first range | 74 to 78 s | 0 of over 11,000 | 51 ms, 486 ms, 1 s | 1,764 MiB |

At this load the nodes also report `lossy-link`, although the kernel drops no datagram,
and `no-majority` for a few ranges.

## Interfaces and operations

    epochkv dev --nodes 5 --topology none --set allow_counters_without_id=true --set reads=lease &
    cargo run --release -p epochkv-client --example interface_speed -- --binary epochkv --duration-ms 1000
    python3 clients/python/examples/client_speed.py .epochkv/cluster.json
    redis-benchmark -p PORT -t set,get,incr -r 100000 OPTIONS

Each cell has the figure of 0.2.0, then that of 0.1.0 (`d8188ae`) with its own clients. It is the median of nine runs, which alternated on
three [slow virtual machines](separate-machines.md#five-large-machines) with 8 cores. One run can be 2.5 times as slow as the median. The build of 0.2.0 is
`b1bb533` with the change of `14b4046` and thin link-time optimization, whereas 0.1.0 has the release profile's. All requests go to one node.

The first table has the latency of a single request in ms. The CLI's time includes starting the process. A scan reads 1,000 keys; Redis's returns
no values, and the CLI escapes the random bytes.

| Operation | gRPC unary | gRPC stream | Redis | CLI | Python |
|---|---|---|---|---|---|
| Put, 10 B | 1.5 / 2.0 | 1.4 / 2.2 | 1.3 / 2.0 | 13.9 / 11.0 | 4.2 / 5.7 |
| Get, 10 B | 0.48 / 0.45 | 0.42 / 0.40 | 0.39 / 0.35 | 9.4 / 7.1 | 0.85 / 0.92 |
| Put, 1 KiB | 2.1 / 1.9 | 2.3 / 3.7 | 2.5 / 3.7 | 14.4 / 10.2 | 3.4 / 5.4 |
| Get, 1 KiB | 0.49 / 0.45 | 0.41 / 0.37 | 0.36 / 0.32 | 9.9 / 8.0 | 0.86 / 0.96 |
| Put, 64 KiB | 2.5 / 3.4 | 2.7 / 2.8 | 1.9 / 2.4 | 13.4 / 10.1 | 3.6 / 4.9 |
| Get, 64 KiB | 0.54 / 0.47 | 0.47 / 0.46 | 0.45 / 0.40 | 9.8 / 8.8 | 0.90 / 1.1 |
| Put, 1 MiB | 12.0 / 11.8 | 10.4 / 13.0 | 10.4 / 12.7 | 24.9 / 23.5 | 13.2 / 17.7 |
| Get, 1 MiB | 1.4 / 1.4 | 1.1 / 1.1 | 0.94 / 0.87 | 13.1 / 12.7 | 2.6 / 2.4 |
| Add | 1.8 / 2.2 | 1.6 / 2.0 | 1.4 / 2.2 | 12.8 / 11.0 | 2.7 / 3.1 |
| Scan, 1 KiB | 10.3 / 8.2 | 4.8 / 7.8 | 0.91 / 0.38 | 36.0 / 37.9 | 6.5 / 6.7 |

The second has the requests/s when a whole batch is sent at once on one connection, pipelined for Redis.

| Operation | Batch | gRPC unary | gRPC stream | Redis |
|---|---|---|---|---|
| Put, 10 B | 1,000 | 26,800 / 27,900 | 87,100 / 63,200 | 121,000 / 63,800 |
| Get, 10 B | 1,000 | 30,300 / 33,100 | 169,000 / 191,000 | 313,000 / 369,000 |
| Put, 1 KiB | 1,000 | 20,400 / 23,100 | 49,300 / 45,300 | 56,000 / 48,800 |
| Get, 1 KiB | 1,000 | 24,300 / 26,800 | 173,000 / 188,000 | 243,000 / 319,000 |
| Put, 64 KiB | 128 | 1,270 / 747 | 1,840 / 1,290 | 1,830 / 1,360 |
| Get, 64 KiB | 128 | 9,160 / 10,300 | 25,200 / 26,200 | 20,900 / 19,000 |
| Put, 1 MiB | 8 | 94 / 70 | 132 / 84 | 110 / 82 |
| Get, 1 MiB | 8 | 902 / 847 | 1,600 / 1,510 | 1,570 / 1,290 |
| Add | 1,000 | 26,300 / 28,300 | 81,000 / 82,500 | 119,000 / 81,000 |
| Scan, 1 KiB | 8 | 325 / 369 | 605 / 437 | 1,400 / 3,690 |

| `redis-benchmark`, requests/s | `SET` | `GET` | `INCR` |
|---|---|---|---|
| `-c 1` | 620 / 400 | 3,510 / 2,430 | 654 / 339 |
| `-c 4` | 1,620 / 705 | 10,900 / 9,520 | 1,640 / 821 |
| `-c 50` | 12,700 / 7,970 | 47,500 / 49,000 | 12,900 / 7,520 |
| `-c 50 -P 16` | 94,300 / 73,600 | 303,000 / 279,000 | 106,000 / 71,000 |

An import of 1,000,000 counters takes 5.6 s against 8.9, and their export 0.40 s against 0.46.

**The target that no interface is slower than in 0.1.0 is missed.** Most writes are faster, and these cases are slower:

| Case | Against 0.1.0 |
|---|---|
| CLI commands on one key | 0.4 to 4.2 ms slower |
| Single gets through gRPC and Redis | Up to 15% slower, which is at most 0.1 ms |
| Batches of gets of up to 1 KiB | 8 to 24% fewer requests/s |
| Unary calls: a single 1 KiB put, batches of small writes and of 64 KiB gets, and scans | 4 to 21% lower speed |
| Redis's `SCAN` | 2.5 times as slow |

A batch that overloads a node also slows the next requests briefly: directly after 128 unary puts of 64 KiB, single puts took about
18 ms. [The journal](../etcd-comparison.md#the-interfaces-after-the-6-ms-grid) has what is known about the causes.
