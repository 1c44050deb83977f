# The stall after a failure

## Problem

At the peak on 45 nodes, the write p99 of the worst second was 652 to 987 ms after a kill, 1,272 to 1,929 after a pause, and 2,156 to 2,740 after a
region's isolation. The targets were 550, 650 and 1,000.

## Where the time went

A node's 100 ranges share their members, so its failure stalls four other nodes completely, and no others. This is the pause of Frankfurt's node, from the
debug logs of 15 nodes. Times are in ms after the last heartbeat.

| Step | The network alone | Measured |
|---|--:|--:|
| The monitor reports the node. | 150 | 234 |
| Virginia seals its 100 ranges. | 193 | 279 to 290 |
| Singapore opens the successors. | 501 | 612 to 631 |
| Sydney opens them. | 520 | 647 to 760 |
| Virginia opens them. | 555 | 666 to 704 |
| São Paulo opens them, and then needs 309 ms per write. | 610 | 724 to 790 |
| The paused node's own clients hedge. | | 1,000 after each request |

No takeover ran, and the configuration log is not on the path. The switch itself was 30 to 160 ms above the network's time. The two large parts were elsewhere:

- **The clients of the failed node or region** waited for the hedge delay of 1 s. Their hedges then waited for a budget of 10,000, which is a fifth of a second of
  one generator's requests.
- **Without spare CPU time, the detection took seconds.** In the same run, a killed node's epochs were sealed 1,740 ms after its connections had ended.

## The limit

    scripts/model_failure_delay.py topologies/delmora.toml

A cell has the slowest write and the p99 of the worst second, on 45 nodes, without any time for processing. The column is the region of the failure.

| Failure | Recovery | Virginia | Frankfurt | Singapore | São Paulo | Sydney |
|---|---|--:|--:|--:|--:|--:|
| A node exits | **Two phases** | 644/460 | 668/526 | 654/440 | 710/524 | 596/425 |
| | One phase | 618/470 | 618/470 | 680/466 | 597/415 | 625/433 |
| A node is silent | **Two phases** | 716/536 | 786/592 | 795/533 | 850/600 | 737/495 |
| | One phase | 738/527 | 736/542 | 821/559 | 737/512 | 766/524 |
| A region is silent | **Two phases** | 885/835 | 1,025/975 | 950/900 | 1,110/1,060 | 958/908 |
| | One phase | 907/857 | 975/925 | 976/926 | 997/947 | 987/937 |

The benchmark kills a node in Virginia, pauses one in Frankfurt and isolates Sydney, so its limits are 460, 592 and 908 ms. The model charges a client for the
way to another region. A local cluster does not.

## Options

