# Power loss, packet loss and memory limits on separate machines

## The questions

1. Does a promise break when machines lose their unsynced writes (one, a minority, a majority or all of them, during switches, snapshots, splits and transactions), while the network loses, duplicates and reorders packets of 1,500 bytes?
2. Does a node under a control group's memory limit keep to [the manual](../docs/operate/memory.md) when it is filled, restarted and rebuilt?
3. What are the latency and the failures of both openings with 45 nodes, 60 million keys and the peak load? What changes when a node or a region loses power, or 1% of the packets are lost, and is every answer right?
4. Does that cluster pass the brief's [three failures](three-failures-at-scale.md) at their full size, with and without transactions?

One machine cannot answer them: a killed process keeps its page cache, injected loss bypasses the kernel's TCP, a memory limit needs a machine that no other test shares, the bookings saturate 32 cores, and 60 million keys need 90 GiB.
The code is `700165aa`. The cluster for the first two questions cost 19 core-hours, and that for the others 140.

## The answers

1. No promise broke in 59 rounds with 66 power losses.
2. From a limit of 768 MiB, yes. **At 512 MiB the kernel kills nodes under plain writes, and some cannot start again.** With default settings, the manual's bound is above every limit below about 21 GiB.
3. No check found a wrong answer. The clean openings, the loss of a node and the packet loss failed no request. **Virginia's power loss under bookings failed requests in every region, for 15 and 44 s.**
4. Every check passed. Conflicts and delay swings failed no request, and the swings switched no range. The large switch failed up to 13% of its phase's writes.

## Power loss and packet loss

Seven servers of 4 cores ran twelve clusters at once, with 2 to 7 nodes and 1, 3 or 5 replicas, without TLS or link-time optimization. Ten clusters had a log of 1 or 4 MiB, so that snapshots were frequent, and random further settings. One had lease reads.
A round is one cluster for about two minutes. Its 105 or 120 clients sent single-key requests, transactions, holds, scripts, duplicates and resolves through gRPC and Redis, beside seven watches. The rounds had about 2,000 pins, 500 splits and 90 drains.
A model-written checker, which shares no code with the product, checked every answer, and `cluster verify` compared the replicas.

A power loss kills the processes, and drops the unsynced writes of the data and state directories. The machines keep `O_DIRECT` writes, so nine of the twelve clusters had `O_DIRECT` refused, and used the buffered log. No block is torn.
A node returned after 0.2 to 4 s, with a new boot ID and no marker, except in two clusters that kept both. Its monotonic clock did not restart. The network's conditions applied to all that the servers sent, also during the recovery.

| Rounds | Loss, duplicates, reordered | Added delay, ms | Disk operations/s | Power losses; of all machines | Requests | Failed rounds | Longest wait for a write on every key afterwards |
|---|---|---|---|---|---|---|---|
| 12 | 1%, 2%, 5% | 5 | Unlimited | 12; 3 | 1,042,021 | 0 | 0.2 s |
| 12 | 0.2%, 5%, 10% | 2 | 1,500 | 9; 2 | 941,908 | 0 | 0.4 s |
| 12 | 5%, 10%, 25% | 25 to 35 | Unlimited | 10; 5 | 539,946 | 0 | 0.8 s |
| 11 | 1%, 1%, 2% | 1 | 800 | 25; 3 | 589,400 | 0 | 0.6 s |
| 12 | 12%, 20%, 30%; a one-way partition | 3 | 3,000 | 10; 3 | 564,802 | 0 | 4.8 s |

In six rounds a node's directory was also emptied. Four of them then stalled until `cluster confirm-disks`, as [the fault model](../docs/reference/guarantees.md#the-fault-model) allows after reboots, and passed. The last column omits those four.
No node exited by itself in 1,877 restarts.

**The control:** a twelfth cluster in the fourth row had syncs that did nothing. Its nodes found their logs damaged, and the checker reported lost versions and wrong values. So these power losses do test the syncs.

## Memory limits

Five nodes on one machine had default settings, and a control group (version 1) each. Redis connections sent pipelines of up to 1,000 commands or 1 MiB. A run fills to 80% of `max_data_bytes`, overwrites, rebuilds a node, fills up, restarts one node and all, rebuilds two, reads the keys and deletes half.
Resident memory includes shared pages of the executable, so it can exceed the limit. No read returned a wrong or missing value.

