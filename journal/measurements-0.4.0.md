# The measurements of release 0.4.0

[docs/performance.md](../docs/performance.md) has the commands. All runs are from virtual machines with 32 AMD EPYC CPUs that ran nothing else, one machine per series. The runs of a series alternated.
"Withheld" is the CPU seconds for which the machine's CPUs waited for its host during the whole run. A latency is p50/p99/worst second in ms, and `inf` means that over 1% (or half) of the requests failed.
"Lag" is the generator's p99, which is part of the latency. "Bytes" are those between regions per write. Every check passed.

## Series 1: `a70390fc`, thin LTO, 45 nodes

### Failures at the single-key peak

Withheld 517, 194 and 321 in about 65 s. No request failed. "Stall" is the slowest write from an unaffected region.

| Phase | Run | Write | Read | Cores | Bytes | Lag | Stall |
|---|---|---|---|---|---|---|---|
| Clean | 1 | 266/415/466 | 229/369/419 | 13.5 | 654 | 97 | 640 |
| | 2 | 219/257/262 | 199/236/252 | 13.9 | 679 | 7 | 303 |
| | 3 | 238/308/322 | 212/271/296 | 14.6 | 667 | 20 | 411 |
| A node paused | 1 | 249/571/1328 | 219/428/1250 | 13.9 | 689 | 77 | 920 |
| | 2 | 220/477/1272 | 200/343/1223 | 14.0 | 701 | 7 | 816 |
| | 3 | 266/1285/1929 | 213/867/1328 | 13.6 | 715 | 37 | 1883 |
| A node killed | 1 | 257/530/784 | 221/455/848 | 14.0 | 669 | 101 | 1010 |
| | 2 | 217/369/652 | 198/329/722 | 13.6 | 687 | 5 | 826 |
| | 3 | 236/522/987 | 207/371/1125 | 14.7 | 678 | 13 | 1091 |
| Sydney isolated for 4.5 s | 1 | 296/2116/2740 | 240/2054/2647 | 13.5 | 628 | 482 | 1335 |
| | 2 | 226/1273/2156 | 215/1262/2045 | 12.7 | 614 | 8 | 1185 |
| | 3 | 244/1347/2246 | 222/1318/2223 | 13.4 | 609 | 63 | 919 |

### Local reads at the peak

Withheld 45, 199 and 52 in about 45 s. The generator's lag is most of the reads' p99.

| Phase | Run | Write | Read | Hot keys' reads | Cores | Lag | Stall | Failed writes, reads |
|---|---|---|---|---|---|---|---|---|
| Clean | 1 | 246/398/435 | 20/205/246 | 22/208 | 19.3 | 116 | 542 | 0 |
| | 2 | 270/503/576 | 45/304/368 | 48/310 | 15.8 | 195 | 703 | 0 |
| | 3 | 230/443/483 | 17/260/296 | 19/262 | 19.4 | 177 | 558 | 0 |
| A node killed | 1 | 243/437/742 | 17/222/555 | 18/210 | 19.4 | 64 | 868 | 0 |
| | 2 | 265/2493/3083 | 39/2410/3588 | 40/2034 | 16.5 | 242 | inf | 392, 715 |
| | 3 | 255/684/1128 | 38/464/1069 | 40/437 | 17.2 | 240 | 1337 | 0 |

### A backup and a feed

Withheld 235, 226 and 341 in about 74 s. The backups took 9.4, 8.3 and 8.6 s for 633, 624 and 628 MiB.

