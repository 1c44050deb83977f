# The network between nodes

Each node opens two TCP connections to each of its peers: one for votes and one for state transfer. TCP holds everything behind a lost
packet for more than a round trip, and in timestamp order every write would wait for that. So a busy connection for votes between two
regions sends its frames by UDP, with *repair datagrams* from which the receiver rebuilds a lost packet within about 15 ms.

UDP uses the address and port of `listen.peer`. It needs no configuration, and TLS covers it.

## Effect

The opening's write p99 in ms, on one machine with 8 cores, in three runs each. [The journal](../packet-loss.md) has runs with real loss on
separate machines, and with large values.

    DEV_ARGUMENTS="--nodes 5" scripts/benchmark opening-imperfect --phases warmup,clean,loss-everywhere,lossy-link \
        --rate-scale 0.111 --max-keys 500000 --time-scale 0.5

| | Clean | 0.1% loss everywhere | 2% on one link | Bytes between regions per write |
|---|---|---|---|---|
| With UDP | 226 to 231 | 227 to 231 | 227 to 231 | 1,124 to 1,142 |
| `--set runtime.use_datagrams=false` | 227 to 230 | 600 to 1,144 | 667 to 860 | 962 to 1,036 |

A lightly loaded link has smaller frames, so its bytes rise by up to half. On 45 separate machines at 550,000 operations/s they rise by 37%.

## Bytes between regions

A write's value goes once to each other member. The rest is kept small, from cluster version 5 on:

- Proposals and votes are encoded as their difference from the earlier ones on the same link. A write then needs about 30 bytes beside its value, key and request ID included.
- A put or a delete that expects a value of more than 40 bytes sends its SHA-256 digest instead. Transactions and Redis batches send the whole value.

`compress_peer_traffic = true` also compresses each frame with LZ4. The size of an encrypted frame then shows what the values of different clients have in
common, so turn it on only if all clients may read all keys.

`runtime.sparse_repair = true` sends a quarter of the repair datagrams while a path has no loss. When loss begins, some writes can take a further round trip for about a second.

| Bytes per write, on five nodes at the load per node of `delmora-day` | Opening | Night |
|---|---|---|
| Default | 680 to 710 | 1,510 to 1,540 |
| `runtime.sparse_repair = true` | 580 | 1,180 |
| `compress_peer_traffic = true`, with records in JSON | 530 | Not measured |

