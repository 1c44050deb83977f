# Switches and retries sustained an overload

Independent tests under stress and at scale, by models, found it (FB17: K4, K5, K6). Requests failed long after a majority had
returned, thousands of ranges switched on saturated nodes, and the configuration log of 250 nodes stayed stalled without any load.

**Cause.** Every timeout was fixed, so slow answers caused retries, suspicions and recoveries, which slowed the answers further.
Ranges with a request started switches without a limit. One of several overloaded nodes could declare itself slow, which cost two
switches and a transfer for each of its ranges. Coordinators repeated their records without a pause, the leader proposed whatever
was unexecuted, and a donor encoded the whole history in one cycle.

**Fix.** `node/src/backoff.rs` derives a factor of 1 to 8 from the processing delays and the lateness of the ticks. It lengthens the
timeouts of requests, failures, recoveries and transfers, and shrinks the limits on unfinished switches and on the policy's
switches. A node is not slow while its peers are overloaded. A failed record is repeated after up to 8 s, the leader has at most
three unexecuted entries, and the history is encoded and decoded in parts, with the same bytes.

**Cost.** Under overload a real failure is detected up to 8 times later, and a recovery has fewer switches in flight. The factor
lasts for up to 11 s after the overload. After an outage of the configuration log, an epoch is recorded up to 8 s later.

**Failed attempts.**

- Ignoring the slowest peer also for failure timeouts: a returned node that was busy catching up was removed again.
- At most four policy switches per second and node. In `switches_sustain_overload.py` that kept 4,000 ranges on Virginia's overloaded
  leaders: 39% of the last requests failed, against 4% for the unfixed build beside it. Switches can also end an overload, so the limit now
  follows the median of the peers. The ranges then switch within the run, but 39% failed against 21% beside it, in one run. The builds also differed
  in other fixes and in their code generation units, so the cause of that difference is unknown.

**Tests.** `simulator/tests/sustained_overload.rs` models the CPU time. Its load is served before the trigger, which separates the
trigger from a plain lack of CPU time. With the backoff and the check of the peers turned off, 5 s at a quarter of the CPU time cause 240
recoveries and 67 later failures in dependency order, against none, and a coordinator repeats its record 14 times in a minute, against 7.
The tests under leaders and of a returning majority also pass without them. In `policy_switches_few_ranges_while_the_nodes_are_overloaded`, 12 of 50 ranges
escape within 5 s, against all 50 without the limit on the policy or without the overload. The parts of the
history have `long_history_is_encoded_in_small_parts`. The leader's limit has no test.

## 300 nodes

    unshare --net --mount --pid --fork --mount-proc --kill-child sh -c 'ip link set lo up; mount -t tmpfs tmpfs /dev/shm
        DATA_PARENT=/dev/shm CLIENT_CPUS=30,31 taskset -c 22-29 scripts/check-overload-recovery'

The nodes have 8 cores and Redis clients send 1,000 requests/s. Virginia restarts once so, and once while the nodes have 2 cores. The build had no
link-time optimization, and the machine used 41 GB in all. Compilers and simulators of other work kept all 32 cores busy, and shared these. The load average was 200 to 470.

| Build | Healthy after the restart | Healthy after the overload | Failed requests 60 to 70 s after either |
|---|---|---|---|
| Before | Not measured: `cluster status` shared the nodes' cores, and reached no node | 38 s, measured in the same way | None |
| During the work, two runs | 9 and 10 s | 17 and 21 s | In both runs. The second also failed requests before any fault. |
| With the first limit on the policy | 23 s | 21 s | None |

Two further runs were stopped to free the cores. In the last run, single intervals of 5 s failed up to all requests until 55 s after the overload. The sampled nodes had few
switches and redirects then, so the probable cause is the other work. The unfixed build recovered too, so this check shows no gain.

## Left open

- With its default load on this busy machine, `overload_after_majority_returns.py` fails with and without the fix, and already before
  its fault. At half the ranges and rate, both builds pass. So the fix is not confirmed on processes. The other script was [replaced](../tests/control-of-switches-was-overloaded.md).
- In simulation at 30 ms per KiB of frames, a restarted node or majority with 200 ranges still failed requests 30 s later.
- The leader removes no duplicate records, and a donor still clones the history in one cycle.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `policy_switches_few_ranges_while_the_nodes_are_overloaded`
- Cost of the fix: Under overload a real failure is detected up to 8 times later, and a recovery has fewer switches in flight
- ID in the customer's list: FB17