| Phase | Run | Write | Read | Cores | Bytes | Lag |
|---|---|---|---|---|---|---|
| Reference | 1 | 205/244/248 | 195/230/238 | 14.4 | 683 | 5 |
| | 2 | 210/248/257 | 195/228/231 | 14.2 | 685 | 4 |
| | 3 | 215/252/254 | 197/232/235 | 14.1 | 682 | 5 |
| Backup | 1 | 221/268/283 | 202/244/260 | 14.5 | 677 | 11 |
| | 2 | 212/250/267 | 196/229/233 | 14.4 | 684 | 5 |
| | 3 | 218/262/276 | 198/234/241 | 14.4 | 681 | 7 |
| The feed lists all keys | 1 | 220/259/263 | 199/236/239 | 14.5 | 679 | 8 |
| | 2 | 222/275/301 | 201/243/261 | 14.4 | 677 | 10 |
| | 3 | 214/252/260 | 197/230/238 | 14.2 | 683 | 5 |
| Feed | 1 | 214/252/256 | 197/231/234 | 14.1 | 682 | 6 |
| | 2 | 4091/inf/inf | 294/inf/inf | 12.9 | 848 | 3567 |
| | 3 | 247/370/455 | 217/321/405 | 13.5 | 663 | 57 |

The feed delivered 123,665, 40,387 and 122,685 events/s; writes with a failed condition or a sold-out counter have no event. The event's p99 after the acknowledgement, for writes in Frankfurt, São Paulo, Singapore, Sydney and Virginia,
was 23, 0, 0, 10 and 33 ms in run 1, and 105, 50, 69, 74 and 96 ms in run 3.

**Run 2 collapsed** from the phase's fifth second to its end: 769,623 of 1,800,009 writes and 1,530,612 reads failed, and the nodes had 14.4 GiB resident instead of 9.2. One probe's event had not arrived 3 s after the last probe, when the watcher stopped.
No log was kept, so the feed, the host and the disk are all possible causes.

### 100,000 holds expire within one second

The phase `warmup` was omitted. Withheld 268, 32 and 87 in about 61 s. No request failed. The creation of the holds had a p99 of 250 to 271 in each second.

| Phase, with 22,500 bookings/s | Bookings | Cores | Bytes |
|---|---|---|---|
| Before the holds | 250/295/307, 230/261/269, 235/272/283 | 15.2, 13.9, 14.3 | 3498, 3547, 3530 |
| While they are held | 235/268/271, 234/281/288, 233/264/265 | 15.2, 15.2, 14.9 | 3525, 3520, 3516 |
| Expiry | 303/871/1123, 291/1258/1694, 285/800/979 | 19.0, 19.8, 18.8 | 4223, 4607, 4225 |

In run 2, the median time from the deadline to a read that found the hold absent was 3731, 4973, 2873, 3357, 3777, 3402, 3159, 2594, 3442 and 3317 ms for the ten groups of holds. Each maximum, and each median of runs 1 and 3, was above the report's limit of 5 s.
All holds were absent in the end. The generator reads every hold from 3 s after its deadline, and repeatedly while it is present, which adds load.

### A node is killed in the multi-leg opening

The kill is at second 6, and the restart at second 12. Each run had 1,890,047 writes.

| Withheld | Write | Bookings | Failed writes, reads | Cores | Lag | Write p99 of each second |
|---|---|---|---|---|---|---|
| 148 | 418/inf/inf | 641/inf/inf | 53,159, 82,287 | 18.5 | 773 | 287 392 421 459 907 3661, 9 times inf, 4872 3777 3122 |
| 112 | 290/2613/inf | 430/inf/inf | 13,762, 32,693 | 19.7 | 212 | 291 297 338 385 529 655 1724, 4 times inf, 2173 1868 1644 1209 1396 2071 1466 |
| 199 | 858/inf/inf | 1195/inf/inf | 62,351, 81,089 | 18.5 | 1098 | 596 802 1128 1775 1921, 6 times inf, 4010 4110 4080 4266 4292 3917 3025 |

The latency was already rising before the kill: this machine did not carry that opening even without a fault.

### Twice and four times the peak

Withheld 40, 131 and 36 for both rates together. The opening lasted 8.4 s.

| Rate | Write | Failed writes | Failed reads | Cores | Bytes | Lag |
|---|---|---|---|---|---|---|
| 2 | 264/666/818, 349/839/940, 252/493/516 | 0 | 0 | 18.3, 17.7, 18.4 | 591, 577, 595 | 337, 447, 201 |
| 4 | p50 2505, inf, 1927 | 2,386,727, 2,531,677 and 2,254,722 of 5,042,167 | 6.3, 6.7 and 6.0 million | 16.0, 15.3, 16.1 | | 2004, 2011, 1978 |

