# Transactions, expiry and holds in gRPC, the libraries and the command line

## Decisions

| Problem | Choice | Rejected |
|---|---|---|
| Protobuf skips unknown fields, so a node of 0.3.0 would store a put with a `ttl` field for ever. | New calls and new stream operations. `upgrade/new_requests.rs` checks the refusals against that release. | A field, with a capability in `GetDirectory`: generated clients would not check it. |
| An empty operation has 2 bytes on the wire and over 100 decoded. By calculation, one message of 8 MiB would become over 400 MiB. | Decoding keeps 128 elements per list and 65,536 per batch. Each counts 512 bytes in the client buffers. | A limit per list alone leaves the batch unbounded. Decoding lazily copies each value. |
| A transaction's record is a `WriteResult` whose `counter` and `previous_value` hold an encoding. | The node decodes it, and the Rust client has `Reply::ResolvedTransaction`. | Passing it on: a client of 0.3.0 would print the operation count as the counter. |
| Any node can be the origin. | The Rust client routes by each of a transaction's keys in turn. Reasoned, not measured. | The first key makes the hottest leg's replicas the origins of all its bookings. |
| The remaining time needs a clock. | The node computes it. | The client's clock may be wrong. |

The first refactoring of Python's write path built the result outside the block that attaches the request ID to a `KeyboardInterrupt`. It landed before `test_interrupt.py` had run,
and was fixed 20 minutes later.

## Timing

`transaction_speed.rs` and `client_speed.py`, five nodes without delays, release build without LTO. Nodes and client shared 4 CPUs of a machine with a load average of 50 to 90,
so cells vary by a factor of 2 to 5 between runs. Median ms, of the last run; Python's column is from an earlier one.

| Request | Unary | Stream | CLI | Python |
|---|---|---|---|---|
| Reserve, 3 keys | 4.7 | 5.1 | 18 | 4.8 |
| Get, 3 keys | 7.1 | 4.7 | 20 | 4.6 |
| Create a hold, 3 keys | 4.1 | 4.6 | 16 | |
| Reserve, 127 keys | 23 | 27 | 46 | 20 |
| Get, 127 keys | 7.4 | 7.5 | 21 | 7.4 |
| Put, 3 keys of 1 MiB | 90 | 82 | 208 | 66 |
| Get, 3 keys of 1 MiB | 41 | 29 | 74 | 26 |
| Put with a deadline, 10 B | 3.0 | 2.8 | 46 | |

The worst gap of the first run was the CLI's reservation of 3 keys: 210 ms, against 5 ms through gRPC. It was not the CLI, which takes 13 to 34 ms on an idle cluster. The preceding batch had raised the
origins' lead, and its samples aged only by further reports, so a rarely used origin kept it. Samples now expire after 2 s. The benchmark also pauses after each batch now, so the 18 ms
are no measure of that change alone. In three alternating runs with a smaller burst and 3 idle seconds, the CLI's medians were 27, 25 and 17 ms before, and 14, 30 and 23 ms after: no difference above the noise.

What remains: a write of 127 keys costs the five nodes 40 to 51 ms of CPU, or 0.35 ms per key, against 0.15 to 0.18 ms with 3 or 12 keys, because each part names and hears all keys. No backlog
stays after such a burst. In one of four runs a unary reservation of 127 keys ended as unknown at the request timeout, during the benchmark's overload. Its cause was not found.
