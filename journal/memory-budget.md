# One memory budget per node

## Problem

Each limit counted one thing in one place, and legal requests passed between them. The tests in `crates/epochkv/tests/memory` show
each kind on real processes. They were run against `d8188ae` and the fix, in the dev profile, on a shared 32-core machine:

    cargo test -p epochkv --test memory

| Load; `max_data_bytes` is 256 MiB unless stated | `d8188ae` | Now |
|---|---|---|
| One batch of 4,000 scans | 943 MiB | 60 MiB |
| 60 connections that do not read | 1,654 MiB | Below 256 MiB |
| Puts and deletes of 4 KiB keys, under 8 MiB | 40 MiB of tombstones admitted | Refused, then purged |
| Puts that fail and keep a previous value of 1 MiB, under 48 MiB | Never refused | 119 MiB; the range splits, and the records expire |
| All kinds at once on five nodes | 3.1 to 10.8 GiB, stopped after 45 s | 459 to 604 MiB in two runs |

## Decisions

**One size for stored data.** The packed map sums its entries, so nothing in a store can be left out again. A reserve of an eighth bounds the
records of the writes that a full node accepts. Refusing everything beyond it would let useless deletes block the useful ones, so a delete
passes if it provably frees memory. The reserve counts from where the node became full. A fixed ceiling would leave a node whose limit was lowered
unable to delete small values.

**Charge at admission what execution will store.** A replica cannot refuse a committed command. A put of 30 bytes can store 1 MiB, and
30,000 of them fit in one range's backlog. Charging 1 MiB for every put that returns its previous value would allow 64 in flight. But only
puts whose condition fails can store one value many times, so only a second conditional put of the same key pays that.

**Each holder gets as much as is still free.** A fixed share per connection is too small for one bulk client or too large for 4,096.
The dynamic threshold needs no list of clients. It does not protect a late client by itself: six stalled connections take 55 of 56 MiB. So
stalled ones are evicted, but only while a modest client is refused, because redis-py legitimately reads nothing until it has sent its pipeline.

**Responses are limited where they are made.** The frontend discarded large responses, but one flush had already built all of them. The node now has a budget
per flush and client. Reserving a full page per scan would have limited small scans to about 100 in flight, so streams pace their scans by
the recent page sizes, and the budgets are the hard limit.

**The stream frames its own messages.** tonic keeps the largest message of each direction for the life of a stream. Charged honestly, 25 idle
clients that had once moved 1 MiB would fill the smallest budget. A message now carries its charge until its last slice is dropped, which costs
one update per batch. HTTP/2 buffers are charged too: a paused stream pays for its window, and a connection yields after each 64 KiB.

**Large writes wait for a window.** Five nodes with the Delmora delays, 8 s per run, at a load average above 60. The first run of `d8188ae`
in each row is its release build. All runs but that and "the window alone" use the present client:

    cargo run -p epochkv-client --example large_writers -- --writer-count 160 --duration-s 8

| Writers of 1 MiB | | Large writes/s | Median small write | Highest resident MiB |
|---|---|---|---|---|
| 48 | `d8188ae` | 8, 11, 55 | 0.7 to 2 s | 1,112 |
| 48 | Now | 59, 47, 53 | 221 to 339 ms | 698 |
| 160 | `d8188ae` | 2, 0.5, 4 | 1 to 2 s | 1,835 |
| 160 | The window alone | 27 | 426 ms | 1,162 |
| 160 | Now | 63, 53, 56 | 224 to 325 ms | 770 |

The guess that the window would suffice was wrong. A write that waited 1 s for its turn was hedged to another node, and the copies halved the throughput.
The Rust client no longer hedges a write above 16 KiB past a node that answers.

## Cost

Five nodes ran a ninth of the opening, which is each node's share of the full load, five times alternately, in the dev profile:

    DEV_ARGUMENTS="--nodes 5" scripts/benchmark delmora-day --phases opening --rate-scale 0.111 --max-keys 300000 --ranges 100

The opening was shortened to 15 s. Before, the write p99 was 224 to 271 ms on 1.8 to 2.5 cores; after, 226 to 293 ms on 1.7 to 2.1 cores. No request failed.
The machine's other load hides any difference below about 15%. Both builds had the map's size counter.