## Series 2: other stores, at `91b51423` with thin LTO

PostgreSQL 18.6, MongoDB 8.3.7 and Valkey 9.1.0 are conda-forge's, and etcd 3.5.16 is Debian's. Withheld: under 1 in each run of `measure latency`; 86, 21 and 212 in `measure epochkv`; 6, 18 and at most 135 in the others.
The clusters of `measure latency` ran concurrently, and so did MongoDB's and Valkey's at high rates. A dash is a rate that was skipped after an overload. Every comparison of the counters and records passed.

| System | Mode | Rate | p50 | p99 | Servers' cores | Failed |
|---|---|---|---|---|---|---|
| epochkv | single | 30 | 182, 183, 182 | 209, 212, 210 | 0.68, 0.75, 0.73 | |
| | | 20,000 | 211, 212, 225 | 436, 435, 462 | 0.89, 0.99, 1.92 | |
| | | 100,000 | 214, 217, 242 | 556, 570, 649 | 3.18, 3.46, 4.31 | |
| | | 200,000 | 219, 219, 5874 | 306, 288, inf | 4.81, 5.01, 1.85 | 0, 0, 258,391 |
| | | 300,000 | 252, 257, - | 816, 786, - | 7.11, 7.04, - | |
| | record | 10,000 | 220, 216, 229 | 258, 252, 282 | 2.82, 2.37, 3.61 | |
| | multi | 10 | 184, 189, 185 | 210, 216, 245 | 0.64, 0.69, 0.66 | |
| | | 10,000 | 235, 230, 270 | 661, 598, 1417 | 3.63, 3.04, 4.40 | |
| | | 20,000 | 266, 525, 493 | 508, inf, 1153 | 5.65, 4.27, 6.10 | 0, 17,511, 0 |
| | | 30,000 | 773, inf, - | inf, inf, - | 5.42, 3.95, - | 67,549, 76,953, - |
| | read | 100 | 180, 182, 180 | 206, 209, 206 | 0.69, 0.70, 0.69 | |
| epochkv-local | read | 100 | 2, 2, 2 | 4, 6, 5 | 0.80, 0.86, 0.84 | |
| postgres | single | 30 | 230, 230, 230 | 428, 445, 450 | 0.08, 0.10, 0.09 | |
| | | 60 | 230, 230, 230 | 802, 811, 596 | 0.15, 0.19, 0.17 | |
| | | 80 | 230, 314, 238 | 2765, 2622, 1834 | 0.19, 0.25, 0.23 | |
| | multi | 10 | 230, 230, 230 | 413, 462, 448 | 0.03, 0.04, 0.04 | |
| | | 20 | 230, 230, 230 | 536, 511, 469 | 0.06, 0.07, 0.07 | |
| | | 30 | 272, 258, 274 | 828, 583, 1160 | 0.08, 0.11, 0.09 | |
| | | 50 | 352, 376, 343 | 5242, 8364, 2752 | 0.12, 0.14, 0.11 | |
| | read | 100 | 114, 115, 114 | 238, 238, 238 | 0.02 | |
| postgres-batch | single | 30 | 300, 302, 299 | 457, 467, 461 | 0.03, 0.04, 0.04 | |
| | | 100,000 | 347, 336, 354 | 512, 500, 521 | 0.21, 0.16, 0.22 | |
| | | 400,000 | 427, 388, 442 | 603, 566, 620 | 0.17, 0.15, 0.19 | |
| | | 600,000 | 566, 464, 645 | 811, 660, 924 | 0.14, 0.13, 0.13 | |
| | multi | 10 | 312, 317, 300 | 466, 470, 520 | 0.03 | |
| | | 20,000 | 350, 343, 362 | 520, 514, 536 | 0.45, 0.37, 0.51 | |
| | | 50,000 | 423, 379, 453 | 620, 560, 686 | 0.89, 0.68, 1.00 | |
| | | 100,000 | 578, 518, 777 | 863, 761, 1112 | 1.44, 1.31, 1.78 | |
| mongodb | single | 30 | 271, 271, 262 | 421, 427, 420 | 0.51, 0.66, 0.57 | |
| | | 2,000 | 306, 304, 460 | 468, 466, 719 | 6.76, 6.53, 6.14 | |
| | | 4,000 | 358, 304, 562 | 533, 469, 764 | 9.92, 10.55, 10.73 | |
| | | 8,000 | 1247, 713, 2351 | 2347, 951, 3631 | 14.77, 16.30, 14.30 | |
| | multi | 10 | 303, 282, 266 | 446, 444, 430 | 0.32, 0.42, 0.33 | |
| | | 200 | 294, 280, 303 | 457, 446, 474 | 2.25, 2.01, 2.51 | |
| | | 400 | 302, 274, 308 | 466, 442, 472 | 3.49, 3.31, 3.67 | |
| | | 800 | inf | inf | 3.95, 3.43, 3.18 | 1,706, 2,063, 2,467 |
| | read | 100 | 258, 278, 255 | 406, 436, 411 | 0.76, 0.93, 0.81 | |
| etcd | single | 30 | 230, 231, 231 | 442, 460, 452 | 0.36, 0.42, 0.39 | |
| | | 60 | 230, 231, 231 | 811, 836, 825 | 0.52, 0.63, 0.57 | |
| | | 80 | 231, 232, 314 | 2186, 2116, 2637 | 0.57, 0.73, 0.63 | |
| | | 100 | 314, 235, - | 2892, 4352, - | 0.64, 0.84, - | |
| | multi | 10 | 231, 232, 231 | 444, 430, 456 | 0.19, 0.23, 0.21 | |
| | | 20 | 232, 305, 232 | 623, 590, 438 | 0.29, 0.35, 0.34 | |
| | | 30 | 270, 306, 270 | 869, 702, 1292 | 0.34, 0.43, 0.37 | |
| | | 50 | 358, 353, 396 | 5607, 3597, 4053 | 0.40, 0.54, 0.41 | |
| | read | 100 | 350, 369, 347 | 677, 702, 685 | 0.18, 0.23, 0.21 | |
| valkey | single | 100,000 | 252, 244, 462 | 421, 406, 713 | 1.87, 1.82, 1.87 | |
| | | 300,000 | 3172, 2846, 4840 | 5936, 4756, 7256 | 2.21, 2.12, 1.94 | |
| | multi | 50,000 | 742, 276, 1258 | 1160, 446, 3455 | 2.63, 2.63, 2.40 | |
| | | 100,000 | 4161, 3697, - | 6740, 5084, - | 2.54, 2.75, - | |

