# Batches and asyncio in Python

The client made one unary call per request, about 2,000/s. The target is 50,000/s per process, with the retries and request IDs written once.

| Option | Verdict |
|---|---|
| Bind the Rust client with PyO3 | The fastest, and one implementation for both languages. But an installation would need a Rust toolchain, and the fork, signal and interrupt behavior would have to be proved again. Not built. |
| A second transport on `grpc.aio` | Failover, the endpoint search, the cluster's identity and its time would exist twice. |
| One `Execute` call per batch | My first design. A node allows 16 such streams per connection, and one stalled range would occupy them all. |
| **One stream per endpoint; each batch runs the existing retry loop on a thread** | Chosen |

An attempt of a batch has only its unanswered requests, and each result is delivered when it arrives. asyncio gathers requests for 0.1 ms per running batch. With a stalled range,
whose requests keep each batch alive for 10 s, that gives about 300 threads and 30 ms of delay, by calculation.

[The manual](../docs/guide/clients.md#batches-and-asyncio) has the rates. Batches meet the target everywhere. asyncio meets it without delays, and misses it across five regions (34,000 to 54,000): 16,000 tasks are needed there,
and a request then costs 19 to 25 µs of CPU time instead of 15 to 19. Transactions of three keys reach 13,000 to 17,000/s, at 40 µs each. One task alone pays for a thread per request: 1.5 ms of CPU time on a busy machine, against 0.5 ms for `Client`.

Request IDs are now formatted from one block of random digits per batch, without `uuid`. That was not measured by itself.

Under gevent the client calls `init_gevent` before its first channel. Without that, the new test timed out after 90 s.
