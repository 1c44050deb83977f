# Where the time goes at full size

## The questions

1. What sets the opening's write p99 with 45 separate machines, 60 million keys and the peak, with single keys and with multi-leg bookings?
2. At which load, shape of booking or fault does that cluster fail requests?

One machine cannot answer them: the multi-leg opening saturates its 32 cores, so the nodes' bursts collide, and 60 million keys need 90 GiB.
The cluster is the brief's: 45 machines, with one generator per region and one machine for the check.

## Method

Each node has a virtual machine with 4 AMD EPYC cores and 16 GiB, TLS, `deploy/sysctl.conf` and default settings. A generator has 8 cores. The regions have the round trips of `topologies/delmora.toml`,
one inside a region takes 2 ms, and the MTU is 60,000. The traffic passes tunnels on the machines' own cores, the machines share hosts with other tenants, and their processors differ by up to a factor of 2.
The builds are `cargo build --release`. On every machine, with a common `T`:

    scripts/sample_machine.py --duration-s S --pid-file node.pid --metrics-url URL --ca-file CA --token-file TOKEN | xz >samples.jsonl.xz
    epochkv bench WORKLOAD --workers-per-region 4 --generator-regions REGION --start-at T --history FILE --report report.json   # generators
    epochkv check *.history --clock-uncertainty-ms 25
    scripts/summarize_samples.py --start-at T MACHINE_DIRECTORY...

The first run on a cluster loads the 60 million keys. The later ones have `--skip-load` and a new `--seed`; the check then knows no counter's initial value, so it compares the versions and the atomicity of their bookings, but most of their results with no value.
Five values are Virginia, Frankfurt, Singapore, São Paulo and Sydney. Times are in ms. A request without a result after 5 s has failed, and a p99 is "failed" above 1%.

**The limit** of a write is one round trip to a majority: 113, 178, 178, 203 and 198 ms. On a hot key, Singapore and Sydney must also learn that the other's earlier command is committed, and its third vote passes Virginia: [217 ms](peak-load-tuning.md).
These machines add 2 ms for the client's round trip, and 2 ms for a sync. So the limit of the write p99 is **221 ms**. A booking adds a hop inside the region each way for its parts and votes, which makes 225.

## Before the changes

`a7e5770d`, one run of each workload: all 300 s of `delmora-day`, and all 115 s of `opening-multi-leg`. The 180 and 71 million operations passed the check, and the replicas were equal.

| | Night | Day | Opening | Multi-leg opening |
|---|---|---|---|---|
| Write p50 | 132, 211, 237, 234, 218 | 134, 206, 205, 245, 237 | 143, 206, 210, 229, 241 | Bookings: 259, 269, 319, 273, 337 |
| **Write p99** | 166, 277, 345, 290, 264 | 193, 243, 259, 315, 333 | **226, 240, 306, 305, 329** | Bookings: **1,078, 473, 862, 409, 781** |
| The worst region's, over the limit | 1.6 | 1.5 | 1.5 | 4.8 |
| Failed requests | 0 | 0 | 0 | 142 bookings of 2 million |
| The generators' own lag at p99, which is included | 1, 9, 20, 13, 1 | 3, 5, 4, 18, 22 | 7, 3, 4, 11, 23 | 3, 12, 5, 2, 9 |
| *The median machine / 90% / the last* | | | | |
| Mean write at the node | 214 / 236 / 247 | 205 / 223 / 237 | 208 / 226 / 241 | 235 / 286 / 315 |
| Computing: user mode, % of a core | 11 / 18 / 32 | 28 / 36 / 55 | 34 / 43 / 61 | 48 / 65 / 84 |
| Sending, syncing and waking: the kernel, % of a core | 9 / 13 / 20 | 16 / 22 / 25 | 17 / 22 / 25 | 22 / 24 / 27 |
| Sent, MB/s | 0.8 / 2.8 / 2.9 | 3.5 / 3.6 / 3.7 | 3.8 / 3.9 / 4.0 | 5.9 / 6.7 / 7.8 |
| On disk: the log is syncing, % | 26 / 46 / 64 | 32 / 48 / 62 | 33 / 48 / 55 | 36 / 48 / 52 |
| Mean sync | 1.7 / 3.3 / 9.3 | 2.1 / 4.1 / 9.1 | 2.1 / 4.4 / 6.1 | 2.9 / 5.9 / 16 |
| Waiting for a CPU: the node's threads, % of a core | 1 / 5 / 49 | 9 / 27 / 78 | 14 / 47 / 68 | 42 / 78 / 104 |
| Withheld by the host, % of a core | 28 / 94 / 228 | 34 / 124 / 230 | 53 / 139 / 177 | 63 / 171 / 253 |
| Waiting for input: the machine is idle, % of a core, of 400 | 317 / 363 / 372 | 243 / 295 / 325 | 228 / 284 / 308 | 163 / 228 / 256 |
| Resident MiB | 1,708 / 1,835 / 1,896 | 1,838 / 1,887 / 1,916 | 1,888 / 2,021 / 2,138 | 1,954 / 2,118 / 2,279 |

