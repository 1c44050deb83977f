# Watches

The node that a client calls is the watch's *gateway*. It subscribes to one replica of each range, its *source*, in its own region if possible.
No node stores anything for a watch, and one rule recovers from every failure: **subscribe again from the position that the client was given.**
The guide has the guarantees. Paths start at `crates/`.

| Code | Job |
|---|---|
| `node/src/watches/source/` | Confirms subscriptions, scans what they lack, and sends changes and progress |
| `node/src/watches/gateway/` | Each watch's positions and queue, the choice of sources, and the polls |
| `node/src/watches/cursor.rs`, `kv/src/store/watch_clock.rs` | Cursors |
| `kv/src/store/change_scan.rs`, `node/src/state_events.rs` | Changed records, and executed changes |
| `runtime/src/watches.rs`, `grpc/src/watch.rs` | One poll of the core for each response that the stream has room for |
| `client/src/watch.rs` | Resumption through other nodes |

## Positions

Every key record has a *stamp*: the [horizon](protocol.md) of the command that wrote it. Each replica knows a *floor*, which no command that it has yet to execute is below.
A *position* is such a floor, at a time when the watcher had every executed change. So whatever the watcher lacks has at least that stamp, on every replica and in every part of a later split.
Catch-up and incremental backups rest on the same rule. A transaction's write gets the stamp of the `Settle` that drains it, so no position passes a queued one.

## A subscription

1. **Confirm.** The source makes a linearizable read of its replica. That then has every change that any replica had sent, so no key goes back.
2. **Scan.** It reads the live store in key order, in slices, and sends the records from the position on. Without a position it sends the present keys.
3. **Follow.** It sends each executed change of the keys that the scan has passed. It drops those of other keys, whose records the scan will find.

A scan thus needs no copy of the store and no backlog. Before each slice it checks that no purge has removed a tombstone from the position on; otherwise the cursor has expired.
Scans take about a tenth of the core thread. The gateway grants their bytes, and only after every range has given a position, so that each event follows a cursor.
All items wait for the sync of the state that they show.

| Event | Effect |
|---|---|
| A switch | None. The closing reports its changes. |
| A split | The parts inherit the subscription. |
| The replica moves, is replaced by a snapshot, stops voting, or lacks a majority for 2 s | The subscription ends. The gateway tries the nearest replica for 1 s, and then each in turn. |
| A lost message, a suspected source, or 2 s of silence | The *session* between the two nodes ends, with all its subscriptions. |
| Keys without a source for `request_timeout_ms` | The watch fails as unavailable, because the gateway may be the isolated node. |
| The gateway's queues exceed `max_watch_buffer_bytes` | It discards those of at least the mean size, and ends their subscriptions until the next poll. |
| A session has a quarter of that size unacknowledged | The source ends the subscriptions of the watches whose changes it drops. |

Items take effect only when a poll takes them from the queue, so a queue can be discarded at any time. A source scans the oldest positions first, so a watcher that is always too slow still gets every key in turn.
Sessions cross the overlay and open no further link. Changes use the bulk channel. A range without a subscription records no change.

A watch that has moved to another region's replica stays there until that subscription ends, because a return would skip versions.

## Cursors

A cursor has hashes of the cluster and of the watched keys, runs of positions by key, and a checksum. That of one key also has its version. An earlier position only repeats states, so neighbors
within up to 32 s are merged into their minimum. While a catch-up has more than four runs, the previous small cursor stays in use for up to a minute.
A first listing starts with the minimum of all positions, and advances those of the keys that it has not reached.

Two things keep the positions of all ranges that close:

- **Sources request horizons:** every 2 s until the position covers the changes that they have sent, and every 10 s for an idle range of a watch on several ranges. An idle watch within one range causes no command.
- **Positions are times of the range's *watch clock*.** A horizon skips the idle time before a restart, so cold ranges lag by different durations. The clock adds a replicated offset, which the coordinator raises for future horizons only.
  It keeps eight steps, so each earlier time maps back to its horizon or an earlier one. A wrong wall clock can only lengthen cursors.

A position that is later than a confirmed replica's horizon shows that the whole cluster has returned to older disks, and is an error. That is undetected once the horizon has passed the position again.

## Tests

The simulator's family `watches` adds watchers to the scenarios of nine other families. They pause, change nodes and return to earlier cursors.

| Promise | Check |
|---|---|
| Real states | Outside runs with transactions, each event is a read in the history. |
| No key goes back | No event precedes one that any watcher had been sent before the call. |
| No silent miss | A call that has caught up has all those states. After the faults, each watcher equals the store. |
| Every version while it keeps up | A version is skipped only after the gateway has counted a new subscription. |
| No needless error | A cursor expires only in a run with a purge or a compaction. |

`simulator/tests/regressions/watches.rs` scripts known failures of other systems, and `simulator/mutants/watches.toml` breaks each rule above.

## Measurements

Five nodes with the Delmora delays on a 32-core machine that had other load, with the writes of `delmora-day`'s opening: 150,000/s on 600,000 keys in 100 ranges.
About 110,000/s of them change a key. Runs of 7 s alternate. One node is the gateway and the source of the whole feed.

    cargo run --release -p epochkv-client --example watch_speed -- --feed --region sydney    # beside `epochkv bench`

| Target | Result |
|---|---|
| A feed of all keys keeps up with 150,000 writes/s, and adds at most 10% to the cores | It never fell behind. 4.73, 5.06 and 4.79 cores without it; 4.83, 4.96 and 5.20 with it: 3% more |
| An event follows the acknowledgement within 150 ms at p99 | At most 26 ms in the writer's region, and 83 ms for the worst pair of regions (three of the five watched) |
| 10,000 idle watches on one node | At a ninth of the peak, 1.24, 1.38 and 1.27 cores without them; 1.26, 1.36 and 1.29 with them. They took at most 255 MiB. |
| A cursor's size with 2,000 ranges | 35 characters, also after a restart with a different idle time in each range |

With 45 nodes at the full peak the feed kept up too, but that machine was too loaded to measure cores or delays.
