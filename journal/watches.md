# Watches

**Problem.** A feed that polls an outbox missed 44 of 1,437 events with no fault. A watch must resume on any node, never miss a last state, never go back, and cost a slow reader's node bounded memory.
[The design](../docs/internals/watches.md) describes the result. All figures are from a shared 32-core machine, at load averages of 17 to 100.

## Options

These were decided by reasoning; only the chosen one was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a node without the replica get changes? | Sessions between cores, through the overlay | gRPC between frontends needs client credentials on nodes, opens a link per pair, and escapes both the simulator and injected partitions. |
| What is a position? | The horizon floor, as in a catch-up's delta | An epoch and an executed frontier per range would repeat nothing, but takes about 20 bytes per range on every line, and the log behind it is collected within a second. |
| How is the delta read? | In slices of the live store; scanned keys become live | A clone keeps the replaced pages, and needs a backlog of changes for as long as a slow client takes. |
| What happens to a slow watcher? | The gateway drops its queue, and subscribes again | Credit for live changes at each source would be a second mechanism, and its sum over hundreds of watchers and nine sources has no bound. |
| Are repeated events removed? | Only in the watch of one key, whose cursor has the version | For a prefix that takes a table of recent versions in each client. Requested horizons shorten the repeated time from 10 to 20 s to about 4 s instead. |

## The worst gap: the cursor's size

One node, 2,000 ranges, each written once at another time within 160 s, and then a restart.

| Build | First cursor | Steady cursor |
|---|---|---|
| Positions are horizons | 20,540 characters | 20,482 |
| With the watch clock | 20,452 | 35 |
| Also with the merged first cursor, and advancing positions of unlisted keys | 35 | 35 |

A horizon never advances by more than the time that a running process has seen, so a restart freezes each idle range's lag. Merging such positions into their minimum would repeat hours of changes, or expire the cursor at once.
The expiry time of request IDs is close to Unix time too, but its offset can fall after a backward jump, and it has no history. Hence the separate, replicated clock whose offset only rises.

**Wrong guess.** The first attempt to show the gap gave 35 characters without the clock. Its writes had generated request IDs, whose records keep a horizon advancing until they expire. Permanent IDs showed it.

## Cost

| Load | Cores without | Cores with |
|---|---|---|
| Five nodes, 150,000 writes/s; a feed of all keys | 4.73, 5.06, 4.79 | 4.83, 4.96, 5.20 |
| Five nodes, a ninth of the peak; a feed of all keys | 1.36, 1.42, 1.43 | 1.84, 1.42, 1.33 |
| The same; 10,000 idle watches | 1.24, 1.38, 1.27 | 1.26, 1.36, 1.29 |
| The same, one earlier run | 1.43 | 1.57 |
| 45 nodes at the full peak; a feed of all keys | 5.7, 8.5, 7.3 | 9.6, 8.5, 8.3 |

The 1.84 is unexplained, and did not recur. The 45 nodes got about half of the cores that they need, and failed requests with and without the feed, so that row measures nothing. There one feed had not listed its 600,000 keys after 6 s.
The other two got every probe's event without falling behind, at a p99 of 289 to 473 ms.

Delay of the event after the acknowledgement at 150,000 writes/s, p99 in ms:

| Watcher | Write in Virginia | Frankfurt | Singapore | São Paulo | Sydney |
|---|---|---|---|---|---|
| Virginia | 22 | 7 | 0 | 0 | 0 |
| Sydney | 75 | 0 | 67 | 0 | 20 |
| São Paulo | 83 | 18 | 28 | 26 | 0 |

A 0 means that the event came first.

## Checks

The simulator catches each of the 15 mutants: 13 within 150 seeds of the family `watches`, and two only by scripts. Of 2,500 seeds, three failed, all by errors of the checks:

- Seed 1928 reported a cursor that expired without a purge. The monitor had missed the purge's short epoch. The check now uses a counter of the nodes.
- Seeds 863 and 1408 required a hold to expire within 3 s, although delays and the stop of a minority at the end of the load left its range without a majority. In 863 the ranges had sealed under load,
  and the checker now drops that bound, and only that, after such a seal. In 1408 only the configuration log had sealed, so a deadline just after the load could still give that false alarm. [The review](review-of-watches-and-backups.md) replaced this change.

A mutant that applies a new offset to earlier horizons survived 300 seeds, because its window is one horizon wide; the clock's property test covers that rule. No model check covers watches.
