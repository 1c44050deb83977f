# Bookings on separate machines

## The question

What is the latency of multi-leg bookings (`workloads/opening-multi-leg.toml`) when the votes cross a real network and the overlay's relays? And does a killed node fail bookings
when the nodes have spare CPU time?

One machine cannot answer this. The workload on 45 nodes saturates its 32 cores, and a killed node then failed 0.7 to 3.3% of the writes, which may be the machine's fault or the design's.
Its links are loopback, and 45 nodes are a full mesh, so no measurement of bookings has included a relay.

With default settings, up to 48 nodes are a full mesh. The smallest cluster with relays and five equal regions therefore has 50 nodes. Each gets a machine with 3 cores, because a machine's tunnel
took 0.7 of 2 cores at the single-key peak [before](separate-machines.md#where-the-latency-goes). Five generators have 4 cores each, and one machine with 6 cores checks the histories and serves the time.
The limit is 90 core-hours, which is 30 minutes.

## The answer

**The first part is answered only as an upper bound, and the second only at a fifth of the rate.** The hosts withheld much of the machines' CPU time, so the cluster did not have the planned reserve.

- At 22,500 bookings/s the median region's p50 was 306 to 314 ms, and 0.07 to 0.31% of the bookings failed **without any injected fault**. With a killed node, 1.1 to 2.5% failed.
- At 4,500 bookings/s the median region's p50 was 251 to 263 ms. A killed node failed none of 486,000 bookings, but the slowest took 3.9 to 4.9 s, just below the timeout of 5 s.
- No run had a wrong answer.

## Method

The build was `3d30ccde` without link-time optimization, with TLS, `deploy/sysctl.conf` and default settings. The machines had AMD EPYC processors, an MTU of 60,000, and the round trips of `topologies/delmora.toml`; a round trip inside a region took about 2 ms.
Every run had a new cluster of 1,000 ranges, started with `scripts/start-node`. Each region's generator ran one of:

    epochkv bench opening-multi-leg --time-scale 0.4 [--rate-scale 0.5 | 0.2] COMMON      # 10 s of warm-up, and 36 s
    epochkv bench delmora-day --phases day,opening --time-scale 0.2 COMMON                # 6 s, and 24 s
    # COMMON: --max-keys 1000000 --seed N --workers-per-region 2 --generator-regions REGION --start-at T --history FILE

A kill is SIGKILL to a node in Virginia in second 12 of the opening, and a start in second 24. It hit node 1 in runs 2, 3 and 10, node 4 in runs 4 and 6, and node 7 in runs 8 and 9.
All 19 runs are below, numbered in their order; none was aborted or repeated. Each passed `epochkv check --clock-uncertainty-ms 10`, on 12 to 31 million operations, and the comparison of the replicas.
The cluster cost 86 core-hours. A machine of one core ran for 40 s before it, to show which files and programs the machines get.

**Clocks.** chrony synchronized every machine twice per second with the checking machine, which had no added delay to any region. The best sample of each 10 s bounds a clock's error by its offset plus half its round trip.
That bound was at most 3.8 ms on the generators, and 3.9 ms on the nodes through run 18. One node's reached 80 ms in run 19, whose reads used no clock. The nodes took their bound from chrony, without `max_clock_error_us`.
Each had its machine's name as `host`, although machines may have shared a physical host. All 50 reported `epochkv_local_reads 1` at both ends of each `bounded-clock` opening.

**Relays.** In the multi-leg runs without a kill, every node had connections to 17 of the other 49, and 4 entries in `epochkv_peer_reachable`. So the overlay was a grid, and messages to the other 32 nodes needed a relay.
`message_relayed` was 30,053 in run 1, but it counts only configuration messages. **No metric counts relayed transaction batches**, so their share and their delay are not known, and there was no run with a full mesh to compare.

## Bookings

Five values are Virginia, Frankfurt, Singapore, São Paulo and Sydney. Times are in ms, and a p99 is "failed" if over 1% had no result in 5 s. A region sent 162,000 bookings at the full rate.

| Run | Load | p50 | p99 | Failed bookings | Other failed writes / reads | Cores | Switches |
|---|---|---|---|---|---|---|---|
| 1 | Full rate | 351, 268, 310, 294, 329 | failed, 438, 564, 705, 990 | 1692, 0, 0, 0, 39 (0.21%) | 0 / 0 | 33.5 | 100 |
| 2 | Full rate, kill | 343, 390, 334, 456, 356 | failed, failed, 4603, failed, 4304 | 5873, 8393, 1268, 3721, 1186 (2.52%) | 214 / 7594 | 34.6 | 400 |
| 3 | Half, kill | 255, 274, 302, 340, 303 | 2872, 2300, 2485, 2398, 2401 | 144, 15, 82, 49, 3 (0.07%) | 0 / 2 | 27.5 | 300 |
| 4 | A fifth, kill | 210, 234, 271, 267, 268 | 1451, 891, 874, 923, 1001 | 0, 0, 0, 0, 0 | 0 / 0 | 19.3 | 300 |
| 5 | Full rate | 264, 270, 410, 314, 380 | 497, 438, 1242, 719, failed | 0, 0, 0, 0, 2543 (0.31%) | 0 / 0 | 33.1 | 0 |
| 6 | Full rate, kill | 348, 434, 472, 376, 408 | failed, failed, 2251, 3201, failed | 2525, 2654, 196, 379, 3555 (1.15%) | 3 / 2073 | 34.2 | 200 |
| 7 | Full rate | 241, 415, 619, 305, 306 | 538, 2467, 1494, 526, 1312 | 0, 478, 0, 0, 64 (0.07%) | 0 / 0 | 33.4 | 100 |
| 8 | Full rate, kill | 255, 323, 1560, 320, 311 | 1232, 867, failed, 714, 805 | 0, 0, 14114, 0, 0 (1.74%) | 50474 / 245367 | 33.4 | 200 |
| 9 | A fifth, kill | 206, 233, 279, 259, 281 | 1975, 1455, 1440, 1576, 1408 | 0, 0, 0, 0, 0 | 0 / 1 | 18.9 | 200 |
| 10 | A fifth, kill | 208, 243, 276, 263, 280 | 1399, 581, 632, 671, 795 | 0, 0, 0, 0, 0 | 0 / 0 | 18.7 | 200 |
| 13 | A fifth | 201, 232, 275, 263, 279 | 295, 302, 425, 447, 480 | 0, 0, 0, 0, 0 | 0 / 0 | 18.6 | 0 |
| 16 | A fifth | 202, 239, 265, 263, 288 | 334, 405, 389, 401, 1403 | 0, 0, 0, 0, 0 | 0 / 0 | 18.6 | 0 |
| 19 | A fifth | 197, 238, 259, 251, 286 | 610, 642, 618, 647, 1772 | 0, 0, 0, 0, 5 | 0 / 0 | 18.3 | 100 |

Runs at a lower rate were not planned. They were added after runs 1 and 2, to give the nodes the reserve that the question assumes.

- **A slow machine fails bookings of its own region, and no single-key request.** In runs 1, 5 and 7 the most failures were in the region with several machines that lost over one core: Virginia, Sydney and Frankfurt. In runs 1 and 5 the nodes
  counted about 100,000 `transaction_shed`. Run 19 failed five bookings even at a fifth of the rate. Why the retries did not succeed through another node was not examined.
- **A kill at a fifth of the rate** raised the worst region's write p99 to between 1.2 and 2.7 s for four seconds, and to about 480 ms until the node returned. One read failed in run 9. In run 4, nodes logged `stalled-key` for up to two seconds.
- **At the full rate** failures in runs 2 and 6 began before the kill, rose with it, and continued past the restart. In run 3 all were scheduled in seconds 20 to 24, shortly before the restart; the cause is unknown.
- **Run 8 probably shows its generator's overload.** Only Singapore failed, from second 20, with a lag of 2 s at p99 on a machine that lost 2 of its 4 cores. The other four regions passed the kill at the full rate without a failure.

## The single-key peak

No request failed. Singapore's generator lagged in runs 11, 12, 14 and 15, so its values there say little about the nodes.

| Run | `reads` | Read p50 | Read p99 | Write p50 | Write p99 | Cores | Switches |
|---|---|---|---|---|---|---|---|
| 11 | `quorum` | 135, 205, 346, 226, 217 | 192, 257, 737, 279, 307 | 140, 208, 356, 228, 222 | 215, 264, 752, 293, 315 | 21.9 | 0 |
| 12 | `bounded-clock` | 10, 14, 537, 13, 18 | 54, 56, 1573, 75, 194 | 222, 227, 746, 233, 233 | 268, 275, 1783, 294, 379 | 30.7 | 0 |
| 14 | `quorum` | 136, 206, 323, 226, 220 | 195, 274, 1258, 291, 317 | 144, 211, 337, 232, 229 | 219, 279, 1271, 323, 334 | 22.5 | 0 |
| 15 | `bounded-clock` | 14, 27, 58, 17, 13 | 64, 135, 299, 68, 159 | 211, 230, 273, 233, 225 | 283, 336, 505, 327, 367 | 30.1 | 0 |
| 17 | `quorum` | 138, 212, 195, 222, 220 | 289, 381, 268, 393, 693 | 143, 216, 200, 224, 227 | 294, 377, 286, 398, 753 | 22.2 | 0 |
| 18 | `bounded-clock` | 15, 21, 21, 19, 21 | 124, 154, 277, 163, 498 | 214, 225, 221, 231, 241 | 357, 375, 462, 406, 787 | 30.8 | 156 |

## Withheld CPU time

My wrong guess was that a third core would provide the reserve. At the full rate the median machine was idle for 1.2 to 1.3 cores, its node used 0.65 and its tunnel 0.3. But in every run 2 to 10 machines lost over a third of their
cores, and the set changed between runs, so I replaced none. A repetition needs dedicated cores. The table has the steal time of `/proc/stat` during the opening, in cores.

| Run | Nodes' machines: median / highest, of 3 | Those above 1 | Generators' machines, of 4 | Generators' lag at p99, ms |
|---|---|---|---|---|
| 1 | 0.21 / 1.79 | 5 | 0.2, 0.4, 0.3, 0.1, 0.1 | 4, 10, 116, 4, 3 |
| 2 | 0.30 / 1.72 | 8 | 0.3, 0.4, 0.5, 0.2, 1.0 | 9, 19, 15, 5, 18 |
| 3 | 0.38 / 1.90 | 7 | 0.1, 0.5, 1.6, 1.4, 0.5 | 3, 5, 45, 19, 4 |
| 4 | 0.40 / 1.80 | 7 | 0.2, 0.6, 2.4, 0.2, 0.2 | 2, 5, 48, 2, 2 |
| 5 | 0.26 / 1.75 | 4 | 0.8, 1.1, 1.0, 0.9, 0.4 | 91, 30, 831, 16, 8 |
| 6 | 0.39 / 1.69 | 5 | 1.7, 0.7, 0.8, 0.7, 0.5 | 221, 14, 674, 11, 10 |
| 7 | 0.24 / 1.79 | 3 | 0.1, 1.7, 1.9, 0.7, 0.2 | 4, 219, 1132, 14, 6 |
| 8 | 0.26 / 1.80 | 5 | 0.2, 1.3, 2.0, 0.6, 0.3 | 7, 130, 2052, 8, 7 |
| 9 | 0.39 / 1.78 | 4 | 0.0, 0.5, 2.2, 0.7, 1.3 | 1, 4, 42, 4, 10 |
| 10 | 0.37 / 1.82 | 5 | 0.3, 1.3, 2.1, 0.6, 0.3 | 2, 14, 36, 3, 2 |
| 11 | 0.23 / 1.85 | 2 | 0.2, 1.0, 1.2, 1.0, 0.5 | 4, 16, 472, 14, 12 |
| 12 | 0.31 / 1.85 | 6 | 0.0, 0.1, 1.1, 0.4, 0.2 | 4, 6, 1478, 6, 6 |
| 13 | 0.35 / 1.87 | 8 | 0.2, 0.5, 1.8, 1.1, 0.3 | 2, 3, 50, 7, 2 |
| 14 | 0.39 / 1.78 | 4 | 0.1, 0.9, 1.0, 0.9, 0.2 | 4, 16, 974, 21, 3 |
| 15 | 0.37 / 1.79 | 7 | 0.1, 1.2, 0.3, 1.3, 0.1 | 4, 32, 226, 18, 5 |
| 16 | 0.39 / 1.28 | 6 | 0.2, 1.2, 1.1, 1.8, 2.2 | 2, 9, 15, 20, 29 |
| 17 | 0.22 / 2.08 | 4 | 0.4, 1.3, 0.0, 0.8, 0.4 | 7, 48, 2, 10, 7 |
| 18 | 0.41 / 2.08 | 10 | 0.1, 0.9, 0.1, 1.3, 0.6 | 5, 13, 5, 15, 22 |
| 19 | 0.26 / 2.21 | 7 | 0.3, 1.2, 0.3, 1.2, 0.6 | 2, 11, 2, 5, 9 |
