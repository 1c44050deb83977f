# Five replicas of 67 million records

## The question for separate machines

Do five replicas of 67 million records carry four times their share of the peak for 15 minutes, on 32 GiB of memory and of disk each, through a restart and a rebuild?
They need 160 GiB of memory, and the development machine has 125. It also has no real TCP delay, which limits a rebuild, and one disk for all nodes.

The smallest cluster is five machines of 8 cores, since memory comes at 4 GiB per core, and two generators, which keep the history in memory.
A spare would receive half of one node's replicas, so the rebuild is that of an emptied node. One machine of one core first shows how much of the disk is free.

## The run

The machines had 8 AMD EPYC cores, 31.4 GiB, and only 24 GiB of free disk, which reads 1.2 GB/s. Their hosts withheld up to 1.5 cores. The regions had Delmora's round trips, and the two generators no added delay.
`max_data_bytes` was 18 GB, because the default of half the memory leaves 67 million records too little room for the request records of a load. The memory limit was the machine's. The cluster cost 51 core-hours.

Each generator had its own 33.5 million records of 220 bytes and 200,000 counters, and together they sent the opening's mix at 244,000 operations/s, of which 67,000 were writes. It is **one run**, of a development
build with all changes of [incremental-checkpoints.md](incremental-checkpoints.md), and the first form of the rebuild below. The load was a separate run and is not in the history; the cluster then had all its keys but 20, and a generator had begun to delete some.

| Phase | Seconds | Failed requests | Write p50 / p99 in ms, of the worse generator |
|---|---|---|---|
| Ramp | 30 | 0.2% | 326 / 852 |
| Steady | 330 | 0 | 330 / 541 |
| A node is killed, and started after 51 s | 120 | 1.5% | 372 / failed |
| It ends its catch-up | 120 | 0.6% | 350 / 1,787 |
| A node is killed, emptied and started | 150 | 0.9% | 361 / failed |
| Its rebuild continues | 180 | 222 requests | 351 / 686 |

All 248.8 million operations were linearizable, and the replicas equal. A node had at most 18.3 GiB resident for 15.0 GiB of data, 22.9 GB of files, and 1,071 MB of log against a bound of 1,107. The log limited no write in these phases.
In the steady phase a disk got 34 to 38 MB/s for about 7.3 MB/s of client bytes, which is 4.7 to 5.1, with the obsolete bytes limited by the small disk.

**The load was carried, but not without failures.** The processing delay was 15 to 50 ms throughout, around admission's target, so these machines had no reserve for a failure. The failed seconds that I sampled
followed the kills, or fell into the catch-up and the rebuild; their causes were not examined. The 51 s were a mistake of my script, whose first start found the killed process's port in use.

| Target | Result |
|---|---|
| Restart in 20 s | Reading took 21 s under the load, and 15 to 26 s in ten idle starts, of which six were within 20 s. **Missed** narrowly: 22 GB at 1.2 GB/s are 18 s. Under the load, the node voted everywhere only 117 s later, since one donor sends all deltas. |
| Rebuild in 90 s, where the network allows it | **Not shown.** 455 s under the load. Plain TCP from the four donors carried 61 MB/s in all, so 15.5 GB need 254 s here. |
| Write p99 within 10% during it | **Missed.** At the peak's own share it was 230 ms with five nodes, 305 ms with one down, and 410 to 550 ms during the rebuild, with 1.2 and 2.1 s in two sampled seconds of one start. The median stayed at 220 to 235 ms. The cause is probably that the empty node's clients are forwarded to another region; that was not checked. |

## The rebuild

A donor sent 32 MiB/s, and every image came from the nearest member. Each variant ran once, on the machines above.

| Variant | Load | Rate | Finding |
|---|---|---|---|
| A rate that rises below 10 ms of delay, a window of 16 MiB, and all images assigned at the start by round trip | Four times the share | 34 MB/s | The nodes' own delay was above 10 ms, so the rate never rose. The farthest member got no image, probably because its round trip was not yet measured. The last ranges waited for one donor while the others had finished. |
| A rise below 30 ms and 10% of growth of the round trip; three images per donor at a time, unless the range lacks a majority | The share | 41 MB/s | One donor got nearly all, probably because a new node reaches no majority in its first moments. |
| **The same without that exception** | The share | 43 MB/s, for its first 2.8 GB | All four donors send. TCP retransmitted 1 to 2% of the bytes, and the four congestion windows explain the rate. |

So these links show no gain over the old fixed rate beyond a quarter, and no run had a network that allows more. The controller alone is tested to 512 MiB/s. A fixed high default was rejected without a run, because nothing would lower it on a shared link.

## The two stalls

- **A returning node exceeded its bound** by an image per donor, and without limit if a majority needed it. Unfinished images now count. Beyond the node's room plus one range only the largest continues, and none may take the resident memory above 98% of its limit.
  One range still passes `max_data_bytes`, within the bound: a node that refused it would never become full, and its replicas would not move.
- **A repair waited for a slow target**, because any part counted as progress. Progress is now a 32nd of the base rate over the move's timeout. It halves with each refusal, because a timeout that ignored slow links had once [discarded nearly complete repairs](bugs/placement/move-timeout-discards-repair.md).
