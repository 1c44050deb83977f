# Component benchmarks

Measurements of single parts and mechanisms, on a 32-vCPU AMD EPYC virtual machine with ext4 on a virtio disk.
Where other programs shared it, the section gives their load. [performance.md](performance.md) has the main workloads.
Figures of clusters are with `reads = "lease"` and one sync per log batch. The log now takes [two](../../docs/internals/storage.md#write-ahead-log).

## The large switch

    cargo bench -p epochkv --bench large_switch

The benchmark has the commands of [the test](programmers-manual.md#the-large-switch), the `delmora` topology and the default timeouts. It
measures until every survivor has answered a new write to a hot key. The links are cut about 1 s before the kill, so failure detection
starts early, and it reports both intervals.

| Killed | After the kill | After the first cut |
|---|---|---|
| Singapore | 0.9 to 1.5 s | 2.0 to 2.6 s |
| Singapore and the sealer, Virginia | 1.9 to 2.7 s | 2.9 to 3.7 s |

Each row has one run for each of the six ordered pairs of protocols, at commit `8f9086d`.
The three survivors of the second row are 203 to 309 ms apart.

## Overload

    taskset -c 0-1 epochkv dev --nodes 10
    taskset -c 3-7 epochkv bench overload --rate-scale 1.5 --time-scale 0.5 --max-keys 100000 --ranges 60

Three runs per build, alternately, on one 8-core machine with the nodes on two cores. Their capacity is about 125,000 operations/s. The `peak` phase offers
150,000 and the `overload` phase 450,000. Each run passed its check. Results are thousands of operations/s.

| Build | Results in `peak` | Results in `overload` | Worst second | Switches in `overload` |
|---|---|---|---|---|
| `825e3ac` | 119, 109, 123 | 137, 124, 128 | 98, 68, 103 | 0, 0, 0 |
| `194b736`, with a limit on the rate | 131, 94, 124 | 118, 93, 83 | 39, 25, 6 | 30, 45, 90 |

The target is 90% of the goodput of the `peak` phase, and no switch. When the load falls to half of that phase's, all requests are answered after at most 3 s.

## Returns

    DEV_ARGUMENTS="--nodes 10" scripts/benchmark workloads/returns.toml --rate-scale 0.222 --max-keys 2000000

Ten nodes on one 8-core machine, each with its share of the opening's load. The phases without a majority ran twice, with `--max-keys 500000`, and the others once.

| Phase | Failed requests |
|---|---|
| A node is killed and returns, also with a 2 s pause of another during its restart | 0 |
| A region is isolated or killed, and returns | 0 |
| One node has syncs of 100 ms, or a quarter of its CPU time | 0 |
| Three regions are paused for 8 s | None from 1 s after their return |
| Three regions are killed for 8 s | None from 7 and 9 s after their processes start, of which the start-up takes 5 s |

## Restart

    DEV_ARGUMENTS="--nodes 5" scripts/benchmark workloads/restart.toml --rate-scale 0.111 --max-keys 4444444

Each of five nodes on one 8-core machine has 6.7 million records and its share of the opening's load. One is killed for 3 s. In two runs it voted in
all its ranges 8 s after its process started, against a target of 10 s, and no request failed. Reading the disk takes 2 to 3 s of that. `194b736`, with one thread, took 21 s.

## Bulk data

6,000,000 sorted counters (a 125 MB CSV) on `epochkv dev --nodes 45` with the `delmora` topology. Times are of the whole
command, at commit `8f9086d`.

| Command | Seconds | Records/s |
|---|---|---|
| `import`, 3 runs | 11.9, 12.1, 13.6 | 441,000 to 506,000; the median of 498,000 misses the target of 500,000 |
| `export --output`, 3 runs | 1.4, 1.4, 1.5 | 4.0 to 4.3 million |
| `backup`, with 6,000,000 request records, 1 run | 1.8 | |
| `restore` of that backup, 1 run | 21.6 | 560,000, counting request records |

About 5 s of an import are its check of the file and the placement of the ranges. The time depends on the host: `f951e91`, with the same import code, took
10.7 to 11.0 s on one with priority for the machine, and 15 s on a busy one that takes back free memory.

## Storage

    cargo bench -p epochkv-kv --bench store                        # 100 ranges, 6.7 million records
    cargo bench -p epochkv-storage --bench log_latency -- 45 4 8   # nodes, snapshot MiB/s per node, seconds

One run each, under a load average of about 25. The times are those of the frame alone, without the second sync of [`synced-position`](../../docs/internals/storage.md#write-ahead-log), which
at least doubles them:

| 45 logs, 300 syncs/s of 5 to 30 KB each | CPU per sync | p50 | p99 |
|---|---|---|---|
| Reusing segments | 87 µs | 0.5 ms | 1.2 ms |
| Growing | 105 µs | 0.9 ms | 5.2 ms |
| Reusing, with 180 MiB/s of snapshots in all | 94 µs | 0.6 ms | 4.7 ms |
| Growing, with those snapshots | 106 µs | 1.3 ms | 8.1 ms |

The store's benchmark prefetches groups of operations, as a node does. The times are the median batch of 1,000 operations, in three runs
under a load average of about 100.

| 1.0 GB of keys and values | Result |
|---|---|
| Resident memory after loading, with 1.1 million request records | 1.45 GB |
| Resident memory directly after 2 to 4 million random puts, with what the allocator has not yet returned | 1.8 to 2.3 GB |
| Get of a uniformly random key | 0.30 to 0.38 µs |
| Add on a uniformly random key, with its request record | 0.64 to 1.2 µs |
| Put of 100 to 300 bytes on a uniformly random key, with its request record | 1.0 to 1.3 µs |
| Export or import, as a mean | 0.35 to 0.44 µs per key |

## Configuration log

CPU time at 20,000 ranges and 1,000 nodes, from one run of `cargo bench -p epochkv-control` with all cores busy:

| Call | Time |
|---|---|
| Empty entry | 29 ns |
| Longest entry while every range switches | 9 ms |
| Longest entry after a node joins, a node drains or a region is unreachable | 33 ms |
| Longest entry of the split into 20,000 ranges, with all pending records in one entry | 355 ms |
| Copy of the state for a snapshot | 39 ms |
| Policy and key sampling per write | 17 ns |

## History checker

150 million operations, 5,000 of them concurrent on one key, take 5.0 GiB and 16 s on 32 cores
(`cargo run --release --example check_speed`).

The [constraints on transactions](../../docs/internals/testing.md) check 90 s of 100,000 bookings/s on 2,000 legs in 157 s on 3 cores of a busy machine
(`cargo run --release -p epochkv-history-checker --example transaction_speed`). With the reads and one snapshot, those are 36 million
events. They take 1.7 GiB, and the process peaks at 8.1 GiB.
