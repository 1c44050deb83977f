# The measurements of release 0.5.0

[docs/performance.md](../docs/performance.md) has the commands. Each series ran on its own virtual machine with 32 AMD EPYC CPUs and nothing else, and its builds alternated.
Both builds have thin link-time optimization, and each uses its own generator. A latency is p50/p99/worst second in ms, and `inf` means that over 1% of the requests failed.
"Withheld" is the CPU seconds for which the machine's CPUs waited for its host during a whole round of workloads. Every check passed.

## Series 1: `700165aa` against 0.4.0

A round took 230 to 246 s. Withheld: **1,506**, 10 and 10 for `700165aa`; 75, **571** and 38 for 0.4.0.
So the first round of `700165aa` lacked six CPUs on average, and shows a saturated machine. It is kept in every table.

| Phase | Build | Write | Failed requests | Cores |
|---|---|---|---|---|
| Night | `700165aa` | 197/220/222, 190/212/212, 189/212/213 | 0 | 6.0, 6.3, 6.4 |
| | 0.4.0 | 189/212/213, 197/225/249, 189/212/213 | 0 | 6.3, 6.1, 6.0 |
| A node paused at the peak | `700165aa` | 272/628/913, 205/410/690, 207/419/692 | 0 | 11.8, 12.7, 13.1 |
| | 0.4.0 | 213/481/1267, 233/507/1285, 211/454/1260 | 0 | 15.0, 13.2, 15.2 |
| A node killed at the peak | `700165aa` | 419/2609/inf, 206/347/602, 206/358/609 | 63,329, 0, 0 | 11.5, 13.0, 13.3 |
| | 0.4.0 | 211/361/662, 235/419/741, 211/357/640 | 0 | 15.2, 13.5, 14.6 |
| A region isolated at the peak | `700165aa` | 1262/inf/inf, 219/833/1051, 218/836/1005 | 143,621, 0, 0 | 11.8, 12.3, 12.1 |
| | 0.4.0 | 226/1611/2113, 239/1318/2251, 221/1272/2060 | 0 | 15.2, 12.9, 13.9 |
| A node killed in the multi-leg opening | `700165aa` | 1192/inf/inf, 234/487/815, 225/417/715 | 1,345,076, 0, 0 | 15.3, 19.7, 19.0 |
| | 0.4.0 | 279/inf/inf, 277/2284/inf, 242/674/857 | 49,678, 45,161, 0 | 20.7, 19.9, 21.0 |
| Sold-out legs | `700165aa` | 270/346/399, 238/278/291, 237/279/322 | 0 | 12.9, 12.6, 12.4 |
| | 0.4.0 | 231/267/290, 228/260/291, 231/265/277 | 0 | 17.2, 14.7, 16.4 |
| The large switch with bookings, five nodes | `700165aa` | 340/3388/3609, 326/3450/3626, 337/3437/3612 | 0 | 2.5, 2.2, 2.4 |
| | 0.4.0 | 306/inf/inf, 309/3546/inf, 304/inf/inf | 2,243, 198, 1,464 | 2.2, 2.3, 2.4 |
| The 8 s after it | `700165aa` | 248/1256/1483, 235/1222/1513, 237/1066/1407 | 0 | 2.8, 2.1, 2.2 |
| | 0.4.0 | 221/896/1122, 222/881/1125, 219/858/1024 | 0 | 2.4, 2.4, 2.4 |

At night the read p50 was 190, 188 and 188, against 188, 190 and 189.

The costs that show here: sold-out legs have a p99 about 14 ms higher, for a fifth fewer cores, and the p99 after the large switch is 200 to 360 ms higher.
The large switch failed no booking in any round. The 2% of [its bug](bugs/overload/stall-counts-as-transaction-overload.md) were measured on a shared machine.

## Series 2: `700165aa` against 0.4.0

A round took 110 to 112 s. Withheld: 104, 9 and 2 for `700165aa`; 60, 23 and 14 for 0.4.0. No request failed.

