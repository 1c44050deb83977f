# Lua scripts in the Redis frontend

## Problem

Locks and rate limiters of common libraries are scripts. A script must be atomic, must be safe to retry under `ONCE`, and must not harm other clients. The 18 library cases need no
further string command, so only `TIME` was added, which scripts often call.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where a script runs | At the origin, with version checks | In the state machine: one round trip and no conflicts, but a slow script would stall every replica, and CPU limits are not deterministic. |
| A conflict under `ONCE` uses up the ID | A chain of derived IDs, [replaced at cluster version 6](script-request-records.md) | An abort that leaves no record: cleaner, and a resolve through gRPC would work, but it changes the queues' evaluation, snapshots and salvage. An error to the client: a contended limiter would mostly fail. |
| Where the reply is stored | A new operation, `StoreReceipt`, in the request record | A key for each ID, which scans would show |
| A script without a write under `ONCE` | It commits too | Answering from the read: a duplicate could then write. |
| Which scripts share a round | Those with equal key sets | Overlapping sets, which merge transitively, so that one unavailable range fails unrelated scripts |
| Loops | 2 ms on shared threads, then a restart on a separate thread | One budget: three loops would occupy all threads. A child process, which also contains memory errors of the C code, but needs an executable and a protocol. Untried. |
| C functions that ignore the hook | Replaced; the pattern matcher is in Rust, and is compared with Redis on 3,000 random inputs | A bound on a pattern's worst case, which refuses ordinary patterns on 200 bytes |
| An ordinary error | Earlier writes stay, as in Redis | Rolling back, which changes what a ported script does |

## Timings

`scripts/benchmark_redis_scripts.py`, five nodes on four cores, no LTO, at a load average of about 60 on 32 cores. The guide has the final table. The first version had two gaps.

### Distant nodes starved on a hot key

Five regions, 10 connections on each of five nodes. A commit succeeds only if no other has since its read, so the node with the shortest round trip wins. The wrong guess was that
a winner's new read leaves enough time for the others. Each cell has the errors of runs of 12 s, of 370 to 600 scripts each. Errors are timeouts at 2.8 s.

| The winner's pause, in its commit times | Errors | Scripts/s | With two nodes: scripts/s |
|---|---|---|---|
| None | 50, 50, 40 | 45 to 49 | 43 |
| Fixed: 2 | 30 | 44 | 37 |
| Fixed: 4 | 20 | 41 | 30 |
| Fixed: 5 | 10, 0 | 39, 40 | 28 |
| Fixed: 6 | 0, 20, 0 | 33 to 36 | 25 |
| Fixed: 8 | 20, 10 | 31 | 18 |
| Until the key is unchanged for 2 | 30, 0 | 40, 44 | 38 |
| The same for 3 | 30, 0 | 41, 46 | 27 |
| **The same for 4** | 20, 0 | 41, 42 | 22 |

The last had the lowest 99th percentile in its second run: 1,663 ms, against 2,263 and 2,467. These differences are within the noise of one run. Without delays, waiting for an unchanged
key (factor 3) raised the 99th percentile from 62 to 998 ms, because the turns overlap. A limit of three reads removed that.

Final version against the first, on two clusters at once, three times two runs of 10 s:

| | Errors | Scripts/s | Median ms | No delays, alternating: scripts/s | Their 99th percentile, ms |
|---|---|---|---|---|---|
| First | 50, 40, 40, 30, 52, 40 | 42 to 48 | 632 to 816 | 2,813, 2,963, 3,027 | 74, 74, 67 |
| Final | 10, 0, 20, 0, 10, 0 | 37 to 42 | 1,113 to 1,232 | 3,021, 2,937, 2,735 | 34, 51, 52 |

So errors fell by 84%, for 11% of the throughput and a higher median. Two nodes had no errors before, and lose half of their throughput. **The gap is not closed:** the first run on each
cluster still has timeouts. The cause was not established; the range's protocol may not have adapted yet. Scripts under `ONCE` do not pause, and five nodes had 2 timeouts in one run of 4 s.
The real fix is to forward a hot key's scripts to one node, which needs a peer message. Untried.

### Pipelines waited for thread wake-ups

A lock for each connection made clients take turns, and so let one script of a pipeline run per wake-up of a thread. Often a pipeline then ran only 300 scripts/s, although each request to the node took one round trip.
A round-robin queue in the thread pool replaced the lock. Four pipelines of 500 on distinct keys, in scripts/s:

| | Five regions | No delays, alternating |
|---|---|---|
| Lock | 1,055 to 1,352 in eight runs; 5,682 to 6,661 in five | 15,918, 19,917, 17,551 |
| Queue | 5,512, 6,095, 5,535 | 22,431, 20,449, 25,151 |

The bound with five regions is 8,700: 2,000 scripts in two round trips of 115 ms.

### Beside scripts that loop

Four connections sent pipelines of 100 scripts that loop or allocate without end, two of them on the measured key. Another client's script had a median of 2.0 ms, against 1.8 ms
alone, but one of about 8,400 took 710 ms. That fits a short script that was charged 2 ms, and then waited behind three loops; the cause was not confirmed. A run that exceeds the short time now
gets a second try on a new interpreter. The maximum of four further runs of 5 s was 16 to 40 ms before that change, and 19 to 67 ms after it, so no gain was measured.

[Agreement with Redis, and the CPU limit](script-compatibility.md) were revised later.

## Not built

- Scripts inside `MULTI`, and `cjson`, `cmsgpack`, `struct` and `bit`.
- A shared commit under `ONCE`: a transaction has one request ID. One key takes 4.4 such scripts/s with five regions.
- Reusing the state after a node's own commit, which would save the read on a hot key, and starve the other nodes more.
