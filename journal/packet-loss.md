# Hiding packet loss

## Problem

In timestamp order a write waits for the in-order frames of every proposer. TCP holds a stream for about 1.25 round trips after each lost
packet, and a link sends hundreds of packets per second. On 45 separate machines, 0.1% loss raised the opening's write p99 from 269 to 524 ms,
and 2% on one link to 712 ms with hundreds of switches. The targets were 10% and 20% above the clean figure, for at most half more bytes.

No retransmission can meet them, since it takes a round trip. Only redundancy can.

## Options

| Option | Assessment |
|---|---|
| One TCP connection | `runtime.use_datagrams = false`, and the fallback. Measured below. |
| The same frames on two TCP connections | Built in `47f205d`, measured below, and removed in `77a6b14`. |
| **UDP with a sliding-window erasure code** | Kept. TCP keeps the handshake, the keys, idle links, high rates and the fallback. |
| QUIC datagrams (quinn-proto) | Not built. They have no error correction, order or retransmission, so all of that would be written anyway, beside a second handshake and the TCP fallback. They also obey a congestion window that shrinks at every random loss. Only `quinn-udp` is used, for the system calls. |
| A relay through a third member | Not built. It doubles the bytes too, and the detour is longer than the repair delay. |

A block code with one parity packet per frame was rejected on paper: a frame has one to three packets, so it costs 33 to 100%. A random linear
code over the last few groups repairs two losses in one group with the next repair datagram, at no further cost in bytes.

## The three designs

Write p99 in ms, on one 8-core machine, in alternating runs. Every history was linearizable, and no request failed.

    DEV_ARGUMENTS="--nodes 10 --set runtime.SETTING" scripts/benchmark opening-imperfect \
        --phases warmup,clean,loss-everywhere,lossy-link --rate-scale 0.222 --max-keys 500000 --time-scale 0.5

| At `47f205d` or just before | Clean | 0.1% everywhere | 2% on one link | Switches | Bytes per write, clean | Cores, clean |
|---|---|---|---|---|---|---|
| One connection | 280, 244, 302 | 577, 576, 583 | 776, 759, 709 | 394, 353, 252 | 987, 995, 977 | 4.86, 4.85, 4.85 |
| Two connections | 270, 284 | 368, 398 | 556, 534 | 181, 70 | 1,972, 1,959 | 5.10, 5.10 |
| Datagrams | 287, 256, 300 | 244, 263, 346 | 270, 253, 323 | 0, 0, 0 | 1,179, 1,223, 1,194 | 5.35, 5.08, 5.03 |

Two connections fail on both counts. Each is stalled for much of the time, so often both are. Ten nodes keep that machine busy enough to make
the clean figure vary by 20%. With `--nodes 5` and `--rate-scale 0.111`, from `3ae41e4` on:

| | Clean | 0.1% everywhere | 2% on one link | Switches | Bytes per write, clean | Cores, clean |
|---|---|---|---|---|---|---|
| One connection | 230, 228, 227 | 1,144, 600, 606 | 860, 667, 719 | 718, 102, 102 | 970, 976, 979 | 2.95, 2.82, 2.97 |
| Datagrams | 231, 226, 226 | 231, 229, 227 | 231, 227, 228 | 0, 0, 0 | 1,125, 1,138, 1,139 | 3.07, 2.56, 2.82 |

At 3.6 times that rate with `--tls`, which keeps the machine as busy as ten nodes do, one run each gave 278, 332 and 286 ms with datagrams, at 4.78 cores.
One connection gave 276 and 793 ms at 4.50 cores, and 55,868 requests failed on the lossy link.

In one `perf` profile of each, the transport's own code takes 2.3% of the samples instead of 0.4%, and the system calls for polling, sending and
receiving 10.7% instead of 12.7%: one `recvmmsg` reads all peers. The byte counts omit TCP's own acknowledgements, but include those of the datagrams.

Small frames cost more. At night (`delmora-day --phases night-warmup,night --rate-scale 0.333 --max-keys 200000 --time-scale 0.4`, 15 nodes, two runs each)
the bytes per write rise from 2,070 to 3,060, at 4.85 and 5.02 cores against 4.94 and 4.98.

## Real loss

Five separate 8-core machines with TLS and one generator per region run the workload's first two phases for 6 and 12 s, with `--max-keys 20000 --ranges 20`.
The MTU is 60,000, which favours TCP: it sends one packet per frame. The 0.1% also applied between clients and nodes. Each figure is the worst
region's write p99 in ms, from one run.

