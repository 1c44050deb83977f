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