The first run of epochkv also tried 50,000 bookings/s of several legs, and 164,465 failed. Its record keys ascend with time, as the others' do, so they all go to one range.
Each rate has only 2 or 3 s of warm-up, which probably explains why 100,000/s has a higher p99 than 200,000/s; the splits were not recorded.
The generator used 0.97 of its one core in the failed run at 200,000/s, and 0.57 to 0.75 as PostgreSQL's batching server at 600,000/s.

| Virginia's member is killed, at 30 bookings/s | Longest gap of a region | p99 | Failed |
|---|---|---|---|
| epochkv | 1172, 1278, 1081 | 700, 726, 732 | 0 |
| postgres | 2896, 3024, 2869 | inf | 37, 36, 41 |
| mongodb | 8113, 8038, 7008 | 10201, 7491, 6765 | 0 |
| etcd | 2554, 2555, 2468 | inf | 38, 59, 58 |

A region sends six bookings per second, so a gap includes the wait for its next arrival. MongoDB's gap was not examined, and the delay proxy may lengthen it: it accepts connections to a dead member. In a rehearsal on another machine it was 3,089.

## Series 3: `7640294d`, thin LTO, 45 nodes

No request failed. The local reads and the killed node ran at half the rate, because series 1 had saturated the machine with both.

### The backup and the feed again

