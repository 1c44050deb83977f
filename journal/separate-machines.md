# Runs on separate machines

The problem: injected delay on one machine hides TCP, real power loss, unequal machines and connection counts. The current
figures and the hardware are in `docs/separate-machines.md`. Each experiment below ran once. No run had a wrong answer or a lost
write; the aborted runs have no check.

## Power loss

| Run | Result |
|---|---|
| 100 s, 6 losses, a development build | Linearizable, replicas equal. |
| 130 s, 11 losses, `91ae0ee` | Linearizable, but the check **failed**: nodes 3 and 5 reported no hash for 180 s. A new `cluster verify` passed at once. |
| The same with the fix below (`0978cec` and `b8a3a5b`) | Passed: 2,043,770 operations, 1,247 switches, 10.5% without a result. |
| 130 s, 11 losses, `2b705ef`, which answers between two syncs and prefers timestamp order | Passed: 2,020,997 operations, 1,243 switches, 9.9% without a result. |
| 130 s, 11 losses, `c457b0e`, with splits into 219 ranges | Passed: 2,044,988 operations, 7,123 switches, 10.5% without a result. |
| 130 s, 11 losses, `f951e91`, with splits into 202 ranges, on other machines and another schedule | Passed: 2,114,654 operations, 4,997 switches, 19.5% without a result. |
| `c457b0e` on those machines and that schedule | Passed: 2,168,283 operations, 4,272 switches, 22.7% without a result. |
| 130 s, 11 losses, `5be930e`, with splits into 202 ranges | Passed: 2,070,663 operations, 5,628 switches, 17.6% without a result. |
| 130 s, 10 losses and one more during the comparison of the replicas, `8f9086d`, with splits into 202 ranges | Passed: 2,116,785 operations, 3,394 switches, 19.7% without a result. The current figures. |
| The Python audit, 130 s, `b3b9dc2` | 255,039 attempts, no violation. |
| The Python audit, 180 s, 7 losses, `2b705ef` | 188,714 attempts, no violation. |
| The Python audit, 180 s, 7 losses, `c457b0e`, seed 704 | 190,736 attempts, no violation. Local seeds 701 to 703 had none in 486,877. |
| The Python audit, 180 s, 7 losses, `f951e91`, seed 804 | 195,965 attempts, no violation. Local seeds 801 to 803 had none in 477,410. |
| The Python audit, 180 s, `5be930e`, seed 904 | No violation, nor in local seeds 901 to 903. |
| The Python audit, 180 s, 7 losses, `8f9086d`, seed 908 | 202,555 attempts, no violation. Local seeds 905 to 907, 909 and 910 had none in 864,437, after a [mistake in the audit](process-fault-findings.md#mistakes-in-the-audit) had failed the first run of seed 907. The figures of `docs/audit.md`. |

First guess about the failed check: the pin loop starved the verification, because pins are planned first. The range history showed that it had run.
Second guess: log replay took 10 s. The fault schedule had been late. What set nodes 3 and 5 apart is that they lost power while
recovering, with their listeners open. The client's `connect_timeout` ends with the TCP handshake, so a reconnection whose
ClientHello was acknowledged waited forever. A unit test with a silent listener covers the new TLS timeout.

The share without a result nearly doubled at `f951e91`, which lets a backlog last 2 s before it refuses requests. That change was
suspected, but `c457b0e` was no better on the same machines and schedule. So the share is not comparable between schedules or machines.

These runs prove less than their name suggests. The machines keep `O_DIRECT` writes through a power loss, so a log that omitted its
`fdatasync` would probably pass too. They do test recovery with and without the marker, and connections that end silently. At
`2b705ef` and `f951e91` every restart logged the expected label: trusted with the marker, unverified without it, and unusable with an
empty disk.

## The load of 60 million keys overloads one copyset

| Build | Load window per generator | Result |
|---|---|---|
| `751e3e9` | Up to 65,536; each answer votes | 430,000 keys/s for a minute, then 1% of that for 90 s. Aborted with expired request IDs. |
| `50964f6` | Any slow answer shrinks it for 100 ms | The same collapse after 10 s, but it ended after 45 s. Loaded in 146 s. |
| `8f9086d` | Also at most 20,000 | Loaded in 144 s: 91 s for Virginia's generator, 128 to 144 s for the others. |

A closed loop accumulates its whole window on the slowest copyset, which was the same one both times. Eight fast copysets kept
the window at its maximum. Beyond the hedge delay, duplicates arrived and counted as conflicts, so the ranges switched to
timestamp order. The backlog limit is per range: closings carried 29,000 commands, and a node has 100 ranges. The nodes then
took each other for failed, and the recoveries added work. The cap of 20,000 and the servers' own protection
(`overload.md`) came after the first two runs. The third is no faster than the second, probably because the cap now sets the rate:
20,000 keys per write latency of 220 ms are 91,000 keys/s, and São Paulo's generator loaded 83,000.

## Delmora's day on 45 machines

The two runs used different machines, so small differences say nothing about the builds. Neither had a failed request.

| | `50964f6` with the shrink rule of `c903eb2` | `8f9086d` |
|---|---|---|
| Linearizable operations | 180 million | 179,492,262 |
| Clock uncertainty; measured difference | 75 ms; 58 ms | 25 ms; 14 ms |
| Highest resident memory | 2.2 GiB | 1,938 MiB |
| Cores in the opening | 19.7 | 18.1 |
| Write p99 of the opening's first second | 716 ms, its worst | 256 ms; the worst is second 118, with 326 ms |

| Write p50 / p99 in ms at `50964f6` | Virginia | Frankfurt | Singapore | São Paulo | Sydney |
|---|---|---|---|---|---|
| Night in Singapore | 263 / 285 | 263 / 281 | 190 / 218 | 358 / 377 | 276 / 296 |
| Day | 133 / 185 | 193 / 228 | 195 / 251 | 220 / 261 | 216 / 264 |
| Opening | 139 / 211 | 197 / 247 | 198 / 257 | 221 / 269 | 220 / 277 |

`50964f6` did not anticipate conflicts. At `8f9086d` all ranges are in timestamp order before the day, so the opening has no switch. The
day's p99 is worse in Frankfurt (258 ms) and São Paulo (284 ms), and better elsewhere; the cause was not investigated.

The generators' reports cannot be merged into one percentile. So the opening's overall figures were computed from the histories, in
buckets of 0.1 ms. For Virginia alone that method gives a write p99 of 194.1 ms, and the report 194.2 ms. The clock difference is the
range of the generators' offsets from Virginia's over the run, each from the fastest of 15 UDP round trips.

## Where the latency goes

Beside an opening with 48 million keys (`0978cec`, worst region's write p99 291 ms), a probe ran on all 45 machines for 35 s:

| Probe | p99 on the best and the worst machine |
|---|---|
| A 10 ms sleep | 11 and 23 ms |
| 4 KiB and `fdatasync` | 3 and 16 ms |
| A TCP echo, above the set round trip | 4 and 23 ms |

The tunnel processes took about 0.7 of a machine's two cores, and the node about 0.45. Up to 0.18 cores were stolen by the host.
Peer connections had at most a third of their congestion window in flight, and a machine retransmitted 1 to 248 segments. So
`deploy/sysctl.conf` is enough, and no further TCP setting was tried.

## Failures at peak

| Run | Conditions | Failed outside Virginia | Check |
|---|---|---|---|
| 1 | Beside the 135-machine and 1,000-node tests | 132,234, of which 110,651 in Singapore | Linearizable |
| 2 | The 1,000 nodes nearly idle; another seed | 256,400, of which 250,887 in Singapore, also before any fault | Linearizable |
| 3 | Alone; one Singapore machine replaced; another seed | 0 | Linearizable |
| 4 | `8f9086d`, on other machines, directly after the day | 0 | Linearizable: 189,686,947 operations. The current restart times. |

Runs 1 to 3 are of `934cbc1` with the changes of `c903eb2` to `5dd4069`.

First guess: the other tests took the hosts' CPU time. Run 2 was no better. The host of one Singapore machine stole 267 CPU seconds
in about 310 s, and that node refused 1.3 million requests as overloaded; all others but one lost at most 57 s. The client
retries an overloaded node and takes no detour, so one slow machine fails requests that four other replicas could serve. That is
not fixed. Run 3 changed the machine, not the product. Two further attempts never started, because `--start-at` left the
generators less than the 6 to 9 s that they need to start.

| | Run 3 | Run 4 |
|---|---|---|
| Clock uncertainty; measured difference | 150 ms; 106 ms | 25 ms; 17 ms |
| Other regions' highest write p99 and longest write: a node killed | 358 ms, 1.5 s | 357 ms, 1.6 s |
| Virginia killed | 999 ms, 1.9 s | 928 ms, 1.7 s |
| Recovered | 287 ms, 0.8 s | 256 ms, 0.4 s |
| A node in São Paulo emptied | 276 ms, 1.4 s | 253 ms, 1.4 s; São Paulo itself 448 ms, 2.0 s |
| Virginia's failed requests, of 9.9 million | 533,462 | 181,130 |
| Restart, idle | 6 to 16 s | 8.3, 9.3 and 10.8 s |
| Restart at peak; reading the disk | 18 to 28 s; 12 to 19 s | 17.0 to 24.1 s; 11.2 to 17.1 s |
| Empty disk: idle; at peak | 18 s; 32 s | 21.8 s; 25.5 s |

In run 3, Virginia's own clients lost requests for about 7 s after the kill, and again while its nodes returned. In run 4 the kill cost
40 requests. The other 181,090 were scheduled 12 to 20 s after the restart, between the first node's end of reading its disk and the
last one's readiness. So clients probably return to nodes that accept connections but still catch up. That is not confirmed: the reports
have no failure reasons, and the restart of a single node failed no request.

A restart at peak misses 15 s mainly in reading snapshots and replaying the log. On one machine, 1.2 GB of snapshots and 0.7 GB of log
took 5.2 s, of which 4.6 s were user time, and no function had over 10%. On separate machines half of the time is the kernel's. A smaller `max_log_bytes` meets the
target, but was not made the default: it doubles the snapshot writes, and the disk already sets the p99. Catching up takes 5.5 s at any log size.

## Loss and slow members

The docs have the command, the faults, and the runs of `0c9b9a3` and `d8188ae`. Each ran once, on the same machines. Two development builds
without link-time optimization ran there too.

| | About `5468427`; all phases | With the client fix `62f984a` and an admission change that was not kept; four phases, 5 million keys |
|---|---|---|
| Check | None: the script stopped the nodes during the final reads, so only Virginia, Frankfurt and São Paulo reported | 49,784,570 operations linearizable |
| Worst write p99: clean, 0.1% loss, 2% on a link, slow disk | 269, 270, 265 and 267 ms | Not run |
| Frankfurt's in the first three | 235, 240 and 235 ms | Not run |
| Most CPU time withheld from a machine in those four phases | 7% | |
| São Paulo's write p99 with the CPU quota | 544 ms | 430 ms |
| Longest write elsewhere: a node paused; killed | 797 ms; 781 ms | Not run |
| Virginia's failed requests after its kill | 31,869 | 0 |
| Cores | 25.9 | 25.1 |

In the first of these runs, loss cost Frankfurt nothing. So its misses at `0c9b9a3` probably come from the machine that lost up to half of its CPU
time, but no second run confirmed that. The same machine may explain the 100 extra switches in `node-kill`.

A wrong figure: the first run seemed to send 2,198 bytes per write, 2.3 times as many as `d8188ae`, and oversized repair datagrams were
suspected. The summary had divided the bytes of all nodes by the writes of three generators. The true figure was 1,319.

The generators' clocks drift apart by up to 2.8 ms per minute, so they are set before each checked run. Three short runs were
discarded, because generators finished their load after `--start-at`. Two of them were to compare the CPU time of UDP and TCP.

## 1,020 nodes on 60 machines

The docs have the setup. All three runs used default settings and the development build of about `5468427`, and all were aborted.

| Run | Result |
|---|---|
| One generator per region; 22,000 to 550,000 operations/s | Held 275,000. At 550,000 a generator's only worker was saturated, and the sockets per machine rose from 2,700 to 23,000. No generator finished. |
| Three generators per region | The load never ended in two regions. Five machines, one per region, had 18,000 to 24,000 sockets before the first phase. The others followed under the remaining regions' traffic. |
| One generator per region; 110,000 operations/s | Held the kill of Virginia. After its restart the sockets per machine rose from 3,100 to 24,000. |

First guess: only the generators limited the first run. The second run refuted that. In both, the same five machines grew first.
24,000 sockets are 1,400 per node, although a node shares ranges with about 8 peers. So the amplifier is probably still the one of the next section:
requests and retries through other nodes open connections, and nothing limits their rate. That is not confirmed, and not fixed.
The source of the additional threads, up to 101 per node, was not identified.

## 1,000 nodes on 25 machines

All 40 nodes of a machine share one tunnel, whose process saturates one core. So connection and packet counts decide.

| Attempt | Result |
|---|---|
| Defaults | Never healthy. Nodes with low IDs had about 1,000 connections in each direction: every node without a range polled node 1, then node 2, and so on. |
| Poll order offset by node ID; heartbeat 1 s, failure timeout 4 s | Healthy in 4 s. The split into 20,000 ranges ran all moves at once: 50,000 to 80,000 connections per machine, up to 27,000 timeouts. Abandoned after 2 minutes. |
| Also 6 running moves per node instead of 128 | Split and placed in 125 s. After 30 s: 7,000 to 29,000 connections and at most 10 timeouts per machine. A checked run at 20,000 operations/s passed, with write p99 1.07 s. |
| Restarted with default timeouts, 20,000 operations/s | **Collapsed** within 20 s, before any fault, and stayed so. Tunnels at 100%, 50,000 sockets per machine. Aborted. |
| 4 s timeout, P-256 certificates, 5,000 operations/s | The current figures. |

The first fix was not measured without the longer timeouts. During the moves, P-384 arithmetic was over a third of the core
threads' samples, so `epochkv certs` now makes P-256 keys; that gain was not measured by itself.

Still open:

- The likely amplifier of the collapse is that retries go through other nodes of the region, which open connections to nodes that
  share no range with them. Nothing limits the rate of new connections.
- After all 1,000 nodes restart, a replica passes through about 20 epochs in 2.5 minutes before the cluster is calm.
- A node never forgets a peer, so an idle node that once met 1,000 peers spends half of its little CPU time iterating over them.
- One run reported 0.12 `server_cpu_cores` and a later one 18. The first is wrong, probably because its samples timed out.

## Throughput per node

The steps use 50,000 keys per node, so conflicts move nearly all ranges to timestamp order during the run, and p99 includes those
switches. In all three sizes the first failures came from one or two regions, while the mean node used 0.5 to 0.6 cores. More
machines are more likely to include a slow one. At 135 machines a generator's tunnel was saturated too. The 135-machine run
overlapped other tests on the same hosts, and so did the other two.