| Option | Assessment |
|---|---|
| A shorter hedge delay | The four peers of a failed node are silent for 500 ms too, so their clients would send all requests twice. Not built. |
| Heartbeats on each stream | They also reveal an isolation by their absence. A client that waits 220 ms for each answer would get three more messages per request. Not built. |
| A probe in the stream | It waits behind the requests that a full node does not read, so it fails just under overload. Not built. |
| **A health check after an unusual silence** | It costs nothing in the steady state. The frontend answers it without the core, and an earlier release answers with an error, which shows that it runs. |
| An isolated node refuses its requests after 240 ms | An error would give unknown outcomes to the clients without failover. It only says so in the health check. |
| **The monitor reports a refused connection** | It needs no timeout. [Rejected earlier](failure-detection.md#options-for-detection) for a gain of 150 ms, which overlooked the backoff. A machine's failure refuses nothing, and the kernel frees a process's memory before its sockets, so a large node gains less. |
| **The square of the backoff only during long cycles** | See below. |
| A recovery in one phase: the survivors report to all, and each computes the closing | By the model it gains up to 110 ms and loses up to 30, depending on the region, because it waits for the farthest survivor. Not built. |
| The closing includes what has reached the sealer since its seal | At most 21 ms of the p99, and nothing of the slowest write. Not built. |

### The timeouts on hosts that withhold CPU time

Ten nodes ran for 100 s without a fault, while the host withheld about a fifth of the CPU time. A temporary build logged each timeout and each gap between heartbeats.
No gap exceeded 303 ms. The rules were then replayed on that log. Cells have the median and the 90th percentile of the timeout, at the times of the gaps.

| The remembered factor counts | Monitor | Reports of two regions | False suspicions | Highest gap per timeout |
|---|--:|--:|--:|--:|
| Twice, as before | 713; 1,816 | 1,360; 2,640 | 0 | 0.71 |
| Once | 540; 788 | 824; 1,496 | 0 | 0.71 |
| Not at all | 516; 742 | 472; 728 | 0 | 0.71 |

Twice the longest recent gap already covers such pauses. The square was added for an overloaded node whose next cycle is far longer than its last. So the factor now counts
once as remembered, and once more as measured at present. The last row was not taken, because this log has no such overload.

## What each change gains

    DEV_ARGUMENTS="--nodes 10" scripts/benchmark opening-imperfect --phases warmup,node-pause,node-kill,region-isolated \
        --time-scale 0.3 --rate-scale 0.15 --max-keys 100000 --workers-per-region 1

The builds alternated on six CPUs of a busy machine, and every check passed. With ten nodes a failure hits half of the ranges instead of a ninth, so a p99 is close to the model's
slowest write. Cells list the worst second of each run, in ms; `inf` means that over 1% of its writes failed. A run is *quiet* if the generator's lag had a p99 below 15 ms.
The first run of the first two builds also had the phase `clean`, and 300,000 keys.

| Runs | Build | Pause | Kill | Region |
|---|---|---|---|---|
| Quiet | Before | 1,366, 1,330, 1,355 | 714, 696, 726 | 1,257, 1,261, 1,272 |
| | Health checks and refused connections | 752, 742 | 689, 705 | 910, 879 |
| | And the timeouts | 776 | 739 | 864 |
| Others | Before | 2,023, 1,493, inf, 1,622 | inf, 868, inf, inf | 2,315, 1,299, inf, inf |
| | Health checks | 914, 973, 1,584, 1,612 | 1,115, 829, 1,754, inf | 1,079, 1,004, inf, 1,432 |
| | And refused connections | 805, 976, 1,606, 1,923 | 750, 803, 1,231, 930 | 2,255, 926, inf, 1,513 |
| | And the timeouts | inf, 1,628 | 1,091, inf | 2,535, inf |

- The health checks are the whole gain after a pause and an isolation, since no connection ends there.
- A refused connection changes nothing in the quiet runs, as the model predicts for the slowest write. In simulation that falls from 711, 663, 600, 719 and 571 ms to
  698, 657, 537, 588 and 464. In the other runs it seems to prevent the failures. The `inf` of the last build began before the kill.
- The other runs are too noisy to show what the timeouts gain. Both runs of the last build had a lag of 90 to 300 ms. The replay above is the only evidence.

The old and the final build also ran at the same time, once per workload. Neither failed a request, except under the loss, where the generators lagged by 180 to 330 ms.

| Workload | Switches before | After |
|---|--:|--:|
| `delay-swings --time-scale 0.1`, during the swings | 0 | 0 |
| `opening-imperfect`, both phases with packet loss | 0 | 0 |
| `slow-members` | 768 | 418 |
| `transactions/node-failure` at `--rate-scale 0.06` | 200 | 102 |

In the last two, the final build had not yet named the returned node at the end, which accounts for 100 switches each. The worst second of the transactions' kill was 803 ms before
and 808 after, so no gain was shown for them. That of the node's return was 956 and 1,328.

## Silent members

A recovery named every member that was not yet suspected. It now omits one that has been silent for 450 ms. Keeping it named but no proposer was rejected: a live member would
stay without streams until the policy found a gain, and a dead one would still cost a second switch. An unnamed one returns by itself.

`recovery_names_no_member_that_has_fallen_silent_meanwhile` has one switch instead of two. A member that fails later than that, or during an overload, is still named.

## What stands in the way

- **A write that just misses the closing** waits 370 ms for the successor, and then 309 ms in São Paulo. Only a successor that orders commands before its closing is chosen would hide that.
- **The targets are 60 to 90 ms above the limits**, and a recovery has about eight hops, each with a cycle and most with a sync. The quiet runs' slowest writes are up to 180 ms above the model.
- **A pause or an isolation on hosts that withhold CPU time** cannot be detected sooner than twice their longest pause, which was 500 to 700 ms here.
- **A node whose disk stalls** passes the health check, so its own clients still wait for the hedge delay: 1,300 ms in `slow-members`.
- **The client takes any near replica**, whatever that one's own latency. On separate machines, Virginia's p99 stayed at 460 ms while one of its nodes was down.
  That matches the way through São Paulo; through Frankfurt it would be 290.
- The Python library does not hedge.
