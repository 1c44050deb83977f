# 200,000 ranges on five nodes

## The problem

The documented limit is 200,000 ranges, but the largest test had 100 replicas per node. `scripts/benchmark-many-ranges` puts them all
on five nodes, while 16 clients that never retry write and read random ranges. With the executable of `d8188ae` as `EPOCHKV_BINARY`:

| `RANGE_COUNT` | Phase | Result |
|---|---|---|
| 20,000 | One node is wiped | Not rebuilt after 180 s. All 315 requests to the other four failed. |
| 50,000 | The split | Not finished after 120 s. 70 of 643 requests failed, and the slowest took 74 s. |

Each `Follow` and `Unfollow` walked every range, so a rebuild took the square of the count. The same kind of loop ran at each closing
of a split, each link reset, each tick and each status call. A cycle then outlasted the failure timeout, and the suspicions caused
more of the same work.

## The design

Indexes remove the loops. They do not remove the work that each range needs: a wiped node costs an image and usually two switches per
range. Done at once, that is seconds of CPU time in one cycle, so it is paced.

- **Requests decide what is urgent.** A range is visited at the next tick if a request arrived since its last visit, or has waited for
  300 ms. "Had a request in the last 30 s", which the policy uses, would make most ranges urgent under uniform traffic.
- **The rest shares one budget.** A visit costs 1, a query 2, a command 8 and a switch 16 per successor, of 512 per 10 ms. The weights
  are estimates, not fits. The rate falls with the processing delay that the heartbeats already carry, so it follows the slowest node.
- **A recovery's delay counts from the failure,** not from the visit. Otherwise a request to a range that the round has not reached
  would wait for the members' ranks again. Every member therefore starts switches, and the four survivors share the work.
- **Each node visits in its own pseudo-random order.** With a common order and different offsets, a faster node would reach a slower
  one and then compete with it for every range. In one rebuild, 4,360 seals were rejected in 411,000 recoveries.
- **A link reset is applied lazily,** by the table, before any mutable access. A replica that skipped it would count echoes across a
  gap; the mutant `replica-misses-link-reset` gives a wrong answer at seed 2.
- **Directory pages end at a version,** so the released `FetchDirectory` and `Directory` messages carry them. A page lacks the routes that
  later versions replaced. Readiness and the deletion of a replica had assumed that every key has a route, and now check it.

Rejected without building them: a fixed working set of recovering ranges, whose 1.5 s debounce would limit 1,024 slots to 700 ranges/s;
and a persistent map for the routes, which would have changed the lookup of every request to speed up a rare copy.

## What each step gained

All runs shared 32 cores with other builds and tests, at a load average of 20 to 95, so the times are rough and single runs.

| Step | Ranges | Result |
|---|---|---|
| Indexes, rounds and the budget | 20,000 | The rebuild takes 11 s, and no request fails. |
| The same | 200,000 | The split takes 58 s at a p50 of 63 ms. `perf` shows 67% of the samples in the checkpointer's search for its next file. |
| One search per checkpoint; pages | 200,000 | The split takes 53 s at a p50 of 8 ms, with a flat profile. The rebuild takes 195 s, and no request fails. |

That last run still had cycles of 0.7 to 1.5 s on the starved machine, and healthy nodes suspected each other: they installed 2,000
to 6,000 images each. A first trace of 25 s caught none of those cycles. By their times, the likely causes were the clone of the
configuration state for a snapshot or a follower, and its decoding in one step. The directory is now shared with its clones, and the state is
decoded as it arrives. [The current figures](details/performance-scenarios.md#200000-ranges-on-five-nodes) include both.

Two runs showed a slowest request of 22 s and 35 s without any failure. That was the benchmark: deleting the wiped node's snapshot files
blocked the clients' thread. With the deletion on another thread the slowest took 2 s, and the rebuild 63 s instead of 136 s, although
the machine's load also differed.

`cluster status` during the starved run called every node unreachable, because 200,000 replica statuses did not arrive within its timeout.
The timeout now grows with the count that the node reports.

## Left alone

- A change of a node's availability recomputes every range's target within one configuration entry, and an entry visits all waiting
  moves. Spreading that over entries changes the state machine's results, which replicas of different releases must share.
- `cluster status`, the dashboard and `/metrics` still read a status for every replica, although in pages. Sums computed on the node
  would be far cheaper, and need a new admin interface.
- While a member is down, its ranges' coordinators keep visiting them, at the budget's rate.
