# The cost of a booking

Without the cycles, a booking took 400 µs of CPU time with three keys and 1,800 µs with twelve, on another machine. The limits are 130 and 530, and the targets 260 and 1,060.
**Both targets are missed.** A booking now takes 10% and 9% less than at `3dec1cb9`, and the targets need 35% and 41%.

## Method

    DATA_PARENT=/dev/shm DEV_ARGUMENTS="--nodes 10 --set runtime.flush_interval_us=9000" scripts/benchmark-booking-cost

That runs in timestamp order, with 200,000 keys per keyset. It plays `bookings-alone` at 1,000 and 6,000/s
and `twelve-keys` at 225 and 1,350/s, and divides the difference of the cores by that of the rates. Every run passed the check, and no request failed.

The builds had thin link-time optimization. Those of one table ran **at the same time**, six times, on a machine with 32 virtual AMD EPYC CPUs that ran nothing else. On a machine that also compiled,
the host withheld up to 21% of the time, and pairs of runs showed nothing.

## Result

Two clusters of each build in each run. The mean µs per booking, with the lowest and the highest of twelve:

| Build | Three keys | Twelve keys |
|---|---|---|
| `3dec1cb9` | 322 (296 to 364) | 1,288 (1,120 to 1,398) |
| `a7e5770d` with changes 2 to 6 | 290 (261 to 354) | 1,169 (1,006 to 1,275) |
| `18f86296`, which also has other work | 288 (270 to 345) | 1,179 (1,048 to 1,270) |

The second row is below the first in all twelve pairs. This machine is faster than the one of the targets, so only the ratio compares with them: it corresponds to 360 and 1,630 µs.
The last row is too low by an unknown amount, because that build's interval grows from 6 to 9 ms with the load. The script's default is therefore 6 ms.

## Each change

Each row adds one change to the row above. µs per booking:

| Build | Three keys | Mean | Twelve keys | Mean |
|---|---|---|---|---|
| `3dec1cb9`, for comparison | 331, 328, 330, 335, 330, 341 | 333 | 1,410, 1,435, 1,431, 1,414, 1,450, 1,407 | 1,425 |
| `a7e5770d` | 350, 345, 342, 352, 342, 344 | 346 | 1,432, 1,522, 1,438, 1,399, 1,472, 1,466 | 1,455 |
| 1. A cache of freed blocks for each thread; **not kept** | 343, 339, 334, 346, 336, 346 | 341 | 1,404, 1,460, 1,433, 1,358, 1,476, 1,459 | 1,432 |
| 2. The store prefetches queues and retained outcomes | 334, 330, 344, 345, 335, 344 | 339 | 1,339, 1,443, 1,426, 1,373, 1,503, 1,459 | 1,424 |
| 3. The views prefetch for events, notices and visits; one table of attempts | 314, 322, 316, 326, 318, 323 | 320 | 1,262, 1,375, 1,392, 1,292, 1,426, 1,357 | 1,351 |
| 4. A route lookup loads its last levels together, and is not repeated in the local replicas | 306, 313, 316, 321, 307, 325 | 315 | 1,341, 1,388, 1,353, 1,338, 1,395, 1,357 | 1,362 |
| 5. The store repeats less: decoding, searches, copies of values, the encoding of a record for its timestamp | 304, 305, 305, 313, 307, 313 | 308 | 1,220, 1,356, 1,312, 1,247, 1,332, 1,288 | 1,293 |
| 6. No vote to the own node | 302, 300, 301, 303, 296, 308 | 302 | 1,172, 1,323, 1,289, 1,266, 1,325, 1,256 | 1,272 |

No change alters a format or a safety rule. Changes 2 and 3 rest on `kv/src/slab_map/`, because a lookup in the standard hash table cannot be prefetched.

- **Change 2 is within the noise**, and so is change 4 with twelve keys. That one aims at 900 ranges, and these runs have 200.
- **Change 6** also avoids an unused state for 2 s, which a vote left if it arrived after the decision. It gains less on more nodes, where fewer attempts have two parts on one node.

## Wrong guesses

**The allocator.** Allocation had 9.7% of the samples, mostly one load in `_mi_page_malloc_zero`: mimalloc reuses a freed block only after its page's other free blocks. A stack of 64 blocks for each size and thread
halved that share, but the CPU time fell by only 1.5%. Probably the miss moved to the block's first use. That does not justify an allocator in unsafe code. The commit "Reuse the blocks that a thread has freed last" has it.

**Cache misses.** I expected prefetching to halve the store and the views, since single lookups took up to 500 ns. In the store, the samples only moved into the prefetch: that rose from about 3.3 to 4.0%, and the store stayed at 19 to 20%.

**The counts.** The 679 route lookups of twelve keys, with about 3,400 hash computations for their receivers, were 3.9% of the samples. Their notices took 1.7% at the receivers.

## What stands in the way

Ten nodes at 5,000 bookings/s, with changes 1 to 4, on the machine that also compiled. The shares include the cycles, which are about a third.

| Share | Work | Its largest parts |
|---|---|---|
| 20% | The store | Drains 8.0, of which request records 1.8; prefetching 3.7; the key's timestamp 2.2 |
| 17% | The views | Evaluation and announcement 4.6, joining 3.1, visits and `Settle`s 2.4, drains 1.6, route lookups 1.2 |
| 4% | Messages of transactions | Notices 1.5 |
| 15% | The kernel | |

No function of the node has 1.5% by itself. **Each of 15 replica parts is handled four times**, up to a second apart: the store queues it, the view evaluates it, and then each drains it. Together that is 10 µs, and a whole plain write
took 8 µs per replica on the targets' machine. The target needs about half of those 10 µs, which no local change gives. A design that reaches it must apply a part once, and so give up either the views or the rule that only a logged outcome changes a store.

## Designs that were not built

| Design | Gain | Why not |
|---|---|---|
| One `Settle` per range | 4%, measured with an unsafe prototype | It must be ordered with all keys. In timestamp order every later command of the range then waits until its replica knows that `Settle` and all earlier commands to be committed. That takes up to 217 ms, and the same wait on single hot keys already sets the p99. |
| Views on demand | About 2.5%, from the profile | A lone part still needs its votes, its receivers, the detection of a stall, and its entry for a later view. Every user of a view would get a second case. |
| One key of an attempt retains the outcome for all. The others forget once that key has logged it. | Twelve keys: about 10%, from half of the `Settle`s and four fifths of the `Logged` notices. Three keys: 1%. Both are estimates. | Snapshots assume that a forgotten outcome is in every key's log (`may_be_forgotten`), and salvage finds dependent keys through the retained outcomes. A key that has missed votes would also depend on one range, instead of on any. |
| Another key's `Settle` forgets a record's outcome | Up to 3 of 18 log entries with twelve keys | A key's state would depend on another key's commands, and replicas execute those in different orders. |
| Votes through the first key's replicas | At most 6% with twelve keys: lookups and notices together, in this profile | It adds a hop to each decision, and one more node to wait for. |