Only the load has an end. The generators finished their shares after 45, 75, 78, 125 and 85 s, so half after 78 s and the last after 125. All nodes finish with the last generator.

**Why the last ones were last: a slower machine.** No node was busy, and none had much more work. A node's excess over the fastest mean write of its region correlates with its withheld CPU time (0.60 with single keys, 0.73 with bookings),
and hardly with its count of writes (0.24 and -0.04). A withheld core costs a node's own clients 8 ms with single keys, and 24 ms with bookings. The five last machines of the multi-leg opening lost 1.6 to 2.5 cores.
Such a machine runs 4 to 40 cycles per second instead of 160. A region's median write spends 79 to 89% of its time in its round trip to a majority.

So single keys are within twice the limit, and the bookings' tail is the slowest machine's: 2.2% of the bookings had a late part, and origins shed 31,000 attempts on a cluster that was mostly idle.

### Its limits

Every run passed the check. The load rises in steps, without a ramp.

| Load or fault | Command | Result |
|---|---|---|
| Single keys at 2, 3 and 4 times the peak | `opening-steps.toml --phases warmup,550000,1100000,1650000,2200000 --time-scale 1.17`, 7 workers | No failure. The worst region's write p99 is 508, 536 and 574. |
| At 6 and 8 times | The same without `550000` and the time scale, with `--rate-scale 2 --batch-interval-us 2000` | 3.3 million operations/s: no failure, 697. At 4.4 million, 1.4% of the writes and 3.5% of the reads fail, and the generators lag by up to 1 s. |
| Bookings alone: 45,000, 90,000 and 180,000/s | `booking-limits.toml` | 3.5%, 26% and 48% fail, so 93,000/s are answered. At 45,000/s all failures are in the region of one slow machine. 1.4 to 7% still fail in the next 6 s. |
| 22,500 bookings/s of twelve keys | The same | 37% fail, and 8.5% in the next 6 s |
| 10,000 bookings/s of nine of 24 shared legs | The same | 13% fail, all in the region of one slow machine |
| 5,000 reads/s of 20 hot keys beside the bookings | The same | 0.8% of the bookings fail, in two regions with slow machines |
| 25,000 holds/s, 90% abandoned, beside the bookings | The same | 2% fail, and most holds return over 5 s late |
| A node is killed; paused for 3 s; stopped for 75 of every 100 ms | `delmora-day --phases day,opening --time-scale 0.6` | No failure. The worst second of the worst region is 783, 1,348 and 750. The killed node is ready 8 s after its start. |
| The same faults under bookings | `opening-multi-leg --time-scale 0.8` | The kill and the pause give 985 and 1,654. 3,638 bookings fail, all in the region with the stopped node, where they had begun to fail 14 s earlier. |
| Sydney is cut off for 8 s | `delmora-day --phases day,opening --time-scale 0.3` | The other regions' worst second is 1,169. Sydney's own requests fail until 4 s after the healing. |
| A node's disk is emptied | The same with `--time-scale 0.5` | No failure. It is ready after 21 s, and the worst second is 1,035. |

