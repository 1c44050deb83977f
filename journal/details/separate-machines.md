# Separate machines

Measurements with one node per machine, over TCP with real delay, TLS and `reads = "lease"`. Each figure is from one run, and the restart times from several.
All figures are with one sync per log batch. The log now takes [two](../../docs/internals/storage.md#write-ahead-log), which adds a sync to each vote.
[The journal](../separate-machines.md) has the other runs and the failures.

## Hardware

A node has a virtual machine with 2 AMD EPYC cores and 8 GiB, Linux with `deploy/sysctl.conf`, and ext4 with an `fdatasync` of about
1 ms. A generator has 8 cores. The five regions have the round trips of [`topologies/delmora.toml`](../../topologies/delmora.toml), and
the MTU is 60,000.

The machines share hosts, and their processors differ by up to a factor of 2. Their traffic goes through tunnels that run on their
own cores: at peak, 0.7 cores beside the node's 0.45. A raw TCP echo then has a p99 of 4 to 23 ms above the set round trip.
Speeds vary between runs.

## Running it

    epochkv certs --output-dir credentials cluster,kv1,kv2,kv3,...   # once; copy it to every machine
    scripts/start-node /var/tmp/node credentials ID REGION HOST:7000 1=kv1:7003,2=kv2:7003 \
        'host = "PHYSICAL_MACHINE"' 'settings.reads = "lease"'       # on each machine
    epochkv cluster init                                             # with every node in EPOCHKV_ENDPOINTS
    epochkv bench WORKLOAD --generator-regions REGION --start-at UNIX_TIME \
        --history REGION.history --report REGION.json                # in each region
    epochkv check *.history --clock-uncertainty-ms 25

`start-node` needs `epochkv` on `PATH`. [Operations](../../docs/operate/deploy.md) has the client's variables, and
[benchmarking](../../docs/internals/benchmarking.md#several-generators) the options. The benchmark injects faults only into a local cluster, so remove
`[[phase.fault]]` from a workload and kill the processes yourself. Measure the generators' clock difference: it varies between clusters, and has reached 0.1 s.

## Power loss

`epochkv bench workloads/separate-machines/power-loss.toml --ranges 20`, on 5 machines with `max_log_bytes` at 32 MiB and one
generator, at `8f9086d`. The generator had no added delay to any node. A loop pinned all ranges to each protocol in turn. Another ran
`range split` seven times with 6 keys and once with 140, which left 202 ranges.

A power loss drops the unsynced writes in the page cache and closes no connection. On these machines it keeps `O_DIRECT` writes, which
the log and the snapshots use, so only the [simulator](../../docs/internals/testing.md#faults) loses or tears those.

| In 130 s at 10,000 operations/s | Marker kept | Marker removed, as after a reboot |
|---|---|---|
| Power losses of 2 machines | 2 | 2 |
| Power losses of all 5, two of them within 5 s of the previous one | 3 | 3 |

All 5 lost power and their markers once more after the final reads, during the comparison of the replicas.

With 3,394 switches, all 2,116,785 operations were linearizable and the replicas equal: no acknowledged write was lost. 19.7% of the
requests had no result within 5 s. The machines were started again about 2 s after a power loss of all 5, and 4 s after one of 2.

## Loss, slow members and failures on 45 machines

`epochkv bench workloads/separate-machines/imperfect.toml --max-keys 5000000` plays 550,000 operations/s on 10 million keys and 900
ranges, with five generators and default settings. A cell has the figure of `0c9b9a3`, then that of release 0.1.0 (`d8188ae`) on the same
machines. In each run all 190 million operations were linearizable, and the replicas equal. The clock uncertainty was 30 and 25 ms, and
the measured difference at most 17 and 20 ms.

| Phase | Fault, and its seconds in the phase |
|---|---|
| `loss-everywhere` | An nftables input rule, `numgen random mod 1000000 < 1000 drop`, on all packets from other regions |
| `lossy-link` | The same with 2%, each way between Frankfurt and Sydney |
| `slow-disk` | `blkio.throttle.read_iops_device` and `write_iops_device` at 50 on a machine in Singapore; 3 to 28 |
| `cpu-quota` | SIGSTOP for 75 of every 100 ms to a node in São Paulo; 2 to 18 |
| `node-pause`, `node-kill` | SIGSTOP to a node in Frankfurt, 2 to 12; SIGKILL to one in Virginia, 2 to 10 |
| `region-isolated`, `region-killed` | All packets between Sydney and the other regions are dropped; SIGKILL to Virginia's nine nodes; both 2 to 17 |

Latencies are in ms, and the p99s are those of the worst region. "Elsewhere" excludes the region of the faulty nodes. In the phases
marked \*, the p99s exclude it too. Bytes are IP bytes between the nodes of different regions.

| Phase | Write p99 | Of the median second | Longest write elsewhere | Failed requests | Switches | Bytes per write | Cores |
|---|---|---|---|---|---|---|---|
| `clean` | 370 / 263 | 270 / 257 | 930 / 343 | 0 / 0 | 8 / 0 | 1,332 / 965 | 22.2 / 19.9 |
| `loss-everywhere` | 449 / 520 | 291 / 522 | 776 / 640 | 0 / 0 | 0 / 0 | 1,331 / 963 | 23.0 / 19.2 |
| `lossy-link` | 475 / 706 | 395 / 596 | 728 / 1,133 | 0 / 0 | 0 / 100 | 1,330 / 959 | 22.5 / 19.3 |
| `slow-disk` | 279 / unbounded | 272 / 1,493 | 383 / 1,505 | 0 / 119,592 | 0 / 256 | 1,331 / 965 | 22.2 / 19.9 |
| `cpu-quota` | 387 / 390 | 371 / 379 | 371 / 782 | 0 / 0 | 0 / 91 | 1,327 / 971 | 22.1 / 20.0 |
| `node-pause` | 432 / 482 | 360 / 355 | 796 / 1,479 | 0 / 0 | 200 / 268 | 1,335 / 974 | 22.4 / 19.9 |
| `node-kill` | 368 / 388 | 338 / 351 | 1,248 / 1,495 | 0 / 0 | 300 / 201 | 1,334 / 969 | 22.2 / 19.6 |
| `region-isolated` \* | 695 / 1,322 | 281 / 272 | 1,012 / 1,634 | Only Sydney's | 950 / 900 | 932 / 653 | 18.5 / 14.8 |
| `healed` \* | 389 / 416 | 253 / 254 | 663 / 766 | 0 / 74,993 | 900 / 900 | 1,442 / 1,134 | 22.9 / 22.2 |
| `region-killed` \* | 735 / 1,304 | 366 / 357 | 885 / 1,586 | 213,825 / 2,343 | 900 / 900 | 964 / 749 | 19.1 / 16.1 |
| `restarted` \* | 396 / 473 | 277 / 250 | 657 / 806 | 0 / 50,525 | 900 / 900 | 1,343 / 1,013 | 24.1 / 19.9 |

In the run of `0c9b9a3`, a host withheld 17%, 34% and 48% of one Frankfurt machine's CPU time during the first three phases, and 36% during
`node-kill`. Frankfurt has the worst write p99 in all four. [The journal](../separate-machines.md#loss-and-slow-members) has a calmer run of an earlier build.

| Target | Result at `0c9b9a3` |
|---|---|
| 0.1% loss: write p99 within 10% of `clean` | **Missed** in Frankfurt, with 21%. The other regions are within 3%. |
| 2% on one link: within 20% | **Missed** in Frankfurt, with 28%. Sydney, at the link's other end, is unchanged. |
| Bytes per write rise by at most half | Met, with 38% over release 0.1.0. The nodes also use 12% more CPU time. |
| A slow disk: no failed request, and within 30% | Met |
| A quarter of the CPU time: the same | **Missed** in São Paulo's median second, with 37% |
| A node fails: no write elsewhere above 750 ms | **Missed** |
| A region fails: 1,100 ms | Met |
| No request that can reach a majority fails | Met in both returns. **Missed** for Virginia's own clients after its kill; see below. |
| Full service within 3 s of the healing | **Missed**: no request fails, but Sydney's write p99 starts at 2.7 s and is normal after 5 s. |
| Two switches per affected range | Met for the pause and the killed region. **Missed** for the killed node, which has 100 ranges, and by 50 for the isolation. |
| A restart at peak is ready in 10 s | Not measured with Delmora's data. With a sixth of its keys: 5.6 s for one node, and 7.2 to 11.1 s for nine. |

`0c9b9a3` predates the client's fix for a failed region, `62f984a`. A shorter run of a development build with that fix failed no request,
and Virginia's longest write took 3.8 s. An MTU of 1,500, overlapping faults and the failure of a leader with a lease were not measured on separate machines.

## Delmora's full load on 45 machines

`epochkv bench delmora-day`, with 60 million keys, five generators and default settings, at `8f9086d`. No request failed, all 179 million
operations were linearizable (clock uncertainty 25 ms, measured 14 ms), and the replicas were equal. The load takes 144 s, against a
target of 10 minutes. A node has at most 1.9 GiB resident, against a target of 3 GiB.

| Write p50 / p99 in ms | Operations/s | Virginia | Frankfurt | Singapore | São Paulo | Sydney | Cores of all nodes |
|---|---|---|---|---|---|---|---|
| Night in Singapore | 54,000 | 264 / 281 | 264 / 280 | 190 / 215 | 358 / 372 | 276 / 291 | 8.5 |
| Day | 375,000 | 132 / 168 | 195 / 258 | 195 / 239 | 221 / 284 | 213 / 237 | 16.4 |
| Opening | 550,000 | 135 / 194 | 196 / 247 | 199 / 251 | 222 / 269 | 215 / 252 | 18.1 |
| Night in São Paulo | 54,000 | 215 / 232 | 217 / 236 | 359 / 377 | 217 / 245 | 324 / 342 | 8.8 |

The opening needs no switch. Over all regions its write p99 is 254 ms: 256 ms in the first second, and 326 ms in the worst. These three
figures come from the merged histories, so they exclude the generators' lag and include the repeated writes. In the reports, a region's
worst second of the opening has 370 ms.

The table omits the three warm-up phases, in each of which all 900 ranges switch. The one before the day is the slowest: a region's
write p99 is 407 to 560 ms, and up to 898 ms in its worst second.

## Restarts with 60 million keys

`failures-at-peak` with `--skip-load` on the cluster of the previous section, at `8f9086d`, and 60 s more in which a node's disk is
emptied. All 190 million operations were linearizable (clock uncertainty 25 ms, measured 17 ms), and the replicas equal. The emptied disk
failed no request. A node had at most 2.1 GiB resident.

| From process start until `/readyz` answers 200 | Target | Idle cluster | At peak |
|---|---|---|---|
| Restart of one node after SIGKILL | 15 s | 8, 9 and 11 s | 19 s, of which 13 s read the disk |
| Restart of Virginia's nine nodes | 15 s | Not measured | 17 to 24 s, of which 11 to 17 s read the disk |
| Empty disk, which had 1.6 GiB of snapshots and log | 2 minutes | 22 s | 26 s |

**A restart at peak misses its target.** A smaller log shortens it. Five machines at `f951e91`, 160 ms apart, had the data and the load of
five of those nodes (`delmora-day --phases opening --time-scale 1.5 --max-keys 4400000 --ranges 100 --rate-scale 0.111`).
Each was killed once, and no request failed.

| `max_log_bytes` | Reading the disk | Until ready; the target is 15 s |
|---|---|---|
| 512 MiB, the default | 7.4, 9.8 and 11.3 s | 13.1, 15.4 and 16.7 s |
| 256 MiB | 6.3 s | 11.6 s |
| 128 MiB | 5.1 s | 10.7 s |

A node writes all its data for each `max_log_bytes` of log, so halving the limit doubles the snapshot writes.

## 67 million records per node

Five machines with 8 cores, 31 GiB of memory and 24 GiB of free disk held 67 million records of 220 bytes each, with quorum reads, two syncs per batch and `max_data_bytes` at 18 GB. Two generators sent the opening's mix at 244,000 operations/s, four times
one copyset's share, for 15 minutes. One node was killed and restarted, and another emptied. All 249 million operations were linearizable, and the replicas equal. [The journal](../large-nodes.md) has the phases.

| | Result |
|---|---|
| Failed requests | None in 330 s without a fault, at a write p99 of 541 ms. 0.6 to 1.5% in the phases with a kill or a catch-up. |
| Highest resident memory; files; log | 18.3 GiB for 15.0 GiB of data; 22.9 GB; 1.07 GB |
| Bytes written to a disk per byte of client writes | 4.7 to 5.1 |
| A start reads its directory | 15 to 26 s, on disks of 1.2 GB/s. Under the load, the catch-up after 73 s of absence took another 117 s. |
| Rebuild of the emptied node | 455 s. The links carried only 61 MB/s of plain TCP to it. At a quarter of the load, the write p99 rose from 305 ms with the node down to 410 to 550 ms. |

## Throughput per node

`epochkv bench workloads/separate-machines/throughput-steps.toml --rate-scale N --max-keys $((N * 25000))` on N machines, at `934cbc1`
with the changes of `c903eb2` to `5dd4069`. Each step lasts 10 s, and 28% of the operations are writes. All three histories were
linearizable.

| Operations/s per node | 15 machines | 45 machines | 135 machines |
|---|---|---|---|
| Highest step without a failed request | 28,000 | 28,000 | 12,000 |
| Highest step with under 1% failed | 36,000 | 32,000 | 28,000 |
| Answered, of 42,000 offered | 40,500 | 39,800 | 37,800 |
| Cores per node at 28,000 | 0.58 | 0.58 | 0.60 |

The cost per operation and the answered rate stay within 7%. The rate without failures does not: the slowest machine or generator
sets it. 135 machines answered 5.1 million operations/s.

## Five large machines

Each of five machines has 8 cores, and each region one generator. The workload has the opening's streams in steps of 6 s, on 1,000,000 keys:

    epochkv bench workloads/separate-machines/opening-steps.toml --phases warmup,275000,550000,825000,1100000 \
        --max-keys 500000 --workers-per-region 4

These machines are slow. `perf bench sched pipe` takes 57 to 93 µs on them, against 12 µs on the 32-core machine, and in each run a host
withheld 0.3 to 1.9 cores of one machine during a step. The build of 0.2.0 is `b1bb533` with the changes of `14b4046` and the prefaulter, built with thin
link-time optimization.

A cell has three runs: the worst region's write p99, which includes the step's sudden rise, or the share of all requests that failed. The first
three rows ran in turn on the same machines, and the last on five others. Every history was linearizable (clock uncertainty 50 ms), and the replicas were equal.

| Operations/s | 275,000 | 550,000 | 825,000 | 1,100,000 | 1,375,000 |
|---|---|---|---|---|---|
| 0.2.0 | 0.01%, 269 ms, 251 ms | 62%, 630 ms, 360 ms | 77%, 0.6%, 2.2% | 63%, 29%, 28% | |
| `9e211bb` | 559, 693, 301 ms | 1,035 ms, 64%, 421 ms | 2,431 ms, 82%, 0.2% | 21%, 90%, 27% | |
| 0.1.0 | 290, 727, 334 ms | 20%, 26%, 22% | 42%, 47%, 49% | 64%, 64%, 63% | |
| 0.2.0, three nodes per machine | 264, 246, 401 ms | 294, 277, 338 ms | 320 ms, 296 ms, 2.1% | 490 ms, 383 ms, 7.5% | 5.4%, 4.0%, 1.8% |

**The target is missed:** it is 1,100,000 operations/s with no failed request and a write p99 of 260 ms. Only 275,000 operations/s met both
conditions, in one of the three runs. With one node per machine, the capacity is about 800,000 operations/s, as for `9e211bb`: the core thread is then
[saturated](../several-cores.md#after-votes-per-stream), while over half of the machine is idle. In the first run of 0.2.0, a host withheld 1.5 cores
from the start, and the policy moved ranges out of timestamp order; the cluster then failed at 550,000.

**For more throughput, run several nodes on a large machine.** Three nodes per machine, each with `EPOCHKV_CORE_COUNT=2` and the machine's `host` label,
answered 1,100,000 operations/s without a failure in two of three runs, on 3.7 to 5.1 of the 8 cores.

## 1,000 nodes

50 machines with 8 cores run 20 nodes each, and each region has two generators. The nodes have default settings, TLS and host names. The
build is `349bc47`, without link-time optimization. The split into 20,000 ranges takes 89 s. After one generator has loaded the keys, each runs:

    epochkv bench workloads/separate-machines/thousand-nodes.toml --max-keys 500000 --skip-load --time-scale 0.7 \
        --workers-per-region 2 --generator-regions REGION --generator-index I --generator-count 2 --start-at UNIX_TIME --history I.history

That is 550,000 operations/s for 140 s. All 84 million operations were linearizable (clock uncertainty 25 ms), and the replicas equal.
The table has each second's write p99 at the median generator. The worst generator's reached 2.4 s outside the faults.

| Seconds | Event | Failed requests | Write p99 |
|---|---|---|---|
| 0 to 25 | The opening, from an idle cluster and new client connections | None | 1,063 ms in the first second, and 274 to 345 ms from the fourth |
| 25 to 40 | Virginia's 200 nodes are killed | None | 899 ms, and then 388 to 649 ms |
| 40 | They start again | None | Up to 909 ms, and below 300 ms after 27 s |
| 77 to 85 | Sydney is cut off, with its generators | Only Sydney's, until 4 s after the healing | Up to 853 ms. Sydney's is normal 10 s after the healing. |
| 100 to 102 | All nodes are killed, and start again | 4.1 million, the last 23 s after the start | About 300 ms after 27 s |

| Target | Result |
|---|---|
| The cluster carries the peak, and recovers from each fault | Met |
| No request fails that can reach a majority | Met for the opening and the region's restart. **Missed** after the healing and the restart of all nodes. |
| Write p99 of at most 300 ms outside the faults | **Missed**. The generators' p99s over the opening are 591 to 1,402 ms. |
| Normal 15 s after a fault | Met for the partition. **Missed** for both restarts. |
| At most 64 peers per node | Met, with at most 52 and a median of 15 to 39, in samples every 10 s. **Missed** during [the split](scale.md#wide-splits). |
| At most 8 threads per node | **Missed**: the median is 4 or 5, but the highest is 12 during a restart. |
| The median node has at most 64 MiB beyond its data | **Not shown**: it has about 100 MiB resident, data and request records included, and 63 MiB after the split. |

The nodes use 160 cores. A machine uses 5.6 of its 8 with its tunnel, and a generator sends 50,000 packets/s, which is about its tunnel's limit.
At half the rate, the same faults gave a write p99 of 253 to 305 ms in the opening from its third second; that history was not checked.

## 300 nodes on 8 cores

`scripts/benchmark-region-restart` runs 300 TLS nodes with 1,500 ranges and their clients on one machine, at `349bc47`. It kills Virginia's
60 nodes, and starts them 15 s later. The machine is saturated: with the Rust client, the nodes alone use 7.1 cores.

| Clients | Operations/s | Result |
|---|---|---|
| Rust | 3,000 | No failed request, and the history is linearizable. The write p99 is 0.7 s before the kill, up to 3.1 s after the start, and 0.9 to 1.2 s from 13 s later. |
| Redis, on random nodes | 1,000 | No failed request without a fault, with a p99 of 0.8 to 3.2 s. The kill fails 102. **After the start, 22 to 100% fail until the run ends 45 s later.** |
| Redis, on random nodes | 3,000 | **Up to 37% fail without a fault**, and up to all after the start. |

The second row is from `scripts/redis_load.py --rate 1000`, with the same faults.

`scripts/check-overload-recovery` repeats that row, and then the restart with the nodes on 2 cores. On a busy machine, with a build that preceded `9a6b790`, the cluster was
healthy 23 s after the restart and 21 s after the overload. Requests failed in bursts for up to 55 s, and none in the 10 s from 60 s after either.
