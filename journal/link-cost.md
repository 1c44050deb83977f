# The cost of a link

## Problem

A link cost 36 µs per cycle. In a profile of ten nodes at `9e211bb` with cycles of 5 ms, the transport thread had 23% of all samples. The largest entry, 3.2%, was the
sender waking the receiver's thread, which one wake-up per cycle removes. Most of the rest was in user space, and on cold memory: parity 1.5%, the frames' CRC 0.8%, and
about 2.5% for allocating, queueing and dropping each datagram.

    DEV_ARGUMENTS="--nodes 10" scripts/benchmark delmora-day --rate-scale 0.222 --max-keys 200000 --phases opening \
        --time-scale 0.08 --pin leaderless-timestamp
    perf record -F 1999 -g -p NODE_PIDS -- sleep 5

## Changes

They landed together in `8a14cec`, so each gain is that of its own symbols. The figures are samples of ten nodes in 5 s, at `8a14cec` and its parent.

| Change | Symbols | Before | After |
|---|---|---|---|
| Each datagram is added to its repair datagrams while it is in the cache, and to 2 instead of 4 on a clean path | `galois` | 448 | 137 |
| A frame in datagrams has no CRC of its own; the count includes the log's | `crc32c`, `xxh3` | 470 | 329 |
| Queues per link instead of B-trees; the count includes the store's | `btree` | 630 | 400 |
| One buffer for the sent bytes, and one allocation per 32 kB of received datagrams; the count includes the whole node's | `mimalloc`, `bytes` | 3,026 | 2,512 |
| The same | `transport` | 456 | 316 |
| No timestamp, address or TOS with each received datagram | `recvmmsg` | 242 | 186 |
| None is known | `sendmsg` | 881 | 585 |
| All samples | | 31,666 | 29,490 |

This is one run of each on an overloaded machine, in which 30,801 and 61,597 requests failed. So only the parity's gain is clearly above the noise. In another profile of the new code,
with 4 links per node and frames of about 5 kB, `sendmsg` had 2.7% of the samples, `recvmmsg` 0.6%, the parity 0.5% and the datagrams' checksum 0.4%. The kernel's sending is now the largest part.

With TLS, AES-256-GCM instead of ChaCha20-Poly1305 took the ciphers from 1.9 to 1.1% of the samples, on a processor with VAES, in one run each.

## Not built

- **`sendmmsg`.** A link needs one `sendmsg` per cycle, and `udp_sendmsg` is 88% of that call. It would remain.
- **A connected socket per link** would save the route lookup, about a tenth of `udp_sendmsg`, for one more descriptor per link and a second source port.
- **Fewer acknowledgements.** They are one send in 14, and now also time the change of the carrier. Their interval went from 100 to 80 ms.
- **Plain XOR parity on a clean path** would halve the parity again, but cannot repair two losses in one group, and a frame's datagrams leave in one burst.