| Phase | Build | Write | Read | Cores |
|---|---|---|---|---|
| 40,000 bookings/s | `700165aa` | 248/321/443, 245/325/466, 245/294/438 | | 15.6, 14.9, 14.6 |
| | 0.4.0 | 241/293/319, 246/300/321, 238/281/301 | | 20.3, 18.8, 19.6 |
| 6,000 bookings/s of twelve keys | `700165aa` | 256/287/301, 251/282/302, 253/289/320 | | 12.8, 11.8, 12.0 |
| | 0.4.0 | 247/277/300, 243/272/283, 244/288/315 | | 15.2, 15.2, 15.1 |
| Local reads at half the peak | `700165aa` | 207/240/245, 201/232/233, 200/230/232 | 5/26/28, 4/20/26, 4/20/26 | 18.2, 20.3, 20.1 |
| | 0.4.0 | 203/236/240, 200/233/240, 201/233/236 | 5/24/35, 4/32/49, 4/24/36 | 19.6, 19.4, 19.8 |
| A node killed there | `700165aa` | 209/365/616, 202/362/607, 202/358/600 | 5/106/428, 4/108/421, 4/104/414 | 18.4, 20.4, 20.3 |
| | 0.4.0 | 207/367/619, 202/361/603, 203/369/623 | 5/109/446, 4/104/430, 4/107/456 | 19.4, 19.8, 20.1 |

Bookings take 20 to 24% fewer cores. Their p99 is 10 to 28 ms higher by the medians, and the worst second of 40,000 bookings/s is about 120 ms higher. That phase starts with a step from no bookings; the second was not identified.

## Series 3: the final product code against 0.4.0

Both builds have 16 code generation units. A round took 163 to 164 s. Withheld: 20, 11 and 45 for the final product code; 32, 39 and 105 for 0.4.0.
So 0.4.0 lost more CPU time in every round, which may explain a part of its higher p99 in the multi-leg opening. "Lag" is the generator's p99, which is part of the latency.

| Phase | Build | Write | Read | Failed requests | Cores | Lag |
|---|---|---|---|---|---|---|
| The single-key opening | Final | 203/240/244, 203/241/247, 212/251/258 | 198/229/231, 198/229/232, 200/234/238 | 0 | 13.3, 12.6, 13.3 | 3, 2, 4 |
| | 0.4.0 | 206/262/306, 205/242/244, 213/252/258 | 195/241/293, 195/227/230, 197/233/238 | 0 | 14.6, 14.6, 14.1 | 8, 3, 5 |
| The multi-leg opening | Final | 218/302/339, 219/308/467, 222/296/311 | 209/293/333, 210/298/456, 212/283/297 | 0 | 16.9, 16.5, 17.8 | 41, 42, 15 |
| | 0.4.0 | 230/472/670, 236/375/470, 245/485/841 | 219/433/511, 220/336/440, 227/424/494 | 0 | 20.5, 20.3, 20.1 | 180, 68, 171 |
| The large switch, five nodes | Final | 299/3410/3561, 292/3286/3433, 297/3473/3687 | 292/3643/3821, 292/3597/3796, 294/3817/4071 | 0 | 1.5, 1.3, 1.4 | 1, 1, 2 |
| | 0.4.0 | 296/3206/3365, 290/3197/3338, 291/3389/3534 | 291/3416/3536, 290/3418/3544, 290/3614/3786 | 0 | 1.6, 1.6, 1.6 | 1 |
| The large switch with bookings, five nodes | Final | 323/3450/3713, 325/3463/3657, 326/3521/3664 | 295/3373/3551, 295/3499/3684, 295/3590/3773 | 0 | 2.3, 2.2, 2.2 | 1, 2, 2 |
| | 0.4.0 | 306/inf/inf, 310/3492/4758, 308/inf/inf | 291/3441/3579, 293/3440/3659, 292/3435/3619 | 4,584, 13, 2,021 | 2.2, 2.4, 2.4 | 1, 1, 2 |

