# Performance

One virtual machine (32 AMD EPYC cores, 125 GiB, one ext4 disk) runs 45 node processes, 900 ranges and the load
generator, with the Delmora delays injected. It runs nothing else, but its host has other tenants. The host withheld at most 0.3 cores in a run
unless stated. Only the day, the opening, the night and the comparison with etcd have been measured with release 0.2.0. Durability, checksums and request records are on.
Figures of 0.2.0 and earlier are with `reads = "lease"`: pass `DEV_ARGUMENTS="--nodes 45 --set reads=lease"` to the benchmark scripts, which use the default settings. With the default `"quorum"` a leader's reads take a majority round trip too. Every epochkv run passed its [check](../../docs/internals/benchmarking.md#the-check),
and no request failed unless a figure says so. Times are in ms. Cores are those of all nodes together. Each section names the commit of its figures.
Except in [one section](#cost-of-the-fixes-in-030), the figures are with one sync per log batch. The log now takes [two](../../docs/internals/storage.md#write-ahead-log).
[performance-scenarios.md](performance-scenarios.md) has failures, planned switches, delay swings, other workloads, 1,000 nodes
and each interface. [component-benchmarks.md](component-benchmarks.md) has the large switch, overload, bulk data and storage.

`scripts/benchmark` starts the cluster, passes its arguments to `epochkv bench`, and prints a summary.

## Day and opening

    scripts/benchmark delmora-day --phases day,opening --time-scale 0.33 --max-keys 3000000 --workers-per-region 2

Three runs of release 0.2.0, at `a0f59a6`, alternated with three of each earlier release. A cell lists them in order. **The host was busy, and
unevenly so**, so these runs rank the releases by CPU time and not by latency. The generator shares the processors, and its lag counts as latency.

| Figure | 0.2.0 | `9e211bb` | `d8188ae` | Target |
|---|---|---|---|---|
| CPU seconds that the host withheld in the whole run | 196, 14, 61 | 214, 90, 620 | 90, 49, 19 | |
| Day, 10 s at 375,000 operations/s: write p99 | 223, 223, 265 | 271, 252, unbounded | 510, 241, 240 | 225 |
| Day: cores | 10.8, 10.5, 16.1 | 17.9, 18.8, 15.9 | 13.8, 16.1, 17.7 | |
| Opening, 40 s at 550,000 operations/s: write p50 | 216, 194, 214 | 388, 294, 1,808 | 202, 212, 216 | |
| Opening: write p99 | 1,718, 230, 294 | 1,395, 1,570, unbounded | 247, 261, 289 | 230 |
| Opening: read p99 | 1,608, 221, 283 | 1,286, 1,510, unbounded | 243, 259, 286 | 285 |
| Opening: the generator's lag p99 | 1,065, 2, 35 | 763, 664, 2,042 | 7, 10, 31 | |
| Opening: failed requests | 58,599, 0, 0 | 75, 30,037, 3,010,604 | 0, 0, 0 | 0 |
| Opening: cores | 13.7, 11.9, 15.9 | 18.6, 19.1, 17.5 | 17.5, 18.0, 18.4 | 8 |
| GB on disk at the end | 16, 17, 16 | 17, 17, 16 | 15, 15, 15 | |

The latency target holds only in the one quiet run, and the target for the cores is missed. The failed requests coincide with withheld CPU time;
their cause was not examined. An operator can trade latency for CPU time with [`runtime.flush_interval_us`](../../docs/reference/settings.md), and
[the journal](../one-wake-up.md#the-interval) has that trade.

A shorter comparison on another machine used `c9da13b`, which has every later fix of 0.2.0. It was built with thin link-time optimization, which costs up to 6%.
No request failed. No run separated the machine, the build and those fixes as causes of its higher CPU time.

    scripts/benchmark delmora-day --phases opening --pin leaderless-timestamp --time-scale 0.15 --max-keys 1000000 --workers-per-region 2

| Opening of 18 s, three alternating runs | 0.2.0 | `9e211bb` | `d8188ae` |
|---|---|---|---|
| CPU seconds that the host withheld | 162, 43, 28 | 2, 29, 3 | 164, 38, 37 |
| Write p99 | 279, 251, 236 | 439, 326, 358 | 339, 256, 254 |
| The generator's lag p99 | 26, 11, 6 | 190, 64, 94 | 41, 8, 9 |
| Cores | 14.7, 15.7, 14.4 | 19.5, 19.4, 19.3 | 15.7, 17.3, 17.2 |

| Region, in the quiet opening of 0.2.0 | Virginia | Frankfurt | Singapore | Sydney | São Paulo |
|---|---|---|---|---|---|
| Floor: one majority round trip | 113 | 178 | 178 | 198 | 203 |
| Write p50, p99 | 129, 178 | 191, 201 | 192, 233 | 211, 232 | 215, 225 |
| Read p99 | 169 | 198 | 221 | 223 | 223 |

## Cost of the fixes in 0.3.0

The opening of the command above with the default `reads = "quorum"`, in three runs that alternated with 0.2.0. The [journal](../cost-of-fixes.md) has three series of earlier commits.

| | 0.2.0 (`2370959`) | 0.3.0 (`82bd8b3`) |
|---|---|---|
| CPU seconds that the host withheld | 1,709, 395, 2 | 914, 1, 1 |
| Write p50 | 379, 207, 193 | 256, 201, 199 |
| Write p99; the target is 230 | 1,105, 245, 230 | 371, 237, 236 |
| Read p99 | 1,055, 228, 221 | 310, 224, 223 |
| Cores | 10.4, 12.1, 11.2 | 11.4, 12.2, 12.1 |

## Night

    scripts/benchmark delmora-day --phases night-warmup,night --time-scale 0.55 --max-keys 1000000 --workers-per-region 2

16.5 s at 54,000 operations/s, after a warm-up of the same length, in the same rounds. Singapore sends 95% of the requests.

| Figure | 0.2.0 | `9e211bb` | Target |
|---|---|---|---|
| CPU seconds that the host withheld | 14, 79, 13 | 136, 58, 373 | |
| Singapore's write p99 | 195, 228, 205 | 191, 224, 251 | 195.8, which is 1.1 times its floor |
| Singapore's read p99 | 6, 25, 12 | 8, 31, 57 | 5: missed |
| Write p99 of all regions, which is that of the few remote writes | 353, 355, 353 | 351, 352, 362 | |
| Cores | 8.5, 9.9, 9.1 | 12.0, 12.4, 14.4 | 5: missed |

At `8f9086d`, one run of `scripts/benchmark delmora-day --max-keys 6000000` gave the second night, in São Paulo, a write p99 of 222 and a read p99 of 11.
The write p50 settled 15 s into the first night and 12 s into the second, when the leaders had moved; the target is 15 s.

## The opening with faults

    scripts/benchmark opening-imperfect --time-scale 0.5 --max-keys 1000000

One run at `0c9b9a3`, at 550,000 operations/s on 17 to 19 cores. The host withheld about 0.4 cores.

| Phase | Write p99 | Read p99 | Worst second's write p99 | Target for the write p99 |
|---|---|---|---|---|
| Clean | 240 | 229 | 246 | 230: missed |
| 0.1% loss on every link | 239 | 231 | 259 | Within 10% of clean: met |
| 2% loss between Frankfurt and Sydney | 237 | 230 | 250 | Within 20%: met |
| One node's syncs take 100 ms | 256 | 233 | 294 | Within 30%: met |
| One node paused | 353 | 320 | 1,314 | |
| One node killed | 329 | 317 | 656 | |
| Sydney isolated | 1,302 | 1,297 | 2,336 | |
| After Sydney's return | 369 | 359 | 485 | |

## Thirty minutes at peak

    scripts/benchmark-soak

The shared machine, one run at `2b705ef`: 1,017 million operations, with a write p99 of 248 and a worst second of 433.

| Minutes | 1-5 | 6-10 | 11-15 | 16-20 | 21-25 | 26-30 |
|---|---|---|---|---|---|---|
| Write p99 of the median second | 234 | 236 | 238 | 236 | 233 | 234 |
| Memory of all nodes at the end, GiB | 18.4 | 18.3 | 18.2 | 18.2 | 18.2 | 18.1 |
| Disk use at the end, GiB | 25.5 | 25.5 | 25.5 | 25.5 | 25.5 | 25.5 |

## Which protocol wins when

    scripts/benchmark-pins workloads/delmora-day.toml --rate-scale 0.25

One run of full length at `8f9086d`. Each pin has a copy of the traffic at a tenth of the size, in the same cluster.
A cell is the write p99 of the slowest stream, at night in the home region.

| Protocol | Night in Singapore | Day | Opening | Night in São Paulo | Remark |
|---|---|---|---|---|---|
| Adaptive | 196 | 218 | 230 | 219 | Within 2% of the best pin in each phase; the target is 10% |
| `multi-paxos`, leader in Singapore | **197** | 361 | 362 | 365 | Only a leader's region reads locally; other reads take a majority round trip or more |
| `multi-paxos`, leader in São Paulo | 367 | 361 | 362 | 219 | |
| `multi-paxos`, leader in Virginia | 274 | 282 | 282 | 221 | Best for Virginia in the opening: 133, against 174 |
| `leaderless` | 202 | 221 | 229 | 223 | Its hot ranges escape to timestamp order |
| `leaderless-timestamp` | **197** | **218** | **226** | **218** | |

## Anticipating conflicts

[`policy.anticipates_conflicts = false`](../../docs/internals/policy.md#cost) keeps the day in dependency order. At `8f9086d`, the opening's first second then has a write p99 of
about 630, and the second in which a region fails a write p50 of 640 instead of 930. [The journal](../policy-cost-model.md#anticipating-conflicts)
has that comparison.

## Contention

The target for the write p99 is 230. Each row is one run, at `8f9086d` unless stated.

| Arguments of `scripts/benchmark` | Write p99; of the hot keys | Read p99 | Worst second | Result |
|---|---|---|---|---|
| `opening-contiguous --time-scale 0.1 --max-keys 1000000`: 12 s on 19.2 cores, at `0c9b9a3` | 309; 438 | 297 | 471 | missed; the worst second meets its target of 500 |
| `conflict-30 --phases day,conflict --max-keys 6000000`, with 1.8 cores withheld | 226; 227 | 226 | 233 | met |
| `workloads/one-key.toml`: 5,000 bookings/s | 226 | | 230 | met |
| The same with `--rate-scale 10 --time-scale 0.5`: 50,000 bookings/s on 3.1 cores | 238 | | 322 | The rate holds; its target has no latency |
| The same at 5,000 bookings/s with `--phases one-key`, at `2b705ef` | 270 | | 558 | missed: a new cluster has a leader for 2 s |

The contiguous opening puts 175,000 operations/s on one range's five nodes. Its split and the moves make the first seconds slow, and these dominate
the p99 of so short a run: that of the median second is 244. Requests can fail then if processors are scarce: at `8f9086d`, two shortened runs with the whole cluster and the generator on 16 cores failed 0 and 3,791.

## Load and TLS

    scripts/benchmark delmora-day --phases opening --time-scale 0.1 --max-keys 1000000 --pin leaderless-timestamp --rate-scale F

Runs of 12 s at `8f9086d`. The rows for `F` = 1 are the median runs of three alternating pairs; the others have one run.

![Write latency against load](load.svg)

| `F` | Operations/s | Write p50 | Write p99 | Generator's lag p99 | Failed | Cores |
|---|---|---|---|---|---|---|
| 1 | 550,000 | 203 | 242 | 11 | 0 | 17.5 |
| 1, with `DEV_ARGUMENTS="--nodes 45 --tls"` | 550,000 | 205 | 249 | 21 | 0 | 18.4 |
| 1.25 | 687,500 | 213 | 280 | 43 | 0 | 18.9 |
| 1.5 | 825,000 | 216 | 269 | 31 | 0 | 19.0 |
| 2 | 1,100,000 | 273 | 770 | 538 | 0 | 20.3 |
| 3 | 1,650,000 | 1,221 | unbounded | 2,006 | 909,937 | 20.9 |

The target, twice the peak within 10% of the peak's p99, is missed. No rate above the peak holds that: 1.5 times adds 11%. Twice the peak fails no
request, and most of its p99 is the lag of the generator, which shares the machine. TLS adds 6% of CPU time (4 to 8% in the pairs); the target is at most 15%.

## Transactions

45 nodes and the generator share one machine with 32 virtual AMD EPYC CPUs. Bookings keep a p99 below 300 ms while it has spare CPU time, which is up to
about 40,000 bookings/s of three keys without other traffic, or 6,000/s of twelve keys. Beyond that, latency rises to seconds and then requests fail. Times are the bookings' in ms, and cores are the nodes'.

| Workload, 10 to 16 s each | Target | p99 | Failed | Cores | CPU µs per booking | Bytes between regions per booking | |
|---|---|---|---|---|---|---|---|
| `opening-multi-leg`: 22,500 bookings/s among 505,000 operations/s; three runs | p99 270 | 313, 321, 335 | 0 | 20.4 to 20.6 | | 1,254 per write | missed; the generator lagged by 22 to 30 at p99 |
| The same with two workers per region; two runs (†) | | 840; over the timeout | 0; 1.3% of the writes | 19.6 | | 1,240 per write | missed |
| `bookings-alone` at 40,000/s; three runs | | 285, 287, 288 | 0 | 20.3 to 20.9 | 518 | 2,997 | |
| At 50,000, 65,000 and 100,000/s (†) | p99 300 at 100,000 | | 11%, 8%, 44% | 23.3 to 26.3 | | | missed |
| `twelve-keys` at 6,000/s; three runs (‡) | | 278, 279, 280 | 0 | 16.6 to 17.0 | 2,780 | 17,270 | |
| At 11,250 and 22,500/s (†) | p99 300 at 22,500 | | All in the last second | | | | missed; stopped without a check |
| `node-failure`, with two workers per region (†) | No failure; worst second 1,000 | 761 | 0 | 20.4 | | | missed: the worst second's p99 is 1,129 |

The CPU time per booking is that of all nodes over all bookings. At these rates most of it is the cost of the nodes' cycles, and not of the bookings.
The build is `db36c6fc`, for (†) `5d44774f`, and for (‡) `49eba883` before its rebase. The warmup lasted 12 s.

These rows are from an earlier build:

| Workload | Target | p50 | p99 | Failed | Cores | |
|---|---|---|---|---|---|---|
| `sold-out`, with 10% cancellations | p99 300 | 237 | 276 | 0 | 17.4 | met |
| `mass-expiry`: 100,000 holds expire within one second | All back in 3 s; same p99 | 2,629 | | 22% | 24.1 | missed; half of the holds were absent after 1.3 to 1.7 s |
| `holds`: 11,250/s, with their confirmations and releases (*) | | 231 | 462 | 0 | 16.7 | Expired holds were absent within 930. |

The checker passed in every run but the stopped ones. The single-key opening was run alternately with `a862cbb1`, the last commit before transactions ran. Its target is a difference of at most 3%.

| Single-key opening, three runs | `a862cbb1` | With transactions | Medians |
|---|---|---|---|
| Write p99 | 241, 242, 244 | 251, 247, 242 | 2% more: met |
| Cores | 14.4, 14.3, 13.7 | 15.0, 14.4, 15.0 | 5% more: missed |

The earlier build is `e70b255e`, or for (*) `b7a54232`, with thin LTO. Each row is one run unless it says otherwise. The host withheld up to 100 CPU seconds in two minutes.
The runs are shortened, and each keyset has a million keys:

    CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --locked
    scripts/benchmark workloads/opening-multi-leg.toml --max-keys 1000000 --time-scale 0.2 --workers-per-region 1
    scripts/benchmark workloads/transactions/sold-out.toml --max-keys 1000000 --time-scale 0.25 --workers-per-region 1
    scripts/benchmark delmora-day --phases day,opening --max-keys 1000000 --time-scale 0.12 --workers-per-region 2

The other files in `workloads/transactions/` ran with a `--time-scale` of 0.15 to 0.3, and `mass-expiry` at its full length without the warmup.
[The journal](../transaction-speed.md) has the profile and the roofline.

## Profile-guided optimization

    scripts/build-with-profile

This trains on two local clusters, and prints the path of an optimized executable. On five nodes it took 12 to 18% less CPU time in the opening, and 12% less at night.
Both builds were without link-time optimization, and the training includes those workloads. [The journal](../cost-of-a-cycle.md) has the runs.

## Beside etcd

    day="delmora-day --time-scale 0.33 --max-keys 100000"
    GOMAXPROCS=1 scripts/benchmark $day --phases day --rate-scale 0.07 --etcd --etcd-binary "$(scripts/download-etcd)"
    DEV_ARGUMENTS="--nodes 5" scripts/benchmark $day --phases day-warmup,day --rate-scale 1.2

Each system has five members and the generator on the same [slow virtual machine](separate-machines.md#five-large-machines) with 8 cores. etcd is Debian's
3.5.16, and 0.2.0 is the build of that section without the prefaulter, which does not start here. A cell has the median and the range of three
alternating runs of 10 s. Each rate is the highest one tried at which the system had a run without a failed request.

| By day | etcd | 0.2.0 | `9e211bb` | 0.1.0 |
|---|---|---|---|---|
| Operations/s | 26,000 | 450,000 | 375,000 | 262,000 |
| Cores | 3.9 (3.7-4.1) | 4.3 (4.2-4.3) | 4.4 (4.0-4.5) | 3.5 (3.4-3.6) |
| Operations/s per core | 6,600 (6,400-7,200) | 106,000 (105,000-107,000) | 86,000 (84,000-93,000) | 75,000 (72,000-77,000) |
| Write p99 | 1,596 (927-3,897) | 373 (348-445) | 300 (264-327) | 232 (228-242) |
| Failed requests | 2% in one run | 0 | 0 | 0 |
| Ratio to etcd's best run | | **14.5** | 11.7 | 10.2 |

etcd's best run had 7,300 operations/s per core, at 30,000 operations/s with one failed request. **The target of 15 times that is narrowly missed**; the
ratio of the medians is 16. The ratio depends on the machine: on a faster one etcd has reached 15,100 operations/s per core, and 0.2.0
has not been measured there. On two other slow machines it failed requests at 450,000 operations/s in five of six runs.
[The journal](../etcd-comparison.md) has the sweeps.

    scripts/benchmark workloads/hot-bookings.toml --max-keys 20000 --rate-scale 0.00025 --etcd --etcd-binary "$(scripts/download-etcd)"
    DEV_ARGUMENTS="--nodes 5" scripts/benchmark workloads/hot-bookings.toml --max-keys 20000 --time-scale 0.33

On 2,000 hot keys etcd holds 11 bookings/s at a p99 of 958 to 962, and fails requests at 22: its compare-and-swap on the hottest key is limited by round
trips. epochkv holds 45,000 bookings/s on 2.1 to 2.3 cores, at a p99 of 301 to 306. Each has three runs, on two other machines of the same size.

## Roofline

The opening has 150,000 writes/s on five replicas and 400,000 reads/s. Each node has four peers and a cycle every 6 ms. The unit costs come from
separate benchmarks, most of them with warm caches.

| Work | Per second | Unit cost in µs | Cores |
|---|---|---|---|
| Applying a write to the store | 750,000 | 0.65 to 1.0 | 0.5 to 0.8 |
| Reading from the store | 400,000 | 0.33 | 0.1 |
| Writing and syncing a batch | 7,500 | 65 to 200 | 0.5 to 1.5 |
| Frames | 30,000 | 5.6, or 36 with a wake-up | 0.2 to 1.1 |
| Log records | 750,000 | 0.77 | 0.6 |
| Streamed gRPC operations | 550,000 | 1.0 | 0.6 |
| Encoding and decoding commands | 600,000 | 0.28 | 0.2 |
| Total | | | 2.7 to 4.9 |

The quiet run takes 2.4 to 4.4 times that. Its [profile](../one-wake-up.md#what-remains) is flat: a cycle brings most ranges one
operation, and finds their state outside the cache.