| Operations/s | Design | Clean | 0.1% everywhere | 2% on one link | Bytes per write |
|---|---|---|---|---|---|
| 61,000 | One connection | 231 | 597 | Not measured | 950 |
| 61,000 | Two connections | Not measured | 411 | Not measured | 1,895 |
| 61,000 | Datagrams | 233 | 232 | 252 | 1,125 |
| 305,000 | One connection | 364 | 671 | Not measured | 830 |
| 305,000 | Datagrams | 343 | 318 | 338 | 950 |

In the four runs with datagrams and loss, 1,376 source datagrams were rebuilt and 2 were retransmitted.

## Large values

Five local nodes on the 8-core machine, pinned to timestamp order, take 5,000 small puts per second beside the large ones, for 7 or 8 s per phase. Write p99 in ms:

| Large puts per second | Per link | One connection | Datagrams at `afed095` | Datagrams at `2170ac6` |
|---|---|---|---|---|
| 300 of 64 KiB | 4 MB/s | 215 | 215 | 217 |
| The same, 0.1% loss | | 603 | 217 | 216 |
| 10 of 1 MB | 2 MB/s | 259 | 221 | 220 |
| The same, 0.1% loss | | 589 | 222 | 221 |
| 40 of 1 MB | 8 MB/s | 220, 223, 223, 231 | 269, 385 | 243, 236 |
| 80 of 1 MB | 16 MB/s | 291, 463, 340, 256 | Most failed; 954 | 350, 387 |
| The same, directly after the loss | | 1,079 | 15,204 requests failed | 2,198 requests failed |

A stream of 1 MB values overflowed the receiver's one socket buffer, which TCP's flow control prevents, and took a quarter more CPU time. Such a stream now
uses TCP above 3.3 MB/s. At `2170ac6` that limit did not apply for 10 s after the receiver had rebuilt datagrams, since TCP is slow on a lossy path.
The last row falls into those 10 s, and was worse than TCP. So a lossy path now has a limit too, of 8.7 MB/s, just above the 8 MB/s that datagrams
carried in the table. The simulated link confirms that 16 MB/s then uses TCP; the last row was not measured again. Under lasting loss such a stream is as slow
as any TCP connection. The datagrams have no flow control; a window that follows the receiver's free buffer would be the next step.

## What failed, and wrong guesses

- **Jumbo datagrams.** The first version on separate machines used the whole MTU, so one datagram held a frame. A repair datagram is as large as the
  largest that it covers, and the bytes rose by 47%. Datagrams now grow with the rate, so that five fill one repair interval: 18%.
- **2.3 times the bytes on 45 machines** was an error of the evaluation, which we first blamed on the MTU of 60,000. It divided the bytes of all nodes by the
  writes of the three generators out of five that had left a report. In 20 s at 550,000 operations/s the kernels counted 3.96 GB between regions, equally from all five, against
  2.90 GB for release 0.1.0: 1,319 and 965 bytes per write, or 37% more, in one run each. A simulated link with a frame of 0.5 to 4 kB every 3 to 6 ms sends 1.29 to 1.30 times
  its frames' bytes at segment sizes from 1,472 to 59,948 (`cargo test -p epochkv-server --lib small_frames_cost -- --nocapture`).
- **Eight-bit coefficients** took 1.4% of the nodes' CPU time, and the first version used about 5% more than TCP in all. Four bits halve the passes over the window.
  The gain was not measured apart from other changes.
- **Repair only after a loss** was the plan, since it is free on a clean link. But the first loss on every link then costs a round trip. A write depends on four links, and
  one stall on each in 30 s already reaches the 99th percentile. So the minimum share is always sent.
- **TCP for every burst** looked like free congestion control. But a connection that is rarely used has a small window, and all later frames wait for it. Frames
  now wait up to 120 ms for the datagrams' rate, and a new connection probes the path before it has traffic.

## Left alone

- Congestion control is a rate cap and a circuit breaker, not a window. For up to 1.5 s the datagrams do not yield to other traffic.
- Above the cap, or after a fallback, a lossy link is as slow as TCP. A backlog in TCP must drain before the datagrams behind it are delivered.
- Heartbeats of an idle link stay on TCP. As datagrams they would need a repair datagram and an acknowledgement each, and wake both nodes for them.
- The simulator drives the node above the transport, so it does not run this code. `transport/datagram/tests.rs` simulates one link.