| Limit, MiB | Value bytes | Connections | Highest resident MiB | Nodes killed by the kernel |
|---|---|---|---|---|
| 512 | 200 | 15 | 534, 533, 534 | **12, 3, 7** |
| 512, release 0.4.0 | 200 | 15 | 530 | **9** |
| 512 | 200 | 5 | 506 | 0 |
| 512 | 1,000,000 | 15 | 520 | 0 |
| 768 | 200 | 15 | 782 | 0 |
| 1,024 | 30 | 50 | 971 | 0 |
| 1,024 | 200 | 15; 100 | 987; 1,003 | 0 |
| 1,024 | 262,144 | 15 | 909 | 0 |
| 2,048 | 200 | 15; 100 | 1,683; 1,776 | 0 |
| 2,048 | 3,000 | 15 | 1,723 | 0 |

At 512 MiB, up to three of five nodes died in one step, also under deletes alone. In the first run, two nodes then died in each of their next starts, before their first log line, while their peers held 100 to 160 MiB of data.
Without a limit, a start with 179 MiB of data took 566 to 590 MiB, and 653 to 685 in 0.4.0. The nodes keep to the manual's formula, which gives 1,216 MiB there.
The likely cause is that the default data limit leaves no room for the buffer budget's minimum of 64 MiB, and that `max_range_bytes` and `max_log_bytes` do not shrink with the limit. [A node now refuses those defaults](bugs/disk-and-memory/small-memory-limit-kills-nodes.md).

## At full size

