# Bytes between regions

## Problem

At `95d4efa8` a write sent 1,018 bytes between regions in the opening and 2,047 at night. The values alone need about 425, and the targets are 600 and 1,200.
That traffic costs twenty times as much as the cores.

## Method

Five nodes at the real load per node, on a busy machine. One executable had a temporary switch for each change, and the variants of one table ran at the same time.

    DEV_ARGUMENTS="--nodes 5" scripts/benchmark delmora-day --rate-scale 0.111 --max-keys 150000 \
        --phases opening --time-scale 0.1 --pin leaderless-timestamp
    # Night: --phases night-warmup,night --time-scale 0.35 --pin multi-paxos --leader singapore

Every run passed its check without a failed request. The counts omit the IP and UDP headers. An opening varies by 4%, and a night by 1%.

## Each change by itself

Bytes per write, from one run each.

| Change | Opening | Night | Kept |
|---|---|---|---|
| None | 1,008 | 2,021 | |
| Compact proposals and votes | 774 | 1,683 | Yes |
| Digests of expected values | 917 | 1,879 | Yes |
| Smaller datagrams on a clean path | 990 | 1,902 | No |
| **The first two: the default** | 679 | 1,539 | |
| The default, and smaller datagrams | 637 | 1,399 | No |
| The default, and `sparse_repair`; a later run | 580 | 1,177 | Off by default |

On 45 nodes, in three alternating runs with `reads = "quorum"`:

| | `95d4efa8` | The default | Target |
|---|---|---|---|
| Opening | 1,011, 1,012, 1,017 | 678, 679, 669 | 600: **missed** |
| Night | 2,009, 2,006, 1,999 | 1,567, 1,553, 1,557 | 1,200: **missed** |

Both targets are met only with `sparse_repair`, on five nodes. At four times the peak the default has 602, in one run on five nodes.
By arithmetic, the opening's 679 are 355 of values, 22 of digests, 125 of keys, IDs and positions, 125 of repair, and 50 of frames and datagrams.

## Compact messages

| Where the history is kept | Assessment |
|---|---|
| Per stream, as in the first prototype | It encodes once for all peers, but does not survive the reset of one link, and omits Multi-Paxos. |
| Per frame | It has no state. But a frame has 20 proposals of 100 ranges, so a range's index and key prefix would rarely repeat. Not built. |
| **Per channel of a link** | A reset drops it with the messages. It encodes each proposal four times. |

A new encoder's first byte empties the decoder, so their resets need not coincide. Messages that wait for a sync are reordered, and so keep the plain form.

It costs CPU time: its symbols have 2.3% of the samples, mostly cache misses on the history. The single-key pairs differ by 1.5% in the opening, and not at night.
In `opening-multi-leg` it takes the bytes from 1,685 to 1,244, and four pairs had 11, 12, 0 and 5% more cores; its symbols explain 2.5%, and the rest is unexplained.

## Digests

SHA-256 takes 0.2% of the samples. A request record has a hash of the operation with the whole expected value, so the payload carries that hash too.
A retry then matches in both forms, also across the upgrade. Transactions and Redis batches still send the whole value.

## Repair datagrams

A repair datagram leaves every 10 ms, and is as large as the largest one that it covers. So datagrams of 512 to 1,232 bytes shrink it without a longer wait.
The commit "Prototype smaller datagrams on a clean path" has that. It failed two existing tests, so it was removed:

- A size that varied around a path's lowered MTU hid that fault for a while, and delayed frames by 432 ms. A limit of 1,232 bytes fixed that.
- When 2% loss began, the simulated link fell back to TCP's copies. Whether that is chance was not examined.

`sparse_repair` sends one every 40 ms until the path has loss. When 0.1% loss began, the worst second's write p99 was 497 and 240 ms, against 243 and 247 without it.

## Compression

| Opening, one run each | Bytes; cores | With `compress_peer_traffic` |
|---|---|---|
| Random values | 683; 1.04 | 686; 1.05 |
| Generated JSON records of the same sizes, by a temporary patch | 697; 1.06 | 526; 1.10 |

The compressors were compared in Python, on generated JSON records between random headers. A cell has the share that remains, and the ns per byte.

| Body | LZ4 | LZ4 with the last 4 KiB | zstd 1 | A stream of zstd -1 |
|---|---|---|---|---|
| 0.5 kB | 0.82; 2.4 | 0.59; 8.9 | 0.79; 18 | 0.57; 5.3 |
| 2.7 kB | 0.64; 1.7 | 0.59; 4.8 | 0.56; 5.4 | 0.55; 3.5 |
| 11 kB | 0.60; 1.5 | 0.58; 4.8 | 0.50; 3.0 | 0.54; 2.6 |

LZ4 by itself is the cheapest, and has no state. A stream would be better at night. It is off by default because it runs before the encryption:
a client that sees the sizes of frames could test guesses of another client's values.

## Not built

A link frame's header has about 72 bytes, of which about 20 change. Encoding it as a difference would save about 10 bytes per write in the opening, and 125 at night.
Frames may be lost, so only the transport's connection could keep that history.
