# When a member that has caught up is named

## Problem

[The return of a member stalled its ranges](bugs/slow-members/return-stalls-ranges.md), because the records that it needed waited behind the snapshots of its other ranges.

The first guess was that the node was still short of CPU time, and fell behind as a voter. **That was not the cause.** With two ranges and a starved node, the simulator showed no stall at a return. With twelve
ranges, no CPU costs and a limited bulk channel, it showed the stall and the counters of the real run.

## Options

Only the last one was built in full.

| Option | Why not |
|---|---|
| Name the member, but not as a proposer | It would still be its region's sender of votes, and hold back the log's collection. Such an epoch has no streams, and needs a second switch. |
| Report after the node's last snapshot | A rebuilt replica protects nothing until it is named, and a large rebuild takes minutes. It remains the rule below cluster version 6. |
| Send a follower's records on the control channel | It needs a handover between two ordered channels, and a slow follower would delay its node's votes. |
| Limit the bulk channel to its delivery rate | The first 16 MiB leave before the rate is known. |
| A probation of 3 s without stalls before each report | No gain with a starved node: the other origins' slowest booking at the return was 482 ms, against 479. |
| **Probe the bulk channel, and report while it is prompt** | Chosen |

A trusted member postpones its report while the others are a majority, since it can help to close the epoch anyway. A rebuilt, unverified or new replica does so only while the range has a spare voter or all its voters.

## Measurements

The simulator, with five nodes at Delmora's delays, twelve ranges, 2.9 MB of missed writes and a bulk channel of 400 kB/s. Each figure is one deterministic run.

| Return | Slowest write before, ms | After | Deltas before | After |
|---|---|---|---|---|
| Of a slow node | 2,630 | 441 | 18 | 12 |
| After a restart | 2,603 | 447 | 18 | 12 |

## Mistakes on the way

- The first version asked whether the range had a majority before the rebuilt node monitored the members. It found none, and reported at once.
- It also probed from the first request, and put off every report by a tick. That moved the timing of all moves, and five unrelated scripts failed, two of them by under 6% of their latency limits.
  Now a snapshot that arrives within a round trip and 200 ms needs no probe.

## A channel that never drains

The first version [waited forever](bugs/slow-members/return-waits-for-overloaded-channel.md) if the records exceeded the link's rate. The wait is only an optimization, so it now ends when the channel makes no progress.
Only the last option was built.

| Option | Why not |
|---|---|
| A fixed limit on the wait | Every copy that takes longer would stall its ranges again. |
| Wait only while the lag falls | The lag grows by a second per second while the first snapshots arrive, since the probes are queued behind them. |
| Stop the unreported streams, and follow fewer ranges at once | It could avoid the stalls too, but repeats copies and needs a window per donor. |
| **Wait while the lag falls, or snapshots are most of the bytes** | Chosen. The count of bytes also works without probes, at cluster version 5. |

That alone failed the script. After 3 s of waiting, the lag exceeded the 2 s of an opening, so the node was dropped, changed its donor, and waited again. The wait for the last snapshot at version 5 had the same loop,
although its channel progressed. So the first failed wait or stalled stream of records now ends all waiting, until the node has no catch-up left.

The table shows whether the simulated node votes in all twelve ranges after 30 s, with every bulk channel at 100 kB/s. The scripts were first written at 200%, where version 5 fails without any wait too. They use 170%.

| Writes, as a share of one channel's rate | 150% | 170% | 200% | 300% |
|---|---|---|---|---|
| No wait | Yes | At version 5 | No | No |
| The unlimited wait | At version 5 | No | No | No |
| The fix | Yes | Yes | At version 6 | No |

## Streams that fail

The second version [cycled through its donors](bugs/slow-members/return-cycles-through-donors.md), because each attempt repeated the overload that had ended the previous one. The option that I had rejected above was the right one.
Only the last option was built.

| Option | Why not |
|---|---|
| End all waiting when a suspected donor ends a stream | It restores 0.4.0 after a lost attempt, with its stalls. Ranges return only by chance, since their closings wait behind all other copies. |
| Keep the stream of a suspected donor that delivers | With a raised failure timeout nothing was suspected, and only 6 of 25 ranges voted after 121 s. |
| Use the queues of a rebuild | They hold over 2 s of snapshots, which exceeds the timeout of an opening. |
| A limit from the first attempt | It would change every return and move, and slow down thousands of small ranges. |
| **A limit per donor that each failure lowers** | Chosen |

The limit starts at the count of catch-ups, falls by 1/2 per failed stream, and rises by 1 per complete one. A donor gets a quarter of it, and at least two streams. A stream counts until 3 s after its report, so no range blocks another for long.
Failures thus lead to two streams per donor, and to reports without a wait. A failure then discards two copies, and every named range stays named.

The table has the seconds until the node is ready, sampled every 5 s, on a busy machine. Five processes write 1.5 MB/s to 24 ranges. The figures with a star are from the test that found the bug.

| Links to the node | 0.4.0 | Before | With the limit |
|---|---|---|---|
| All at 1.3 MB/s, 12 MB of data | 70, 76\*, 86\* | 122\*, over 121\*, over 200\* | 25, 25 |
| The same after a reboot | 61\* | 105\*, over 120\* | 30 |
| The same at cluster version 5 | | | 25 |
| The same with a failure timeout of 5 s | | Over 121\* | 50 |
| One at 1 MB/s, 0.8 MB of data | | | 20 |
| One at 1 MB/s, 12 MB of data | | | 70 |

In the first two rows the slowest write took 1.0 s, against 2.8 s with 0.4.0. In the last row 22 ranges voted after 30 s. The other three probably waited behind the first donor's backlog, which I did not trace.
The simulator's script at 300% of every channel's rate now passes.

My first script lost a donor's frames for 1.5 s instead of delaying them. The limited bulk channel then delivered nothing for over 20 s, and each range that used it again waited for the timeout of 10 s.
The probable cause is that each retransmission of the window adds to the simulated queue, which has no bound. I did not trace it.

## Leaving after two growing stalls

[That rule](where-the-time-goes.md#a-rule-that-was-undone) was measured again with the fix: ten simulated nodes, 400 bookings/s for 24 s, and one node that needs about 0.3 of a CPU. No other origin failed a booking.

| The node's share of a CPU | 1/3 | 1/4 | 1/5 | 1/6 | 1/8 | 1/12 |
|---|---|---|---|---|---|---|
| Its own failed bookings, without the rule | 0 | 0 | 44 | 53 | 93 | 106 |
| With it | 0 | 64 | 19 | 12 | 93 | 158 |
| The others' slowest booking in ms, without the rule | 284 | 2,060 | 1,663 | 2,174 | 1,685 | 1,669 |
| With it | 284 | 2,111 | 1,663 | 2,216 | 1,685 | 1,668 |

The rule makes one of the two expected failures pass, and leaves the other at 48 failed bookings. It [gained more at 1,600 bookings/s](slow-nodes-and-bookings.md#a-node-that-falls-behind). On 45 machines it removed a node that had kept up
for a minute. **It stays undone** until a run on separate machines shows a gain.

On processes, the quota that falls from 90 to 60% of the need decided nothing, because the machine had no spare CPU time: the p99 without a fault was 0.8 to 2.5 s. Of 167,430 bookings, 89,532, 71,554 and 71,546
failed with the fix, and 61,943 in one run without it. They failed in all regions, also in phases without a switch. Two further runs of each build were overloaded before the fault. It needs a repetition on an idle machine.