One slow machine answered 100 bookings/s and shed 900/s for 30 s, while its eight neighbors had room: the client retried an overloaded booking on the same node.
The cluster cost 103 core-hours.

## After the changes

Another 45 machines, one run of each workload, with `--skip-load`. Night, day and opening are `0fc4df97` with `--time-scale 0.5`. The multi-leg opening is the final code, `d39c18c1`, without link-time optimization;
earlier runs had sold out many legs, so 76% of its bookings were rejected, against 50% above. The data was on the root disk, whose syncs were about 0.9 ms faster than those of the disk above. Every check passed.
**The two tables are not a comparison**: the hosts differ more than the builds. [The alternating runs](#alternating-with-040) are one.

| | Night | Day | Opening | Multi-leg opening |
|---|---|---|---|---|
| Write p50 | 137, 207, 205, 221, 219 | 147, 217, 208, 231, 226 | 159, 216, 218, 233, 228 | Bookings: 265, 306, 317, 330, 297 |
| **Write p99** | 229, 259, 330, 343, 282 | 252, 269, 434, 320, 320 | **259, 266, 453, 341, 318** | Bookings: **460, 612, 536, 647, 424** |
| The worst region's, over the limit | 1.6 | 2.0 | 2.05 | 2.9 |
| Failed requests | 0 | 0 | 0 | 0 |
| The generators' own lag at p99 | 0, 10, 1, 1, 11 | 1, 10, 2, 2, 2 | 1, 10, 4, 2, 2 | 1, 26, 3, 3, 3 |
| *The median machine / 90% / the last* | | | | |
| Mean write at the node | 207 / 229 / 256 | 207 / 239 / 290 | 214 / 241 / 315 | 246 / 277 / 331 |
| Computing: user mode, % of a core | 11 / 18 / 31 | 25 / 34 / 45 | 31 / 40 / 56 | 56 / 76 / 94 |
| Sending, syncing and waking: the kernel, % of a core | 9 / 18 / 23 | 16 / 24 / 26 | 18 / 24 / 26 | 17 / 25 / 27 |
| Sent, MB/s | 0.7 / 2.5 / 2.8 | 3.4 / 3.4 / 3.5 | 3.6 / 3.7 / 3.9 | 5.7 / 6.6 / 7.5 |
| On disk: the log is syncing, % | 17 / 46 / 53 | 19 / 40 / 52 | 19 / 34 / 53 | 14 / 25 / 28 |
| Mean sync | 1.2 / 5.1 / 13 | 1.7 / 5.6 / 15 | 1.8 / 6.2 / 14 | 1.7 / 3.9 / 5.7 |
| Waiting for a CPU: the node's threads, % of a core | 1 / 20 / 85 | 10 / 55 / 101 | 16 / 68 / 127 | 26 / 66 / 101 |
| Withheld by the host, % of a core | 36 / 199 / 235 | 60 / 186 / 246 | 68 / 210 / 260 | 56 / 134 / 160 |
| Waiting for input: the machine is idle, % of a core, of 400 | 307 / 357 / 369 | 234 / 318 / 332 | 208 / 295 / 323 | 199 / 237 / 275 |
| Resident MiB | 1,529 / 1,632 / 1,713 | 1,650 / 1,707 / 1,756 | 1,716 / 1,782 / 1,810 | 1,613 / 1,926 / 1,980 |

The last ones are still the slower machines: the correlation with the withheld time is 0.59 and 0.60. In the multi-leg opening the count of writes now correlates as much, 0.61. No origin shed an attempt, but 4.6% of the bookings had a late part, twice as many as before.

### Alternating with 0.4.0

`workloads/separate-machines/both-openings.toml` on 60 million keys, with a restart of all nodes before each run, in the order of the columns. `0fc4df97` still had [the rule that was undone](#a-rule-that-was-undone); it did not fire in these runs.

| Three runs | `0fc4df97` | With `flush_interval_us = 6000` | `3dec1cb9` |
|---|---|---|---|
| Single keys: write p99 of the median region | 268, 305, 334 | 315, 336, 302 | 359, 344, 306 |
| Of the worst region | 394, 412, 503 | 520, 430, 466 | 524, 449, 472 |
| Cores | 17.4, 18.5, 19.0 | 22.2, 21.9, 23.0 | 22.3, 22.4, 22.4 |
| Bookings: p99 of the median region | 547, 726, 715 | 526, 633, 494 | 681, 500, 632 |
| Of the worst region | 788, 1,069, 1,270 | 1,067, 1,108, 996 | failed, 4,131, failed |
| Failed bookings, of 450,000 | 0, 0, 0 | 0, 0, 0 | 1,057, 782, 3,786 |
| Cores | 28.0, 26.7, 27.9 | 29.6, 29.7, 31.2 | 31.4, 30.8, 31.9 |
| Cores withheld from the 45 machines: single keys; bookings | 27, 34, 32; 37, 35, 37 | 44, 31, 30; 38, 38, 34 | 45, 36, 34; 45, 35, 36 |

The gain is the worst region's bookings, and 12 to 18% of the CPU time. The single keys' p99 has not changed beyond the noise. [The longer interval](interval-by-load.md) may cost the median region's bookings about 100 ms; three runs do not resolve that.

An earlier pair, which loaded the keys and so had every result checked, was unfair, because only `0fc4df97` had the slower disk. The worst region's p99 was 457 against 381, and that of its bookings 1,616 against 572; a node of `0fc4df97` stopped voting.
Runs whose generators missed their start time, which I had set too close, were discarded.

### A rule that was undone

`0fc4df97` made a node stop voting after two growing stalls. That had ended the failures in the simulator and on ten local nodes. Here it fired for the machine that lost 2.2 of its 4 cores: three times in the 90 s of the multi-leg opening.
Around its returns the other members of its ranges timed out 56,000 requests. The bookings' p99 was **3.7 to 3.8 s in every region**, and 6,457 writes and 40,050 reads failed. At `a7e5770d` and `3dec1cb9` no node left in six runs with bookings.
Without the rule, no node left in the multi-leg opening above. That is one run, on calmer hosts, so it supports the cause without proving it.

### The limits now

Failed writes in `booking-limits.toml`, in the phase and then in the 6 s at the peak's rate that follow it. One run each; the last two columns had the same machines.

| Phase | `a7e5770d` | `0fc4df97` | `d39c18c1` |
|---|---|---|---|
| 45,000 bookings/s | 3.5%; 1.4% | 3 bookings; 0 | 0; 0 |
| 90,000/s | 26%; 7.1% | 13%; 0.2% | 16%; 2.6% |
| 180,000/s | 48%; 4.1% | 50%; 5.5% | 46%; 4.0% |
| 22,500/s of twelve keys | 37%; 8.5% | 29%; **46%** | **50%**; 9.6% |
| 10,000/s on 24 shared legs | 13%; 7.3% | **45%; 48%** | 0.3%; 0 |
| Reads of 20 keys beside the peak | 0.8%; 0 | **72%; 19%** | 0; 0 |
| Abandoned holds beside the peak; then 12 s | 2.1%; 0.2% | 0.3%; 1.0% | 0.01%; 2 bookings |
| Times that a node stopped voting | 0 | 6 | 3 |

- The capacity is about 90,000 bookings/s, or 11,000 to 16,000 of twelve keys. **Beyond it the latency is now worse**: at 180,000/s the regions' p50 is 2.1 s or more, where two regions had 0.6 s. Failures outlast the load by more than 2 s. Both are open bugs.
- The rush of holds raises the bookings' p99 to between 1.1 and 2.8 s, and their median return is 4 s late.
- A kill, a pause and a node that is stopped for 75 of every 100 ms failed no booking at `0fc4df97`, against 3,638. Their worst seconds were 1,065, 2,453 and 1,660, so the pause was worse than before.

### Bookings through relays

The same machines ran 7 and then 22 nodes each, at `d39c18c1` without link-time optimization. One node was killed in second 18, for 8 s. One run each:

    epochkv bench opening-multi-leg --time-scale 0.3 --max-keys 200000 --rate-scale 0.3 --ranges 1575   # 315 nodes
    epochkv bench opening-multi-leg --time-scale 0.3 --max-keys 200000 --rate-scale 0.2 --ranges 4950   # 990 nodes

- **315 nodes** failed no request, and every result was checked. The bookings' p99 was 781, 791, 1,016, 984 and 1,785. The median machine was busy for 2.6 of its cores.
- **990 nodes collapsed** at 100,000 operations/s, with 4,500 bookings/s among them. The machines were saturated: the median one was idle for 0.14 cores. 4% of Virginia's requests failed in the opening's first second, and 24 to 84% of each region's in second 25.
  The generators had not finished a minute after the load's end, so this run has no check. That is an open bug, and it was not traced.

## One machine, alternating with 0.4.0

45 nodes and the generator on 32 virtual AMD EPYC CPUs that ran nothing else, with thin link-time optimization, `--max-keys 1000000`, and the commands of [the manual](../docs/performance.md). Every check passed.
The host withheld 2, **848** and 2 CPU seconds in the runs of 0.4.0, and **281**, 55 and 1 in those of `0fc4df97`; a run took 150 s.

| | Limit | `3dec1cb9` | `0fc4df97` | Target | Result, and what stands in the way |
|---|---|---|---|---|---|
| Single keys: write p99 | 217 | 238, 1,202 with 1,337 failures, 236 | 237, 243, 250 | 230 | **Missed**, and up to 14 ms worse. [A write waits for three cycles](interval-by-load.md#what-stands-in-the-way); 229 ms took 11.6 cores even with the logs in memory. |
| Cores | 3 to 5 | 15.2, 12.4, 14.4 | 11.7, 12.7, 11.8 | 9 | **Missed**. A cycle costs 0.8 to 1.1 ms whatever it carries, and the profile is flat. |
| Bookings' p99 | 217 | 413, failed with 67,189 failures, 296 | 399, 334, 348 | 260 | **Missed**. The generator itself lagged by 39 to 115 ms at p99 on the shared CPUs. |
| Cores | | 21.1, 19.4, 20.3 | 17.5, 17.2, 15.8 | 14 | **Missed**, as the next row |
| µs per booking: three keys; twelve | 130; 530 | 322; 1,288 | 290; 1,169, before the merge | 260; 1,060 | **Missed**. [Each of 15 replica parts is handled four times](cost-of-a-booking.md#what-stands-in-the-way). |
| Worst second: a kill | 460 | 622, 636, 627 | 1,210, 599, 594 | 550 | **Missed**. [A write that just misses the closing](stall-after-a-failure.md) waits for a recovery of two phases. |
| A pause | 592 | 1,254, 1,281, 1,257 | 722, 700, 706 | 650 | **Missed** by 9%, for the same reason |
| A region is cut off | 908 | 2,099, 1,762, 1,996 | 1,437, 955, 925 | 1,000 | Met in the two calmer runs |
| The 3.6 s of day before the opening: write p99 | | 233, 403, 233 | 405, 262, 425 | | It follows the switches after the load: 0, 0, 111 against 534, 194, 887. [Both builds have had both results](interval-by-load.md#the-short-day-phase-is-no-regression). |
| Separate machines: the worst region's bookings over its single keys | 1.02 | | 2.0, 2.6, 2.5; no failure | 1.15; none | **Missed**, except for the failures. A booking meets the longest pause among its ranges' proposers, and [detours cost more than they save](slow-nodes-and-bookings.md). |

On one machine the bookings, and on separate machines the single keys, are within twice the limit in most runs. The bookings on separate machines are not, while hosts withhold a fifth of the CPU time, and over half from the slowest machines.
