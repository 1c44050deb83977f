# Votes per stream

## Problem

The opening took 19 cores on 45 nodes. A node holds about 100 ranges and gets about 60 writes per cycle, so nearly every write had
its own `Acknowledge` from each member: 18 decoded votes per write. A vote was encoded by a poll of its range after the sync, which is
the next cycle. A write therefore waited 2.5 cycles, the cycles had to be 3 ms short, and each one polled every range with cold caches.

Two prototypes had measured the way out, both unsafe under failures. Their figures, on 45 nodes in three alternating runs:

| Variant of `9e211bb` | Cores | Write p99, ms |
|---|---|---|
| Unchanged | 17.1, 17.7, 18.7 | 289, 294, 239 |
| Unchanged, with cycles of 6 ms | 14.7, 14.9, 14.6 | 424, 249, 242 |
| Cumulative votes per link, the sync and the frontend on the core's thread, cycles of 4.5 ms | 12.9, 12.6, 12.3 | 245, 244, 237 |
| The same with cycles of 6 ms | 11.8, 11.8, 11.2 | 239, 237, 237 |

A standalone member with one stream per proposer and real stores took 73 to 100 ms of CPU time per second, and a real node about 450.

## Options

| Option | Assessment |
|---|---|
| A cumulative vote per link, up to a promise | The prototype. It also covers the proposals that a sealed or unopened replica has not voted on. |
| Streams for every protocol, with `(from, to, skipped)` votes that are expanded into each range | The starting design. A follower's read needs the votes of a majority, so it needs four more rules: votes precede echoes, a read waits for offsets, `Opened` names an offset, and a lane never changes its mode. Expanding every vote also touches the range four times per write. |
| **Streams only where every named member proposes in timestamp order, counted in the stream** | Chosen. The day and the opening use only such epochs. Their reads need no votes, so those four rules disappear. A range is touched once for its votes, when the command is also stable. |

Multi-Paxos keeps `Acknowledge`. Dependency order needs that path anyway, and at night the cost is in wake-ups, not in votes.

## Decisions

- **A late proposal is voted on in its stream.** With an `Acknowledge` for it instead, an epoch with four named members could have two
  votes of each kind, and never count three. A vote is any run of offsets, so this needed no list of skipped ones.
- **The proposer chooses per command.** Both kinds of vote are cumulative facts about a lane, so a lane may mix them, and the rise to
  cluster version 3 converts no epoch.
- **The stream only schedules.** The replica gets the voters, and applies its own quorum size and promises.
- **A sweep bounds the memory.** An offset that has no majority after 10 to 20 s is forgotten. Its range has switched by then.
- **An own vote takes its log position at the append.** It took it at the poll. With the sync started before the polls, the first range's
  `Execute` record would have moved every other range's vote to the next batch.

## Gains

[One wake-up per cycle](one-wake-up.md) has the 45-node figures. The votes gain little by themselves, as the prototype had shown: 19.6 cores
with the old loop at 3 ms. They are what lets a cycle last 6 ms at the same latency.

Prefetching and chunks were measured together, on ten nodes of a busy machine, with `perf record` over 8 s of the opening. The figures are
the CPU time of a crate as a multiple of that of `kv`, which did not change; one run each.

| Build | `consensus` | `node` | `control` | Allocator | Sum |
|---|---|---|---|---|---|
| Streams | 1.02 | 1.49 | 0.14 | 0.94 | 3.59 |
| With the prefetching passes, and payloads in chunks of 4 KiB | 0.71 | 1.48 | 0.06 | 0.81 | 3.06 |

That is about 4% of a node, which single profiles of a busy machine do not establish. Payloads as slices of their frame were not built: one retained command would keep up to 512 KiB allocated,
whereas it keeps a chunk of 4 KiB. The largest remaining symbol of `consensus` is the table of blocked keys, at about 1% of a node.
A sorted queue would avoid its cache misses, and be quadratic in a bulk load.

## What went wrong

- The first version lost wake-ups. An answer that waited for the *next* sync got no flush, and votes that reached a replica before its
  stream knew the members were never followed by a poll. A reader found both; the tick had hidden them.
- Four simulator tests failed as soon as the random draws shifted. Each had passed by the luck of seed 0, and three had a real cause:

| Test | Failed seeds of 6, before | Cause | Of 8, after |
|---|---|---|---|
| A slow member votes again when a majority needs it | 2 with streams, 3 without | The member needed an image to accept the closing, and the image discarded the proposal. The switch waited 2 s for a takeover. | 0 |
| A returning majority excludes no member | 2 with streams | An isolated node suspects its peers one by one, and sealed while it still counted a majority. | 0 |
| Goodput at three times the capacity | 1, at 71 to 88% | A cycle took 2,048 requests of 200 µs each. Cycles of 400 ms alternated with idle ones, and once looked like a failure. Limiting a cycle by the measured cost gives 104 to 112%. | 0 |
| A move redirects no request | 5 with streams, 4 without | A random follow-up read reached the learner. A reviewer found that the test had also stopped reaching its case. | |

## Left alone

`Range` still spans many files that share its data. Slack, the anticipated seal and `SubmitEarly` were not measured by themselves.
