# Overload

## Problem

At three times its capacity a cluster should keep 90% of its goodput, refuse the rest at once, and start no switch because of the load.
Recovery from a failure is load too, and must not make requests fail.

The first release fell to no results within 5 to 10 s and stayed there: 130 million refusals, 7.4 million redirects and 2,242 recoveries in one
run, with no node failed. A retry budget in the client, a limit on the rate, and the refusal of requests for stalled ranges ended that collapse.
But the goodput then swung between 34,000 and 390,000 from second to second, and 3 of 9 runs kept only 50 to 78%. Those had the most switches. The rules were
in a dozen files, and the simulator ran none.

Unless stated otherwise, the figures are from one quiet 8-core machine with ten nodes. `docs/component-benchmarks.md` has the commands and the final results.

## Why the rate oscillated

A node admitted 2,048 requests per cycle of its slowest peer. The metrics of each second showed delays between 2 and 400 ms, a node with four cycles in a
second, and in the events "node 7 failed". So starved nodes were taken for failed, as had been suspected.

At full utilization the length of a cycle integrates the excess rate. Most of a request's work, its votes and its execution, arrives a round trip
after its admission. An integrator behind a dead time of 200 ms is stable only if its delay is of that order, so the rule could not hold
cycles at 40 ms. The earlier note that a rate without state cannot oscillate was wrong: the backlog is the state.

A limit on the requests in flight counts that work in advance, and the delay becomes a static function of the limit. This option had been rejected
because one range without a majority would fill the window. It does, but the node is then idle, and an idle node's window grows tenfold in 0.7 s.

## Design

| Rule | Reason |
|---|---|
| The node pulls from the queue, after its peers' frames. | Admitted work comes first, and the server needs no rule of its own. The simulator uses the same interface. |
| The delay is the mean cycle weighted by time, and the lower of two intervals. | On a shared CPU most cycles fit in a time slice, so the shortest of three cycles was noise. |
| A window starts above 30 ms, and adapts by 5% per tick. | Below that nothing is limited, whatever the machine's capacity. |
| With a window, cycles are at least 15 ms apart. | See the table below. |
| Peers count from the second slowest, and by half. The slowest counts if it orders or answers the node's requests. | A majority does without one slow node, but a leader that is overloaded by other regions must be able to slow them. |
| The client keeps a window per saturated node, and sends the excess to another one. | A refusal takes CPU time from a node that lacks it. A field marks the refusal, because one stalled range must not close the window for all. |
| A transfer is charged by the delay at either end. | Catch-up then takes what requests leave. |

## What each change gains

Thousands of results per second in the `overload` phase, with the nodes on two cores. Each row is one run. The machine's speed drifted by a
quarter within the hour, so only the rows of one group are comparable.

| Group | Build | Offered | Results | Range of the seconds | Switches |
|---|---|---|---|---|---|
| 1 | The limit on the rate | 600 | 130 | 34 to 390 | 75 |
| 1 | The node's window and the client's | 600 | 140 | 113 to 163 | 0 |
| 2 | Target 30 ms | 510 | 116 | 76 to 192 | 0 |
| 2 | Target 30 ms, cycles 15 ms apart | 510 | 149 | 108 to 216 | 0 |
| 2 | Target 60 ms | 510 | 150 | 106 to 192 | 0 |
| 2 | Target 60 ms, cycles 15 ms apart | 510 | 145 | 88 to 229 | 0 |

A low delay costs throughput only because it makes small batches. Spacing the cycles gives the batches of the higher target without its delay, so
the target stayed at 30 ms, far from the failure timeouts. The two windows were not measured separately. With both, the nodes refused 15,000 to 57,000 requests/s
instead of up to 470,000.

## A majority returns

Three of five regions are paused for 8 s at the opening's load, in the phase `majority` of `workloads/returns.toml`. Each row is one run, and adds to the one above.
The first has `--max-keys 2000000`, the second half of that, and the others a quarter.

| Build | Seconds from the return until no request fails | Seen during the outage |
|---|---|---|
| Before | 5 | 380,000 redirects/s; each survivor holds 100,000 requests |
| Admission, and no forwards to a peer whose gossip shows no majority | 4 | 290,000 redirects/s: the survivors that forward to each other share no range, and so no gossip |
| One probe per 100 ms to a peer that redirects, and no refusals for stalled ranges | 5 | 120 redirects/s; 120,000 requests held |
| After 1.5 s only 2,048 requests wait, and the client's retries need budget | 1 | 2,000 requests held |

I had taken the redirects for the cause, and removing them gained nothing. The cause was the backlog: every request of the last 5 s was alive at the
return, and even refusing them filled the machine. The last row also has the faster detection and switches that were built meanwhile. Its price is that a client
with more than 10,000 requests in a lasting outage sees most of them fail at once, although the majority might return before their timeout.

When the same regions are killed, six nodes start at once on the eight cores, which takes up to 5 s. Requests stopped failing 14 s after the processes were started
before these changes, with four times the keys, and 7 and 9 s after it with them. That is 2 and 4 s after the last node was up, so one of two runs misses the target of 3 s.

## The clients of a failed region

On 45 two-core machines at 550,000 operations/s, with all nine nodes of Virginia killed, its client failed 31,869 requests, against 2,343 in the first release.
The client had one endpoint per region. I suspected the nodes' windows, but no node had refused a request as overloaded, and 26,193 of the failures were requests of one second.