Withheld 158, 28 and 4. The backups took 7.9, 7.0 and 7.2 s for 623, 618 and 619 MiB.

| Phase | Write | Cores | Lag |
|---|---|---|---|
| Reference | 204/242/244, 203/242/244, 202/241/250 | 15.5, 15.4, 15.1 | 4, 4, 5 |
| Backup | 209/252/285, 204/242/246, 203/242/254 | 15.7, 15.2, 15.0 | 8, 5, 5 |
| The feed lists all keys | 210/298/367, 210/249/256, 204/243/252 | 15.6, 15.6, 15.3 | 29, 6, 4 |
| Feed | 291/875/1083, 209/251/272, 201/241/244 | 13.2, 15.3, 15.6 | 431, 8, 5 |

The feed delivered 128,436, 124,055 and 123,700 events/s, with p99 delays of 206 to 404, 0 to 26, and 0 to 39 ms by region.
These runs sampled `/proc/stat` every 2 s. In run 1 the steal time was 9 to 13 CPUs in the slow seconds and at most 2 before them; in run 2 at most 2, and in run 3 under 1.
That suggests the host as the cause of series 1's collapse too. But three of six runs became slow in that same last phase, and whether the feed's memory or the run's length provokes the host was not separated.

### Local reads at half the peak

Withheld 31, 16 and 1 for both settings together.

| Phase | Figure | `bounded-clock` | `quorum` |
|---|---|---|---|
| Clean | Write | 204/243/261, 203/235/246, 201/231/233 | 196/233/236, 196/232/233, 196/232/240 |
| | Virginia's write p50 | 200, 200, 199 | 130, 129, 129 |
| | Read | 4.5/42/61, 4.4/29/43, 4.2/25/35 | 191/223/229, 191/221/225, 192/223/234 |
| | Read p99 of the hot keys | 44, 36, 31 | 226, 223, 225 |
| | Read p99 of the other keys | 41, 23, 20 | 221, 220, 222 |
| | Cores | 19.9, 20.2, 20.1 | 10.4, 10.4, 9.9 |
| | Bytes | 868, 870, 875 | 861, 864, 865 |
| | Lag | 8, 5, 4 | 2, 2, 6 |
| A node killed | Write | 209/395/682, 205/373/627, 203/362/608 | 199/369/613, 197/359/592, 199/367/618 |
| | Read | 5.0/118/507, 4.8/111/461, 4.3/102/423 | 192/322/700, 192/322/679, 192/322/701 |
| | Stall | 846, 781, 801 | 750, 759, 783 |

Every region's read p50 was 4.1 to 4.7 ms. The nodes take about 20 cores at half the peak and at the whole, so that figure is probably the machine's limit and not their need.

### Transactions

| Workload | Withheld | Bookings | Cores | Bytes | Other figures |
|---|---|---|---|---|---|
| `node-failure` at half the rate | 9, 6, 4 | 235/435/809, 235/437/822, 235/436/743 | 16.4, 16.3, 16.2 | 1576, 1574, 1573 | All writes' worst second 636, 625, 629; stall 2020, 2020, 1866 |
| `bookings-alone` at 40,000/s | 20, 26, 9 with the next row | 260/635/1106, 242/286/321, 244/310/349 | 20.2, 20.1, 20.0 | 2989, 2969, 2976 | Slowest write 2393, 528, 535 |
| `sold-out` | | 233/270/322, 239/294/326, 231/265/286 | 16.6, 16.8, 15.8 | 3359, 3348, 3367 | |

## Series 4: the frozen code, `51f7b4f2`, against `95d4efa8` and `d159a88`

Each build has its own release profile and its own generator. 0.3.0 had `reads = "quorum"`, and the baseline its default, leases. No request failed unless stated.
Withheld, over all of a build's workloads in a round: 160, 75 and 31 for 0.4.0, whose rounds include the multi-leg opening; 18, 5 and 3 for 0.3.0; 31, 1 and 3 for the baseline. So 0.4.0 had the busier host, or its multi-leg runs account for the difference.

