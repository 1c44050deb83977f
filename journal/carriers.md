# Changing the carrier without a stall

## Problem

At `9e211bb` each frame travelled by exactly one carrier, and a link left UDP only after the damage was done. Where UDP passed the probes but not
the traffic, every new attempt stalled the link for longer than the failure timeout. A bulk load fell back to a TCP connection without a congestion
window. At 30% loss the link fell back to TCP, which is the slower carrier there.

## Design

Both carriers carry one byte sequence, and the receiver takes the first copy of each byte. That removed the `Switch` frames, the two frame queues and
the special rates for large frames. Sending on both is then always correct, and as fast as the better carrier, so every change passes through it.
Acknowledgements report TCP's offset too. Heavy loss of datagrams while TCP keeps up is a policer; heavy loss while TCP is late is a bad path, on
which more repair datagrams help; heavy loss with a queue is congestion. [The manual](../docs/internals/network.md) has the rules.

Nodes of `9e211bb` have another datagram format, so a mixed pair uses TCP. Keeping both formats would have kept both senders.

## Results

Three nodes, each in a network namespace, with a user-space router that adds a round trip of 80 ms. 18 clients write values of 2 kB in a closed loop.
The fault starts after 4 s. Each cell is the slowest write in ms in the fault's first 5 s and in the next 15 s, from one run on a shared, busy machine.
A clean write takes 85 ms, and a request times out after 4 s.

| Fault | `9e211bb` | Recoveries | Now | Recoveries |
|---|---|---|---|---|
| A policer passes 100 UDP packets/s | 1,442; 2,696 | 4 | 328; 192 | 0 |
| Flood protection blocks UDP above 150 packets/s | 1,253; 578 | 4 | 277; 111 | 0 |
| UDP packets above 1,300 bytes are dropped | 1,776; 110 | 4 | 324; 102 | 0 |
| All packets above 1,300 bytes are dropped, without ICMP | Every write fails | 6 | 431; 244 | 0 |
| The same with `use_datagrams = false` | Not measured | | 18 writes fail, then it serves | 6 |
| 30% loss | 2,271; 42 of 76 fail | 6 | 782; 229 | 0 |
| A bottleneck of 150 kB/s, below the link's rate | 1,334; 1,350 | 1 | 985; 914 | 2 |

Five local nodes at 10,000 operations/s in timestamp order, with 30% injected loss on all links for 10 s: `9e211bb` failed 76,644 of 100,000 requests, and its
write p99 was 3,275 ms in the next 3 s. Now no request fails, the p50 is 213 ms and the p99 1,253 ms, and the next 3 s have the clean p99 of 228 ms.

Light loss still does not show. With the command of [the manual](details/network.md#effect), at `--max-keys 200000 --time-scale 0.4` and a machine load of 138, the write p99 was 454 ms
clean, 374 ms at 0.1% and 362 ms at 2% on one link, with 980 to 1,000 bytes per write. The run before it failed most requests of its last phase, while the generator lagged by 3.8 s.
Neither replaces a run on a quiet machine.

Loading 200 values of 100 KiB to 1 MiB into five local nodes took 24.5 s at `9e211bb`, in one run. Now 9 of 10 runs take 2.1 to 5.1 s without a timeout or a recovery. The tenth
took 10.7 s, with 302 timeouts and 303 recoveries, after the leader had stopped voting for lack of CPU time. The machine had 75 to 95 runnable threads on 32 cores.

## What failed

- **Copying to TCP at every overdue byte** sent 14 MB by TCP in a simulated 12 s at 2% loss, because each failed repair started a trial. A few gaps now get one more round trip.
- **The stall detector closed healthy connections** at 30% loss: TCP held a partial frame for 5 s while the datagrams delivered. `TCP_USER_TIMEOUT` would do the same. Both now
  yield to a session that delivers.
- **Smaller segments after `ETIMEDOUT`** missed the path that drops large packets, since the receiver closed the connection first. The evidence is now the kernel's count of
  consecutive retransmissions. Returning to 1,232-byte datagrams at the first overdue byte avoids the outage altogether.
- **The shortest round trip of a sample** did not show a bottleneck, since bursts leave its queue empty at times. The link took congestion for random loss and added repair datagrams:
  154 writes in 15 s, against 1,102 at `9e211bb` and 1,556 with TCP alone. Most acknowledgements having passed a queue gave 615. A backoff of at least 4 s and ending a trial at
  the first queue gave 1,241, and 1,031 in another run.
- **The bulk load of 200 large values was blamed on the datagrams.** With `use_datagrams = false` it collapsed too, in one of three runs. Two causes are above the carriers. Only the
  last frame of a flush has a heartbeat, so a flush in transit looked like silence; its progress now counts as an answer. And a node handled all values that had arrived in
  one cycle; it now takes 1 MiB per link and cycle. Their gains were not measured apart.

## Left alone

- A trial doubles a link's bytes, so a saturated bottleneck is still slower than with TCP alone.
- A new connection's first frames use only TCP, and the datagrams wait for them. Under 30% loss that can take seconds.
- State transfer has only TCP.