The multi-leg opening's bookings alone had a p50/p99 of 254/325, 254/334 and 259/317, against 271/608, 273/426 and 292/643 in 0.4.0. No range switched in an opening, and each large switch had 16 or 17 switches.

| Write p50/p99 in the single-key opening | Run | Frankfurt | São Paulo | Singapore | Sydney | Virginia |
|---|---|---|---|---|---|---|
| Final | 1 | 198/214 | 223/240 | 199/243 | 219/243 | 136/189 |
| | 2 | 197/217 | 222/242 | 198/244 | 220/243 | 135/191 |
| | 3 | 204/228 | 229/253 | 206/253 | 226/255 | 142/202 |
| 0.4.0 | 1 | 198/255 | 223/279 | 200/256 | 219/273 | 135/199 |
| | 2 | 199/214 | 224/240 | 201/244 | 221/245 | 136/191 |
| | 3 | 206/227 | 231/255 | 208/254 | 228/255 | 144/202 |

By the medians, the single-key opening takes 9% fewer cores, and the multi-leg opening 17% fewer. The single-key p99 of the two builds overlap.
The costs that show here: the opening's read p50 is 3 ms higher. In the large switch, the single-key write p99 is 84 to 204 ms higher in each round, the read p99 179 to 227 ms, and the bookings' p50 15 to 18 ms.

## Series 4: the final product code against the baseline, `d159a88`

The final product code is `085a3540` here. Later commits changed the client, the deadline clock and the expiry confirmations, and are not in this series.
Both builds have 16 code generation units, and the baseline has its default reads, under leases. No request failed.
A run took 36.5, 36.2 and 36.6 s for the final product code, and 34.7, 34.4 and 34.4 s for the baseline. Withheld: 1.16, 0.35 and 0.35 for the final product code; 0.62, 1.79 and 0.95 for the baseline.

    scripts/benchmark delmora-day --phases day,opening --time-scale 0.12 --workers-per-region 2 --max-keys 1000000

| Phase | Build | Write | Read | Cores | Lag | Switches | Largest node's MiB |
|---|---|---|---|---|---|---|---|
| Day, as the warm-up | Final | 200/234/239, 203/405/474, 201/303/421 | 196/226/235, 197/391/464, 196/257/400 | 11.5, 11.4, 10.7 | 9, 15, 9 | 355, 821, 699 | 189, 191, 191 |
| | Baseline | 219/547/578, 225/528/562, 225/536/579 | 201/587/623, 201/563/603, 201/578/627 | 17.6, 17.0, 17.1 | 3 | 667, 557, 655 | 150, 124, 125 |
| The single-key opening | Final | 202/239/269, 201/237/251, 202/241/287 | 197/230/264, 197/229/247, 197/232/281 | 12.5, 11.8, 11.9 | 3, 4, 3 | 0 | 201, 207, 206 |
| | Baseline | 217/445/668, 219/474/729, 218/457/724 | 206/431/793, 209/482/867, 207/481/921 | 20.2, 19.9, 20.0 | 4, 5, 4 | 684, 704, 671 | 144, 139, 146 |

By the medians, the opening has a 48% lower write p99 and a 52% lower read p99, and takes 40% fewer cores.
The write p99 of its median second is only 20% lower: 236, 236 and 238, against 291, 294 and 294. The baseline switches protocols during the opening.
The costs that show here: the largest node has 43% more resident memory in the opening, and the load of the keys takes 6 s, against 4 to 5 s.

docs/performance.md has these runs for the baseline's peak. For 0.5.0 it keeps those of series 3, which have the higher write latency and more cores.

## Not measured

The baseline's night was not measured again. Its figures remain those of [0.4.0's series 4](measurements-0.4.0.md), from another machine.
The bytes between regions, the mass expiry, the feed, the backup, rates above the peak on one machine and the other stores were not measured again.
