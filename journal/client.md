# The Rust client and the gRPC stream

## Problem

One process must send 1,100,000 requests/s through five regional clients to 45 nodes. A unary tonic call costs about 23 µs,
and a streamed request in a batch of 16 about 1 µs. A paused or isolated node keeps its connections open and answers nothing,
or answers after the 4 s request timeout, so waiting for an error is too slow for failover.

## Choices

- **One dispatcher task per client** owns the requests, a timer wheel and one stream per node. Typed calls and bulk submission
  share it, so the retry logic exists once, and its tests drive it with scripted events and a virtual clock.
- **Refused needs proof.** A status code proves nothing, because the transport produces `UNAVAILABLE` too. A refusal carries a
  trailer, and a request leaves the client only after the stream's response headers have arrived. So a failed connect is a
  refusal and a broken stream is unknown. The Python client gets the same distinction from a health check before its first call.
- **Hedge per request, suspect per node.** An unanswered request goes to another node after 1 s. A node without any result for
  that long is avoided. An extra read of some request's key probes it, so no caller waits for the test. A health check would not
  do: a node that has just been isolated passes it.
- **Bound response bytes, not only request counts.** 16,384 reads of a 1 MiB value would hold 16 GiB for a client that does not
  read, and a response's size is unknown at admission. Past 32 MiB the node replaces large responses with a retryable outcome.

## Measurements

`client_cost --rate 220000 --duration-s 4` (27% writes, 100,000 keys, 45 ranges) against `epochkv dev --nodes 45`, on a shared
32-core machine with a load average of 70 to 100 from other work. The runs alternated. Figures include the generator, and the
machine was too busy to compare latency.

| `linger` | Client CPU per request, µs | Node CPU per request, µs |
|---|---|---|
| 0 | 2.44, 2.26, 2.27 | 20.1, 19.8, 16.6 |
| 1 ms | 2.46, 2.89, 2.05 | 16.7, 19.8, 14.5 |
| 4 ms | 2.51, 2.14, 2.29 | 20.6, 18.9, 14.9 |

The differences are within the noise. This generator submits once a millisecond, so its requests are batched without linger.
The default of 1 ms is for callers that submit one request at a time; that case is not measured.

## What failed

The profile put 23% of the client in `Bytes` cloning, dropping and allocation, and each attempt copied its request into the
send queue. Queuing tags and encoding straight from the pending table removed those copies (the commit "Encode batches without
copying the requests"), and gained nothing:

| Send queue | Client CPU per request, µs |
|---|---|
| Copies | 2.31, 2.37, 2.43, 2.08 |
| Tags | 2.31, 2.37, 2.36, 2.32 |

The likely reason is that the samples were cache misses on requests that wait for tens of milliseconds, which only moved to the
next access. The copies stay, because they are simpler. Compare the two again on an idle machine.

## Dead connections and the return to a region

The Python client stayed at the endpoint that had answered last, and kept a connection that carried nothing. Trying the first endpoint
again with a caller's request would cost that caller `attempt_timeout_s` each time, so a background read probes it instead. Pings alone
take longer than a request's timeout, so a health check that times out also replaces the channel. That needs
`grpc.use_local_subchannel_pool`: channels otherwise share one connection per address. The Rust client's pings took 20 s to close a
connection, against a timeout of 10 s, and now take 7 s.