The setup is that of [Where the time goes](where-the-time-goes.md#method), with thin link-time optimization, 900 ranges before the large switches, and `--clock-uncertainty-ms 10`. chrony synchronized the clocks, at a round trip of about 2 ms.
All 14 runs used one cluster, without a restart between them, and none was discarded. All passed `epochkv check`, on 606 million operations, and the comparison of the replicas.
Runs 2, 3 and 10 to 14 had `--skip-load`, so some results of their bookings were compared with no value. The other runs loaded their keys, and had every result checked. The three loads of 60 million keys took 98, 64 and 72 s, and a node stopped voting seven times during them.

Five values are Virginia, Frankfurt, Singapore, São Paulo and Sydney. Times are in ms, of the bookings where a phase has some, and otherwise of all writes. A p99 is "failed" above 1%.
The last column is the CPU time that the hosts withheld, in cores: from the 45 machines' 180, and from the worst machine's 4.

### Both openings

`workloads/separate-machines/both-openings.toml`. No request failed, and no range switched. 26 to 28% of the bookings were rejected as sold out. The generators' lag was at most 35 ms at p99.

| Run | Phase | p50 | p99 | Cores | Withheld |
|---|---|---|---|---|---|
| 1 | Single keys | 178, 219, 242, 259, 259 | 267, 305, 363, 371, 382 | 20.7 | 43; 2.2 |
| 2 | Single keys | 177, 213, 222, 261, 255 | 266, 288, 306, 365, 385 | 20.6 | 45; 2.4 |
| 3 | Single keys | 169, 218, 223, 272, 250 | 277, 354, 297, 390, 354 | 19.9 | 37; 2.5 |
| 1 | Bookings | 314, 336, 343, 469, 359 | 735, 723, 668, 1,293, 616 | 29.8 | 45; 2.3 |
| 2 | Bookings | 302, 319, 322, 384, 361 | 510, 662, 455, 629, 727 | 29.8 | 46; 2.2 |
| 3 | Bookings | 308, 319, 317, 379, 369 | 625, 846, 471, 596, 699 | 28.7 | 38; 2.3 |

### Faults at the peak

Each phase has the streams of the multi-leg opening on new hot keys, except in run 12. A power loss comes in second 3. The node starts again after 10 s, and a region after 15 s, as rebooted. The phases of 60 s have 6.3 million writes and 24 million reads, and run 12 has 9 million writes.

| Run | Phase | p50 | p99 | Failed writes / reads | Switches | Cores | Withheld |
|---|---|---|---|---|---|---|---|
| 4 | Clean, 15 s | 239, 269, 284, 305, 305 | 350, 628, 397, 477, 475 | 0 / 0 | 0 | 29.5 | 23; 2.1 |
| 4 | A node in Singapore, 40 s | 256, 294, 302, 329, 311 | 1,096, 1,132, 1,455, 1,064, 1,354 | 0 / 0 | 200 | 29.7 | 26; 2.3 |
| 4 | Virginia, 60 s | 590, 441, 451, 723, 447 | failed | **341,444 / 1,439,567** | 2,121 | 35.4 | 22; 1.9 |
| 4 | Afterwards, 15 s | 251, 267, 286, 309, 301 | 480, 768, 417, 589, 448 | 0 / 0 | 0 | 28.7 | 22; 2.0 |
| 4 | 1% loss on every link, 30 s | 265, 284, 308, 329, 302 | 556, 779, 523, 556, 502 | 0 / 0 | 5 | 30.5 | 25; 2.6 |
| 12 | Virginia, single keys, 60 s | 182, 213, 210, 246, 246 | 828, 552, 549, 673, 678 | 0 / 0 | 2,593 | 21.6 | 15; 2.2 |
| 13 | Virginia, 60 s | 269, 277, 292, 356, 304 | failed | **48,542 / 337,309** | 1,994 | 31.1 | 12; 1.8 |
| 14 | Sydney, 60 s | 230, 252, 290, 279, 300 | 1,190, 1,118, 1,291, 1,115, 1,922 | 0 / 0 | 1,994 | 29.9 | 12; 1.7 |

Without Virginia, all five regions failed requests, also single-key ones: 13% of the phase's bookings in run 4, and 1.8% in run 13. The failures peaked 11 s or more after the loss, and not at it. The median machine stayed idle for 1.4 cores or more.
The backlog grew mainly on one copyset, to 83,000 commands on a node in run 4. In that run the copyset had a machine that lost 2 cores to its host, and the node that had just rebooted stopped voting for 10 s. In run 13 no node stopped voting, and over 11,000 keys counted as stalled for a moment.
That is [an open bug](bugs/transactions/region-loss-near-a-hot-legs-capacity.md), whose cause is only partly traced.

### The three failures

A workload's `fault` tables need a local cluster, so the machines' network and power had the faults instead.

**The large switch** had the streams of both `large-switch.toml` files on new keys in one range, which the policy split and moved before the fault. So the commands were in many closings, not in one. The phase lasts 15 s.
Three regions were isolated, Virginia's nine machines lost power before the links returned, and started about 10 s later. The requests in the nodes include reads and hedges.

| Run | Load | Isolation | Most requests in the nodes | p99 | Failed writes / reads | Withheld |
|---|---|---|---|---|---|---|
| 6 | 36,000 writes/s | 1.9 s | 391,638 | failed | 14,718 of 541,011 / 2,863 | 16; 2.1 |
| 9 | 36,000 writes/s | 1.3 s | 264,101 | 3,647, 3,505, 3,550, 3,577, 3,577 | 0 of 539,412 / 0 | 14; 2.2 |
| 7 | 3,000 bookings/s of four keys | 1.3 s | 58,768 | 4,424, 4,137, 4,419, 4,167, 4,224 | 8 of 45,173 / 0 | 20; 2.4 |
| 8 | 9,000 bookings/s of four keys | 1.3 s | 98,230 | failed | 17,014 of 135,308 / 956 | 19; 2.3 |

**Conflicts and swings** had the streams of both `conflict-30.toml` and both `delay-swings.toml` files, at their full rates. No request failed.
The workload's five links alternated between 80 and 400 ms, with 84 changes in 190 s, each 2 to 31 s after the link's last. That is slower and shorter than the workload's 600 s, which did not run.

| Run | Phase | p50 | p99 | Switches | Withheld |
|---|---|---|---|---|---|
| 5 | Before the conflicts, 30 s | 133, 196, 196, 221, 219 | 204, 248, 270, 286, 312 | 13 | 20; 2.2 |
| 5 | Conflicts, 60 s | 132, 193, 194, 221, 215 | 199, 254, 280, 287, 298 | 0 | 19; 2.3 |
| 5 | Conflicts of bookings, 40 s | 178, 223, 225, 266, 244 | 259, 319, 312, 392, 388 | 0 | 20; 2.3 |
| 10 | Conflicts, 36 s | 132, 192, 194, 223, 212 | 195, 240, 254, 289, 250 | 15 | 13; 2.2 |
| 11 | Conflicts after `--pin leaderless`, 36 s | 134, 199, 200, 225, 218 | 227, 285, 296, 381, 328 | 300 | 11; 2.3 |
| 5 | Swings, 95 s | 216, 220, 253, 250, 301 | 434, 338, 390, 372, 377 | 0 | 17; 1.9 |
| 5 | Swings; the bookings on warm keys, 95 s | 275, 263, 296, 353, 338 | 502, 401, 448, 542, 451 | 0 | 20; 2.1 |

In runs 5 and 10, all or nearly all ranges were in timestamp order before the conflicts. Only run 11 tests the escape from dependency order: 300 ranges left it, and the worst second's p99 was 690. The swings added 5 entries to the configuration log.
