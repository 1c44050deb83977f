# Benchmarking

`epochkv bench` runs a workload against a running cluster, reports its latency, and checks every answer.

    epochkv dev --nodes 45
    # Once it prints the endpoints, in another terminal in the same directory:
    epochkv bench delmora-day --rate-scale 0.1 --max-keys 1000000 --report report.json

A run has these stages:

1. Split the keys into ranges of equal key count, and wait for their placement.
2. Load every key. This **overwrites** keys with the workload's prefixes, so a cluster can be reused.
3. Play the phases, with their faults. Resolve each write whose outcome is unknown.
4. Read every key that a phase wrote, and an even sample of up to a million of the others.
5. Compare the replicas, as `cluster verify` does.
6. Check the history.

The exit status is 1 if the check fails or the run cannot finish, and 2 for an invalid workload. Failed requests
do not change it. On SIGINT or SIGTERM a run undoes its faults and removes its pin; a second signal ends it at once.

## Options

| Option | Effect |
|---|---|
| `--rate-scale F`, `--time-scale F` | Multiply the rates, or all times. |
| `--max-keys N` | Cap each keyset. Indexes are taken modulo the cap. |
| `--ranges N` | The count of ranges; 20 per node by default. |
| `--seed N` | Other arrivals, hot keys and values. |
| `--report FILE`, `--json` | Write or print the [report](#report) as JSON. |
| `--history FILE` | Write every operation, for `epochkv check`. |
| `--phases A,B` | Run only these phases. |
| `--skip-load` | Use the keys and ranges of an earlier run. Counters keep their current values. |
| `--pin PROTOCOL [--leader REGION] [--strict]` | Pin all ranges during the phases, and unpin them afterwards. |
| `--workers-per-region N` | The default is one per 75,000 operations/s. Raise it if the generator's lag is high. |
| `--batch-interval-us N` | The least time between two batches of a worker; 400 by default. With 2,000 the generator takes a third less CPU time, and each latency includes about 1 ms more. |

## Workloads

These files in `workloads/` are built in, and resolve by name from any directory.

| Name | Job |
|---|---|
| `delmora-day` | The main benchmark: night, day, a ship opening at peak load, and night in another region. |
| `opening-contiguous` | The same opening with the 2,000 hot keys adjacent, so that they start in one range. |
| `overload` | Half of the capacity, the capacity, three times that, and half again. Set `--rate-scale` to the capacity divided by 100,000/s. |
| `conflict-30` | 30% of the writes to 2,000 hot keys meet a concurrent write. Do not scale its rate. |
| `opening-imperfect` | The opening at peak with packet loss, a slow disk, a paused node, a killed node and an isolated region. |
| `delay-swings` | Round trips swing between 80 and 400 ms under load on every range. |
| `failures-at-peak` | A node, then a region, fails during an opening. |
| `demo` | What `epochkv demo` plays. |

Give any other workload by its path, such as `workloads/one-key.toml` (bookings on one counter) and `workloads/hot-bookings.toml`
(only the opening's bookings).

| File or script | Job |
|---|---|
| `workloads/failure-kinds.toml` | A node, then a region, is killed, paused and isolated. |
| `workloads/slow-members.toml` | The opening at peak while one node lacks CPU time, and then while one disk stalls. |
| `workloads/delay-change.toml` | The most central region's links become slow, and stay so. |
| `workloads/returns.toml`, `workloads/restart.toml` | Nodes, regions and majorities fail and return, also during a catch-up; a node with all its data restarts. |
| `workloads/session-store.toml`, `workloads/rate-limiter.toml` | Other applications than Delmora's, for `topologies/atlantic.toml`. |
| `scripts/benchmark-switches` | The delay that planned switches add, also while the configuration log is paused. |
| `scripts/benchmark-pins` | The policy beside five pins, in one run of a Delmora workload. |
| `scripts/benchmark-soak` | 30 minutes of the opening, with the memory and disk use of each minute. |
| `scripts/benchmark-many-nodes` | 1,000 nodes: idle, then `workloads/many-nodes.toml` on 20,000 ranges. |
| `scripts/benchmark-region-restart` | 300 TLS nodes through the restart of a region, with the Rust client and then with Redis clients on random nodes. |
| `scripts/check-overload-recovery` | Whether those nodes, with Redis clients, are healthy 60 s after that restart and after an overload. |
| `scripts/benchmark-many-ranges` | 200,000 ranges on five nodes: the split, the rebuild of a wiped node and a restart of all. |
| `scripts/benchmark_redis_scripts.py` | Redis scripts, uncontended and on one hot key, against a running cluster. |
| `crates/client/examples/interface_speed.rs` | Each interface with each operation and value size. |
| `crates/client/examples/transaction_speed.rs` | The same for transactions, expiry and holds. |

```toml
name = "example"
seed = 1

[[keyset]]                  # one or more; all keys are loaded first
name = "capacity"
prefix = "cap/"             # key = prefix + zero-padded 10-digit index
count = 1000000
kind = "counter"            # or "record"
initial = 5000              # counter: starting value
# value_bytes = [100, 400]  # record: minimum and maximum size, uniform; the bytes are random

[[phase]]                   # one or more, in order, with no pause between them
name = "opening"
duration_s = 60

[[phase.stream]]            # concurrent; open loop, Poisson arrivals
keyset = "capacity"
rate = 45000                # operations per second, all regions together
ramp_s = 0                  # optional: linear ramp from zero
regions = { virginia = 2, sydney = 1 }           # weights; without the table, all regions equally
keys = { first = 0, count = 2000, stride = 1 }   # first + i * stride, modulo the keyset's count; default: all
zipf = 0.99                 # 0 is uniform, above 1 is allowed; each stream shuffles its own ranks
mix = { get = 0.7, reserve = 0.25, release = 0.05 }  # records: get, put, cas, create, delete
amount = [1, 4]             # optional: units per reserve or release
retry_fraction = 0.01       # optional: share of writes sent again, same request ID, through another node

[[phase.fault]]             # optional; several may overlap; local clusters only
at_s = 20                   # from the start of the phase
duration_s = 15             # then it is undone, at the latest when the last phase ends
action = "kill"             # kill, pause, wipe, isolate, delay, loss, slow_disk or cpu_quota
region = "virginia"         # loss: optional; omitted is every link between two regions
node_count = 1              # optional; omitted is the whole region
# peer_region = "sydney"    # delay and loss: optional; omitted is all of the region's links
# rtt_ms = [80, 400]        # delay: alternates between the two, once each per period
# period_s = 4
# loss_percent = 0.1        # loss: the share of lost packets, each way
# sync_ms = 100             # slow_disk: the duration of each sync
# cpu_percent = 25          # cpu_quota: the share of every 100 ms for which the process runs
```

`cas` is a put conditional on the last value that its region saw; `create` is a put if absent. Half of the
`retry_fraction` copies race with their original, and half follow its answer. Copies are checked and not timed.

### Transactions and holds

A stream has `transaction` in place of `keyset` and `mix`. Its latencies count as writes, or as reads if it has only gets.

```toml
[[phase.stream]]
rate = 22500
transaction = [   # operation: get, put, create, delete, reserve or release; an entry takes a stream's keys, zipf and amount
  { keyset = "capacity", operation = "reserve", count = [1, 3], zipf = 0.99, amount = [1, 4] },   # count: distinct keys, uniform
  { keyset = "bookings", operation = "put" },
]
# Optional. The reserves become a hold, which is confirmed with the other entries after after_s, released, or abandoned.
hold = { ttl_s = 10, confirm_fraction = 0.6, release_fraction = 0.1, after_s = [1, 8] }
```

A confirmation or release is timed as a write if it falls in the hold's phase. Every other hold is read until it is absent, so the run lasts `ttl_s` + 3 s longer, and fails if a hold
outlasts its deadline by 120 s. The stream's `expiry` in the report is the `LATENCY` from the deadline until a read has found the hold absent, for one in 64 abandoned holds.

## Report

Latency runs from a request's scheduled arrival to its final answer, retries included. A request without a result
after 5 s has failed, and counts as infinite (`null` in JSON). A rejected booking or failed condition is a result.
A progress line counts the same way, so it appears only when the last request of its second has finished or timed out.
Percentiles are exact. A `LATENCY` is
`{"count", "failed", "p50_ms", "p99_ms", "p999_ms", "max_ms", "worst_second_p99_ms"}`.

The top level has `check` (`ok`, `failed`, `deferred` or `skipped`), `check_details`, `load_s` and `phases`. Each phase has:

| Field | Meaning |
|---|---|
| `name`, `duration_s` | From the workload, scaled. |
| `write`, `read` | The `LATENCY` of the requests scheduled in the phase. |
| `regions`, `streams` | `write` and `read` of each region and stream. A stream also has its own `regions`. |
| `seconds` | For each second: `count`, `failed`, `write_p50_ms`, `write_p99_ms`, `read_p99_ms`. |
| `rejected` | Rejected bookings and failed conditions. |
| `longest_write_stall_ms` | The slowest write from a region where the phase kills, pauses, wipes or isolates no node. |
| `switches`, `config_log_entries` | The increase during the phase; `null` if the configuration log did not answer. |
| `protocols` | The count of ranges by protocol at the end, such as `multi-paxos@singapore`. |
| `server_cpu_cores` | User and system CPU time of all nodes over the duration. |
| `inter_region_bytes_per_write` | The increase of all nodes' `inter_region_received_bytes_total`, over the count of writes in this report. `null` for etcd. |
| `max_node_rss_mib` | The highest resident memory of a node. |
| `generator` | `lag_p50_ms`, `lag_p99_ms`, `lag_max_ms`: from scheduled arrival to submission. It is part of the latency. An arrival that lags by more than 2 s fails without being sent. |

The generator keeps about 45 bytes per operation in memory, and 8 bytes per region for each key that `cas` can reach.

## The check

The checker (`crates/history_checker`) shares no logic with the store. For each key it merges the attempts of each
request ID, sorts the operations by the version that they saw, replays them against its own model, and checks that
this order respects real time.

| Violation | Meaning |
|---|---|
| `RealTimeOrder` | An operation saw an older version than one that had already completed: a stale read or a lost write. |
| `DuplicateVersion` | Two writes created the same version. |
| `UnexplainedVersion` | The version rose without a write: a double apply, or a refused write with an effect. |
| `WrongResult` | A value, status or counter differs from the model's. |
| `RequestId` | The answers for one request ID contradict each other. |
| `Undecided` | The search over unresolved writes reached its bound. It counts as a failure. |

Values are compared by 64-bit hash. The versions in "cancelled" and "mismatch" results are not checked, and that of an "expired" one only against its ID's result.
`epochkv check FILE` repeats the check on a `--history` file. Histories of transactions have [their own checks](transaction-checker.md).

## Several generators

Each generator loads and plays its share, and all start the first phase at the same Unix time. Choose a time that
leaves room for the load. All other arguments must be the same everywhere.

    # On machine I of 3:
    epochkv bench delmora-day --endpoints kv1.example.com:7000 --start-at 1800000000 \
        --generator-index I --generator-count 3 --history I.history --report I.json
    # Afterwards, on one machine:
    epochkv check 0.history 1.history 2.history --clock-uncertainty-ms 5

On a real wide-area network, run the generators inside each region with `--generator-regions REGION`; the index and
the count are then among that region's generators. Generator 0 of the first node's region pins, injects the faults and
compares the replicas. Each report covers its own generator's requests and says `"check": "deferred"`.

`--clock-uncertainty-ms` is the largest difference between two generators' clocks during the run. Operations closer
than that count as concurrent, so a read that is stale by less goes unnoticed.

## Comparison with etcd

    epochkv bench delmora-day --etcd --rate-scale 0.05 --max-keys 1000000

This starts one etcd member per region of `--topology`, with its data in a temporary directory under the current
one, and runs the same workload with the same report. It needs Linux, and etcd on `PATH` or in
`--etcd-binary`. Use etcd 3.5 or later, because 3.4 needs far more CPU time per operation. On Debian, `scripts/download-etcd` fetches 3.5 and prints its path.

| Aspect | Setting |
|---|---|
| Network | A TCP proxy delays each peer link. Clients use their region's member, without delay. |
| Leader | Moved to the region that minimizes the highest write latency. |
| Flags | Heartbeat 200 ms, election timeout 2 s, pre-vote, 8 GiB quota, compaction every 5 minutes. fsync stays on. |
| Go runtime | `GOGC=400` and `GOMAXPROCS=4`, unless the environment sets them. Raise the latter for peak throughput. |
| Reads | Linearizable. |
| Bookings | A local read, then a compare-and-swap loop whose failed attempts return the current value. |
| Faults | All but `wipe`, `loss`, `slow_disk` and `cpu_quota`. `switches` counts Raft terms. |

etcd has no request IDs, and its versions restart after a delete. So `retry_fraction` is ignored, and the check is `skipped`.
The driver retries after an error but does not hedge, so a request that etcd has forwarded to a dead leader fails.

## In tests

`epochkv_bench::run_workload` runs a workload from a string and returns its report and history, while the test
injects its own faults. `crates/epochkv/tests/bench.rs` is an example.