By calculation, Delmora's 60 million keys count as 9.9 GB instead of 9.1, and its request records as 0.7 GB. That is 1.2 GB for each of 45 nodes.

## Left alone

- A member that catches up stores whatever its range holds. Refusing that would trade memory for a lost replica. Moves were first left
  alone too; [the review](fault-review-limits.md#moves) limited them.
- An unreachable node does not count as full. Otherwise one dead node would refuse its ranges' writes until it is replaced.
- Small writes that reached the queue still execute after their client has gone, because Redis clients send commands and close.
- A client is a connection. One that opens many connections gets many shares, and the budget still holds.

## Details cut from the operator's manual

This is the text from before the rewrite for release 0.4.0, without its links.

### The bound

With D for `max_data_bytes` and B for the *buffer budget*, clients cannot take a node's resident memory above

    1.75 × D  +  10 × B  +  2 × max_range_bytes  +  256 KiB per open connection

B is an eighth of D, at least 64 MiB, and at most twice `max_pending_bytes`, which is 256 MiB by default. For D = 256 MiB and
256 connections, the bound is 1,280 MiB. It is the sum of worst cases that hardly occur together:

| Part | At most |
|---|---|
| Stored data and the reserve, in pages of one size that are at least two thirds full | 1.75 × D |
| Writes that five nodes have admitted when the limit is reached | 2.5 × B |
| Requests and responses of the node's own clients | B |
| Requests that other nodes forward, and the responses of one cycle | 0.75 × B |
| Commands that the logs retain for a slow member, and frames that the links retain for it | 5.75 × B |
| Pages that a snapshot or a state transfer keeps while writes replace them | 2 × `max_range_bytes` |
| The increments that a checkpoint is writing, and their ranges' replaced pages | D / 20, within the first row's rounding |

Five nodes with D = 256 MiB were each sent large puts, puts that keep previous values, deletes of 4 KiB keys, and scans, gets and
Redis pipelines that nobody read, until they were full. They peaked at 459 to 604 MiB, and another client was served throughout:

    cargo test -p epochkv --test integration memory::mixed -- --nocapture

Overwrites do not raise that. One node with 5 million records of 100 to 300 bytes, which are 1,462 MiB, peaked at 2,081 MiB, or 1.42 times its data,
under 40,000 puts/s for 50 s. A node also counts as full before its resident memory reaches the limit of its control group or machine, whatever D is.

These add to the bound:

- A busy node with at least 4 cores keeps up to B / 2 of free memory resident during sustained writes, except during a burst of large ones.
- A running backup keeps up to D / 4 of replaced pages.
- Each replica has a fixed cost of about 7 KiB, and so has its row in a directory or a status reply. Of each kind of list, a node
  builds 32,768 rows at a time, or one longer list, and further callers wait. A list that is not yet read counts for at most B / 16
  of the client buffers, so 16 can be in memory.
- A node that returns to ranges that have grown stops catching up once it is full. Its images exceed D by at most 2 × `max_range_bytes`, however many donors send them. If its
  peers are full too, it stops at the size that the first two rows of the table permit. A range that has no majority without it is fetched beyond that, but no image takes the resident memory above 98% of the
  limit of its control group or machine. The event is `image_exceeds_memory`.
- A node that has missed a split holds the parent or the parts, with one exception. If it holds the parent's last epoch but cannot execute
  its closing, and the parts have no majority without it, it holds both until it has every part, or the parts are recorded.

### Moves

A node accepts a moving replica only if its data then stays within 90% of D. For a range with a draining
or lost member, the limit is 95%, so that a repair does not fill its target. It is D plus the reserve on a node that holds only ranges of the offering node, so that an empty node can replace a full one. A refused range keeps its members, and the move is
tried again every 10 s. A repair or a drain then tries the other nodes, so the range stays degraded only if none has room. The node logs `no room for a replica` and counts the event `move_refused`. Add a node to that region, or raise
`max_data_bytes`.

The node also refuses a replica unless its disk has twice that size free, beyond `min_free_disk_bytes`, and 1.5 times that size keeps its resident memory below 90% of the limit.

### What counts as data

The metric `data_bytes` is the size of the keys and values, the tombstones of deleted keys, and the records of request IDs, with
14 bytes of overhead per key. A request record takes about 40 bytes plus its key, and the previous value if the put asked for it. It stays until its
ID expires. The same size decides when a range splits.

So request IDs need room. At 150,000 writes/s, the libraries' IDs of one minute take about 0.7 GB on each of the five
replicas, spread over its region's nodes. Plain UUIDv7 IDs last an hour, and take 31 GB.

The first release did not count request records. When a node opens such a data directory, it adds the size of their records to its limit.
That addition shrinks with the records, and ends once `data_bytes` is at most 80% of D. A node that is rebuilt gets the addition too,
if its peers still have theirs.

### A full node

A node is *full* while any of these holds:

- Its `data_bytes` exceed D.
- Its disk has less than `min_free_disk_bytes` free.
- Its resident memory has reached 90% of the limit of its control group, or of the machine's memory. That ends below 85%.

If the members with room are a majority, a range continues without the full ones after about 2 s, and their replicas
move to nodes with room. Until then, and if its majority needs a full member, a write is refused as `FULL`
(`UNKNOWN` with the cause `OOM` in the Redis protocol) according to the fullest reachable voting member. A full disk and short memory count as above D:

| `data_bytes` | Accepted writes |
|---|---|
| Up to D | All |
| Above D | Deletes, `resolve`, and adds to an existing counter with an ID that expires |
| Above D, and the records of those writes have exhausted a reserve of D / 8 | A delete of a value that is five times as large as its request record: about 500 bytes with a short key |

Above D, the retry of an ID that has only a fingerprint is refused as unavailable, because the answer *expired* needs a permanent record to be final. Within the reserve, `resolve` stores that record.

Reads always work, with one exception: a read of several keys stores a tombstone for each absent one, so with an exhausted reserve it is refused if a key is absent.
The node accepts writes again by itself as request records expire; those from fast clocks can keep it full for longer. A range with a full replica also removes its
tombstones every 30 s once they exceed 2% of it, and so does a range above `max_range_bytes` that is mostly tombstones. That switch has the
cause `Purge`. `epochkv request-id remove` deletes permanent and long-lived request IDs, also on a full node. It keeps a
fingerprint of each permanent ID.

### Client buffers

The connections of all interfaces share B, or four times `max_message_bytes` if that is more. The metric is `client_buffer_bytes`.

- Each connection may always hold 64 KiB, which is about 60 small requests. No other client can take that away.
  Over gRPC, each operation of a transaction and each leg of a hold counts 512 bytes more.
- Beyond that, a connection may hold as much as is still free, so a greedy one gets at most half. A request or response without room is refused
  as `OVERLOADED`. A write whose previous value has no room is unknown, and its retry returns the result.
- If a client that holds little is refused, the node closes the connections that have unread responses or an incomplete
  request, and have transferred less than 64 KiB in 3 s. It also closes a connection that exceeds the budget with a response that cannot be refused,
  such as a status of several MiB while the buffers are full. The event is `client_evicted`.
- While the node has stopped reading a Redis connection, each answered command counts as such a transfer. A client that reads nothing
  therefore keeps its memory while its queued writes complete, and can be closed only after that. A dozen such clients can keep large requests refused meanwhile.
- An incomplete request counts with its announced size. Many uploads that each send 64 KiB in 3 s can fill the buffers, and other clients'
  large requests are refused for as long as they continue. That is a known issue.
- A gRPC stream ends with `OVERLOADED` if even the refusals of a batch have no room. Its earlier requests are answered.
- When a connection closes, its scans stop, and its reads and large writes that are still queued are dropped.

### Large writes

A write above 1 KiB waits until less than B / 8 of such writes are in flight at its node, and waiting clients take turns. Small
writes pass them. A waiting write is refused as `OVERLOADED` after 4 s, or after 0.8 s in which none has started.
While over half of that size is in flight, a large write to a range whose majority the node cannot reach is refused at once as `UNAVAILABLE`.
Those that are already in flight can keep other large writes out for one request timeout, which is a known issue.

A put that returns the previous value counts with that value. If it has a condition, and another such put of the key is in flight, it
counts as 1 MiB. The node refuses them at once above B / 4 of large writes, or above 7 B / 32 of such puts of at most 1 KiB. Those
do not wait, so the difference is reserved for the writes that do.
