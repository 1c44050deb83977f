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