[The journal](../bytes-between-regions.md) has the commands. The table under [Effect](#effect) is from before these encodings.

## When a link uses UDP

A link changes its carrier by sending every frame on both until the new one has proved itself. The receiver takes the first copy, so a
change neither delays, loses nor reorders a frame. Such a trial lasts for about a second, and doubles the link's bytes.

| Situation | Carrier |
|---|---|
| 16 frames or 14 kB within 250 ms between two regions, and the next 3 s | UDP, once the peer has answered a probe and less than 8% of the trial's datagrams were lost |
| TCP has retransmitted at least 2 segments and more than 8% within 2 s, and the next 30 s | UDP too, whatever the load, beginning with the last 4 KiB that TCP has taken. The link falls back only after 2 s without an answer, or if it is busy and the path congested. |
| Heartbeats alone, links inside a region or with a round trip below 8 ms, and state transfer | TCP, unless its loss is persistent |
| The loss is *persistent*: TCP has delivered segments at that loss in 4 seconds, which an outage does not. A state transfer that TCP carries at 100 segments per second or more stays on TCP. | UDP too, on every connection and at any load. The datagrams repeat up to 16 MiB that TCP has taken since. A connection with an older backlog, or for state transfer, is replaced once. |
| A firewall blocks UDP, or either node has `runtime.use_datagrams = false` | TCP. A busy link sends a probe every 2 s. |
| Bytes stay unacknowledged for a round trip plus 150 ms, or more than 8% of the datagrams are lost | Both |
| That loss lasts and delays TCP too | Both, with up to one repair datagram per datagram |
| That loss lasts and TCP keeps up, as behind a UDP policer; or datagrams stay unanswered for a round trip plus 400 ms | A *fallback* to TCP for 1 s. The time doubles at each repetition, up to 64 s. |
| That loss comes with a queue of 20 ms, or reaches 50% | The path is congested: a fallback of at least 4 s. After 4 s of loss on TCP alone or without a queue, only 50% counts as congestion while that loss lasts. |
| The frames need three quarters of the [rate limit](#limits) | Both until TCP keeps up, then TCP until 3 s after the rate has fallen |

Datagrams grow with a link's rate up to the size of the connection's TCP segments, and at most 16,000 bytes, if a probe of that size gets
through. Otherwise, and from overdue bytes until the next such probe, they have 1,232 bytes.

## Repair

A repair datagram follows every 10 ms or 16 datagrams. From 1% loss on they get more frequent, up to one per 4 datagrams, and further from 9%.
The end of a burst gets one after 16 ms. Each covers the datagrams since the last 2 repair datagrams. That becomes 4 for about 20 s after
any loss, 8 from 0.2% loss and 32 from 8%. While more than 3 gaps and 8% of the bytes are late, there is one per datagram. What they cannot rebuild, such as an outage of 100 ms, is sent again after a round trip.

## Limits

The senders share the receiver's socket buffer. Each may send its share at once, but at most a quarter of the buffer and at most 1 MiB,
and that much every 40 ms: up to 26 MB/s. Linux's default `net.core.rmem_max` of 208 KiB allows only 1.3 MB/s, so install the
kernel settings. A link has at most the bytes of one round trip plus 100 ms in flight, so a receiver that
stops reading stops its senders. While the rate limits a link and the round trip rises, the rate falls, down to a sixteenth.

A node handles about 1 MiB from each carrier of a link per cycle, which keeps its cycles short. Traffic that has moved to TCP is not protected against loss. A link keeps a copy of its unacknowledged datagrams, at most 24 MiB.
From 10% packet loss a running node can count as failed, and at 20% with large values a bare majority can stall for over 25 s. That is a known issue.
A path that suddenly narrows below a link's rate is slower than with TCP alone until the fallback, and again for a moment at each new trial.

## Connections

A node opens a connection with its first frame for a peer, from the address of `listen.peer`, and closes it after 30 s without a frame.

| Situation | What the node does |
|---|---|
| Many peers connect at once | TLS handshakes get a fifth of the time of the thread that serves the sockets, and at most about 4 ms at once. Peers that share a range come first. A connection that its peer has already closed costs no cryptography. |
| A connection is refused or lost | It connects again at once, and then after random pauses that grow to 500 ms. A connection from that peer ends the pause. |
| A handshake fails after 1 s or more | It waits for up to 1 s if the peer shares a range, and otherwise for a time that grows to 8 s. |
| Sent bytes stay unacknowledged for 3 s, or for 120 s while datagrams carry the frames | It opens a new connection with segments of 1,200 bytes, and of 536 bytes if that one times out too. So a path that drops large packets without ICMP works. The log's `peer connection failed` shows `next_segment_size`. |
| An address is a host name | At most two threads resolve names. If a lookup fails or takes 250 ms, the name's last result is used. |

## Damaged bytes

Every frame and every datagram has a checksum, also without TLS. A damaged datagram counts as lost, and a damaged frame ends its
TCP connection. A node also closes a connection that holds received bytes, but completes no frame and receives less than 32 KiB in 5 s.
The sender then connects again, and no message is lost.

## Checking it

A node logs `the link has fallen back from UDP to TCP` with the peer and the cause. The gauge `epochkv_datagram_fallback_links` counts
such links until their datagrams pass a trial again. If it stays above 0, look for a policer, flood protection or congestion on the path.

`epochkv_datagrams_total` counts these values of `event`:

| Event | Meaning |
|---|---|
| `source_sent`, `repair_sent` | Datagrams with frames, and repair datagrams. If `source_sent` does not rise under load, UDP is blocked. |
| `lost` | Sent datagrams that a peer reports as lost. Divide by the sum of the two above for the loss rate. |
| `recovered` | Datagrams that this node rebuilt from repair datagrams |
| `retransmitted` | Datagrams whose bytes were sent again. Each delayed its link by a round trip. |
| `fallback` | Fallbacks to TCP |
| `send_failed` | Datagrams that this node's kernel refused to send, as after a firewall rule or with a full send buffer |
| `rejected` | Received datagrams that were malformed or damaged, failed authentication, or belonged to no open connection |
