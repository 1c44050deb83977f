# Transactions beyond the capacity

[Beyond the capacity](transaction-speed.md#what-remains), late parts repeated whole attempts until nothing finished, and that outlasted the burst. The window on requests could not help: it counts no keys, and the overloaded replicas can be other nodes.

Each proposer now reports the processing delay of its replicas. The origin keeps a paced window of parts per proposer, behind a slow start. The excess waits in a fair queue, and is refused before anything is sent.

The author stopped responding after the commit. The lead merged it, and took these figures from the author's raw reports; what changed between the three builds is not recorded.
Five nodes on three CPUs of a busy machine, one run each. Bookings of one to three legs and a record: 3,000/s, then 18,000/s for 15 s, then 3,000/s for 8 s. The capacity was 5,000 to 6,000/s.

| Build | p99 before the burst, ms | Goodput in the burst, per s | Failed after it | p99 in the third second after it |
|---|---|---|---|---|
| Without the windows | 268 | 1,098 | 89% | No result |
| First | 268 | 4,571 | 0.4% | 316 |
| Second | 287 | 5,698 | 0.6% | 325 |
| Third, the last before the commit | 319 | 4,939 | 0.9% | 331 |

With twelve keys (700/s, then 5,000/s), the second build kept about 1,150/s, and recovered in a second.

**The start of a burst still collapses for two seconds**: about 10,000 bookings succeed in its first second, and about 1,000 in each of the next two. The p99 before the burst rose from build to build, which may be the machine or the windows.

Not done: pacing of a mass expiry beyond these windows, single-key goodput, and the stalls of a returning node and of one greedy client.
