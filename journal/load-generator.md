# The load generator

## Problem

The generator must offer 1,100,000 operations/s in an open loop, record every one for the checker, and add less than a
millisecond to latencies that are compared at the level of a few percent. It shares the machine with the servers.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What keeps the time? | The runtime's timers overshoot by about 1.2 ms. Spinning takes a core per worker. A timerfd is Linux-only. | A sleeping pacer thread per worker, which sends a batch at most every 400 µs. |
| How is work divided? | By key, every worker would hold connections to every node and send small batches. | By region. Poisson processes add up, so workers and machines need no coordination. |
| Which percentiles? | The worst second is needed per stream and region. A histogram for each would take gigabytes on a 10-minute run. | Raw 4-byte samples, and exact percentiles by selection. |
| What did a region last see, for `cas`? | The values themselves: 5 regions × 40 million keys × 200 bytes. | A value is generated from its size and first 5 bytes, so 8 bytes identify it. |
| How are ranks shuffled? | A table of 40 million entries per stream. | A bijective hash with cycle walking. |
| How deep is the load's queue? | A fixed window is too small for 45 nodes or causes timeouts on 2 cores. | It grows until requests take 400 ms longer than the fastest one. |

The rejected options were estimated, not built.

## Measurements

One run each, on a 32-core machine that other jobs were using.

| Setup | Machine's load average | Rate | Generator CPU | Lag p50 | Lag p99 |
|---|---|---|---|---|---|
| A throwaway target that answers at once, without the client library; 10 workers | 31 | 1,100,000/s | 3.0 µs per operation | 0.33 ms | 0.68 ms |
| 10 nodes, with the client library; 5 workers | 80 | 220,000/s | 6.4 µs per operation | 1.0 ms | 32 ms |

The second row's profile is flat: context switches take 14% and copies 9%. Its lag was measured with more runnable
threads than cores, so read a report's lag before its latency.

## etcd

- All members dial the same advertised address, so a proxy in front of one member cannot tell its peers apart by port.
  It reads the sender from the `X-PeerURLs` header. With it, etcd 3.4.16's write medians were 119, 210, 360, 237 and
  322 ms, against 113, 199, 349, 226 and 311 ms in the network model.
- A booking starts from a local read, and a failed compare-and-swap returns the current value. A linearizable read before
  each attempt would have added 180 to 550 ms and made etcd look worse than it has to.
- At low rates etcd's CPU time per operation is mostly overhead (5 ms at 400 operations/s). Compare it near saturation.
- etcd's answers are not checked. Its per-key version restarts after a delete, and a retried write can apply twice.

## One keyset with large values

The load's window was 32 MiB divided by the largest value of any keyset. It now counts each request with its own keyset's largest value.
`epochkv bench` on `epochkv dev --nodes 5`, with 400,000 values of up to 40 bytes and 200 of up to 64 KiB, reported a `load_s` of 37.5 and
35.0 before, and 13.3, 7.9 and 5.1 after. Both versions ran at the same time on a busy machine, and the third run of the old one was cut off.