| Phase | Build | Write | Read | Cores | Bytes | Lag |
|---|---|---|---|---|---|---|
| Night, 13.5 s | 0.4.0 | 192/216/222, 190/212/213, 189/212/212 | 189/211, 188/210, 188/210 | 6.7, 6.0, 5.8 | 1564, 1565, 1565 | 2, 1, 1 |
| | 0.3.0 | 190/212/214, 189/212/213, 189/212/213 | 188/210, 188/211, 188/210 | 6.0, 5.9, 5.7 | 2021, 2021, 2022 | 1 |
| | Baseline | 186/352/354, 186/351/355, 186/351/355 | 6.7/209, 6.4/209, 6.7/209 | 9.4, 9.5, 9.1 | | 1 |
| Day, 3.6 s, as the warm-up | 0.4.0 | 209/252/305, 206/244/341, 205/424/481 | 194/233, 193/231, 193/396 | 11.9, 11.8, 11.7 | 947, 940, 958 | 12, 9, 4 |
| | 0.3.0 | 202/336/417, 203/259/362, 204/375/457 | 193/304, 192/234, 193/363 | 10.5, 10.2, 10.2 | 1338, 1337, 1353 | 2, 5, 3 |
| | Baseline | 228/528/564, 224/515/555, 227/557/607 | 204/574, 199/553, 207/596 | 16.7, 17.2, 16.5 | | 3 |
| Opening, 14.4 s | 0.4.0 | 217/262/284, 207/244/248, 202/240/243 | 198/239, 195/227, 194/226 | 13.5, 13.1, 13.6 | 681, 685, 684 | 8, 3, 2 |
| | 0.3.0 | 205/242/246, 202/238/242, 202/239/246 | 194/225, 194/225, 193/224 | 12.2, 12.6, 12.6 | 1019, 1020, 1021 | 3 |
| | Baseline | 232/496/762, 219/489/726, 220/477/762 | 219/508, 209/508, 210/496 | 18.0, 20.0, 19.8 | | 7, 5, 5 |

By the medians, the opening takes 7% more cores than in 0.3.0, at a 2% higher write p99 and a third fewer bytes. The baseline's median second had a write p99 of 313, 294 and 294.

| Write p50/p99 in 0.4.0's opening | Frankfurt | São Paulo | Singapore | Sydney | Virginia |
|---|---|---|---|---|---|
| Run 1 | 209/246 | 234/268 | 211/261 | 231/269 | 147/209 |
| Run 2 | 201/218 | 226/243 | 203/248 | 223/247 | 138/195 |
| Run 3 | 197/212 | 222/238 | 199/243 | 218/244 | 134/189 |

| Workload | Bookings | Cores | Bytes | Lag | Other figures |
|---|---|---|---|---|---|
| Multi-leg opening | 283/797/1034, 268/556/959, 249/320/386 | 19.5, 19.4, 19.4 | 1253, 1250, 1256 | 169, 86, 21 | All writes: 238/617/851, 235/415/786, 223/293/346 |
| `twelve-keys` at 6,000/s, one run | 249/282/291 | 14.8 | 17,079 | 4 | |
| `bookings-alone` at 100,000/s, `--time-scale 0.12`, one run | 1176/inf/inf | 21.6 | | 13 | 298,883 of 718,186 failed |

## Not measured

The time ran out before the second and third runs of the last two rows, and before a repeat of series 1's failures and mass expiry on the frozen code.
No run had the full 60 million keys, an incremental backup at the peak, 10,000 idle watches on 45 nodes, or one client's latency beside etcd without delays.

## Series 5: the multi-leg opening before and after the last changes

Series 4's bookings were slower than an earlier build's 302 to 331 ms, so the two builds ran alternately, with thin LTO and the same command. The host withheld 1 to 8 CPU seconds per run. No write failed, and every check passed.

| Build | p99 of all writes | Cores |
|---|---|---|
| `63122821` | 411, 367, 361 | 21.0, 21.1, 20.8 |
| `e64be474` | 403, 333, 332 | 21.2, 21.0, 20.6 |

The last changes cost nothing. The figure depends on the machine, which this workload saturates.