The client preferred its endpoints to replicas whose streams had never been opened, and only a hedge opened those. So four new connections took 110,000 requests/s.
The report has no reasons, so the rest is inferred from the code: they filled up, hedges used the retry budget, and the client refused what waited. A local cluster
hides this, because every node is an endpoint.

Now the first request that leaves the region opens the streams to its replicas, and requests avoid and leave a congested stream. In one run no request failed, and the slowest write
took 3,771 ms. The two changes were not measured separately, and that build also had a change to the window of a slow node.

## One slow node

A node runs for 25 ms of every 100 ms, at the opening's load. No request failed, and its peers limited nothing. While it stayed a member, the write p99
of each second was 290 to 380 ms, against 232. Since a slow node stops voting it is 430 to 530 ms, because its region's requests go to the next region. That misses the target of 30%.

On 45 two-core machines, the write p99 of the slow node's region was 544 ms, against 390 in the first release. Dividing a node's own delay by three while its peers are idle gave
430 ms in one run, so the window probably causes most of the difference. But that build failed the simulated test at three times the capacity. With ten nodes on one machine
(`workloads/slow-members.toml --rate-scale 0.15`) it gave 363 and 395 ms, against 304 and 397 for a slightly different build without it. Dividing only after 1 s of such a delay
passes the test, but was not measured, so neither is included.

## Options that were not built

| Option | Why not |
|---|---|
| Infer queueing from round trips | A change of the network's delay looks the same. |
| Refuse the requests of a lasting outage as overloaded | Clients would stay with an isolated node. |
| Suppress recoveries and escapes under load | With the window no run had one, and a real failure must still be repaired. |
| Refuse by the age of the queue | It admits everything until the oldest request is too old, and then nothing until the queue is empty. A length is smooth. |

## Limits

- The window counts requests, not their cost. Between greedy clients it is only as fair as their own windows.
- Near the capacity, the start of the window costs a second of low goodput, while the queue that had built up drains and new requests are refused. So the `peak`
  phase has less goodput than the `overload` phase. After the overload, single regions still fail requests for up to 3 s.
- The Python client and Redis clients do not leave a saturated node. With few requests in flight they pass its queue.

## Details cut from the operator's manual

This is the text from before the rewrite for release 0.4.0, without its links.

### Overload

Requests above the cluster's capacity are refused as `OVERLOADED` (`UNAVAILABLE` or `UNKNOWN` in the Redis protocol), without effect. Watch
`processing_delay_seconds` and `request_failures_total{reason="overloaded"}` in the metrics, and add nodes.

The *processing delay* is the mean duration of a node's cycles, weighted by time and without the log sync. A single pause does not count.

| Condition | What a node does |
|---|---|
| The processing delay exceeds 30 ms here, or 60 ms at two peers, or at one peer that orders or answers this node's requests | It limits its requests in flight so that the delay stays there, and the others wait in its queue. It retries stalled requests only with the room that is left, and if it holds over 256 requests, refuses those older than 2 s and half of `request_timeout_ms`. A write that was already proposed is then unknown. |
| The queue has not been empty for 2 s, or holds a second of work after 0.5 s | It keeps 0.1 s of work in the queue, at least 1,024 requests, and refuses the rest. A node whose peers have capacity does so at once. A burst may fill the queue with 65,536 requests or a second of work. |
| The same delay is at a node that proposes this node's transactions | It limits the transactions that need that node, and refuses the excess before it sends anything. |
| A range's majority has been suspected for 1.5 s, and 2,048 requests wait for a route | It refuses further ones at once as `UNAVAILABLE`, so that the majority does not return to a backlog. |
| One peer's delay is 15 ms and four times the median | It forwards requests to other replicas. |
| The delay exceeds 10 ms at either end of a state transfer | It lowers the transfer's rate in proportion, to a sixteenth at most. |
| The delay exceeds 30 ms here or at two peers, or two consecutive ticks are that late | It multiplies the timeouts of retries, recoveries and transfers by the delay over 30 ms, at most by 8. It divides its limit of 1,024 unfinished switches twice by that factor. The factor returns to 1 within 11 s. |
| The median delay of the peers exceeds 30 ms | It limits the policy to 500 improvements and 500 escapes per second, divided twice by the factor for that delay. |
| The delay exceeds 30 ms here or at one peer | It multiplies `failure_timeout_ms` by that factor, so a real failure under overload is repaired later too. |
| `max_pending_requests`, `max_pending_bytes` or `max_range_backlog` is reached | It refuses new requests. |
| Large writes, responses, retained commands or unacknowledged frames reach their share of the buffer budget | It delays or refuses requests and responses above 1 KiB. Small writes are refused only if a slow member makes the logs retain twice as much. |

If a node or a majority returns to a cluster that is short of CPU time, requests can fail for over 30 s, which is a known issue. Reduce the load until the status is healthy.

While the queue is full, a Redis connection holds its commands, because one refusal fails a whole pipeline.
The latency metrics leave out that wait.
A client with few requests in flight passes the queue, and has priority for half of the admissions.
`resolve` and the operator's commands are refused last. The Rust client keeps the excess or sends it to another node;
other clients should back off too. Component benchmarks has the throughput above the capacity.
