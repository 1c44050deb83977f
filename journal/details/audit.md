# Independent audit

`audit/` is a client and a checker in Python, written from the documentation and the `.proto` file. It shares no code with the
store, its client libraries or its history checker. It records what clients send and receive while nodes fail, and checks that
record against the promises below.

    .ci/suites/audit                         # about 4 minutes; needs target/release/epochkv and Python 3.11
    .ci/suites/audit --seed 7 --rounds 5

| Option | Meaning |
|---|---|
| `--seed N` | Selects the requests and the faults. Timing is not reproducible. With an odd seed, the nodes start and end their core, executor and transport threads every 700 ms, `overlay_width=1` makes them relay requests, and leaders use `reads = "lease"`. An even seed has the default settings. |
| `--rounds N` | Repetitions of every fault; default 1 |
| `--nodes N` | Default 10. From 20, a region's requests can take two hops. |
| `--topology NAME`, `--set KEY=VALUE` | As for `epochkv dev` |
| `--endpoints HOST:GRPC_PORT[/REDIS_PORT],...` | Uses a running cluster for `--duration-s` seconds, and injects no fault. It runs no import, backup or removal of request IDs. |
| `--check FILE` | Only checks a recorded history |

The exit status is 0 only if every check passes. A failed run keeps `history.jsonl`, `commands.log` and the nodes' directories in
`target/audit/`. If an exception ends the run, the history has the attempts in flight as unknown. It lacks the final resolves, so
`--check` then reports `unresolved-id`.

With `--endpoints` the faults are yours to inject. Every listed node must run at the start, and the cluster must be healthy within
90 s of the end. The audit writes under a new prefix `audit-XXXXXXXX/`, splits and pins the ranges there, and removes nothing, so
use a test cluster. It speaks neither TLS nor tokens. All times come from the one client process.

## A run

Ten nodes in five regions each get ten clients, a reader and a scanner. The clients use unary gRPC calls, batches on the `Execute`
stream, and Redis commands and pipelines. They read, put and delete with every condition, book and increment. A write without a
result is retried or resolved through another node and interface, or abandoned. A tenth of the values have 1,400 bytes to 1 MB, and
every byte of them is compared. One client per node sends only to twelve ranges that are pinned to timestamp order, so that each stream of proposals spans several ranges.

| Source | Events |
|---|---|
| Processes | SIGKILL of 1 to 5 nodes, of two regions and of all nodes; SIGTERM; a pause of one region and of three; pauses of 30 ms to 1 s; kills, stops and pauses that overlap |
| Disks | Emptied data directories; a directory replaced by an older copy; syncs of 20 to 1,200 ms; SIGKILL of all nodes while records wait behind slow syncs; the same with stalled syncs in three regions, which then restart without the others |
| Network | Isolation of one region and of two; one-way cuts; round trips changed to 1 to 600 ms; 0.5 to 25% packet loss |
| Leaders | A leader, which has a lease with an odd seed, is isolated, once while it runs and once with a pause. Each write of its successor is then read through it. |
| An operator, concurrently | Pins to each protocol and leader, splits, and drains. A drained node is added again before another is drained. Removals of request IDs that are 10 s old. |
| Bulk data, concurrently | Imports of 25,000 records at the full rate, and backups, also from an isolated region |
| The policy | One range's traffic is in turn spread, on one hot key, and from one region. The run continues until the policy has switched by itself and all three protocols have run. |

At the end it resolves every request ID, repeats 3,000 writes, reads every key from every region, and runs `cluster verify`.
It restores each backup into a new cluster and reads that. It prints the nodes' event counts, and fails unless [datagrams](network.md) were
sent, rebuilt, retransmitted and given up for TCP, a removal completed, streams started, and nodes were busy enough to cycle on their grid.
With an odd seed, executor tasks and relayed requests are required too.

## Promises

| Promise | Check | Reported as |
|---|---|---|
| An acknowledged write survives the loss of a minority, and SIGKILL of all nodes | Every result equals its ID's stored result at the end. The final reads fit the last state. | `result-changed`, `version-reused`, `real-time-order` |
| Reads and writes are linearizable per key, across switches | The applied writes are replayed in version order on a sequential model. Every other reply must fit a state of that replay, in real-time order. | `real-time-order`, `wrong-result` |
| The same for writes without request IDs | A zone test on distinct values, which uses no version | The same |
| A write takes effect at most once | Each version of a present key belongs to exactly one ID. | `unexplained-change`, `wrong-result` |
| A duplicate gets the original result, through any node and interface | All replies for an ID agree. | `result-changed` |
| A refused attempt has no effect | An ID with only refused attempts must resolve as cancelled. No write is visible before its first other attempt. | `refused-write-executed`, `real-time-order` |
| No wrong answer during a switch or without a majority | Clients stay with paused and isolated nodes, and all their replies are checked. | Any |
| `resolve` returns the stored result or cancels permanently | Resolves race with attempts in flight, and cancelled writes are sent again. | `result-changed` |
| An ID is remembered for its lifetime, and does not execute again after it | IDs that end in `/20` are repeated throughout the run. | `expired-early`, `result-changed` |
| A removed ID with a lifetime never executes again, and is never resolved as cancelled. A removal reaches no later ID. | Increments from long before, just before and after each removal are repeated and resolved. | `unexplained-change`, `result-changed`, `expired-early` |
| A node without a replica gives the same answers, also through relays | Every client stays with one node, which lacks the replicas of about half of the ranges. A relayed write that is refused must have had no effect. | Any |
| The same ID with another operation is an error | Some IDs are reused on purpose. | `id-mismatch` |
| Conditions and bounds hold; a counter is never oversold | The model evaluates them. | `wrong-result` |
| A version rises by 1 per change, also across a delete | Only an absent key's version may rise without a write. | `version-reused`, `unexplained-change` |
| A scan is in byte order, and linearizable per key | Each paged scan is a read of every key in its interval, absent ones included. | As a read, or an exception |
| Pipelined Redis commands on one key run in order | Each takes effect after the one before it. | `pipeline-order` |
| `Execute` answers a request once; Redis errors have documented codes | The clients accept nothing else. | An exception |
| An emptied or rolled-back node catches up before it answers | Its clients keep sending. | Any |
| Three of five replicas serve | With two regions killed, new requests get results within 90 s. This assumes one replica per region, so every region keeps an active node. | A timeout |
| A replaced leader answers no read from its lease | Its reads are checked on keys that none of its own writes block. | `real-time-order` |
| A backup holds every write that was acknowledged before it started | Each restored key counts as a read during the backup. | As a read |
| A retry after a restore gets its original result | The last 2,000 writes before each backup are resolved in the restored cluster. | `result-changed` |
| A completed import has stored every record | An export at the end is compared with the files. | An exception |
| No fault of the model stops a node | No node's log has a panic, or an error other than a health problem, even before a restart. | An exception |
| The cluster recovers by itself, and its replicas converge | `cluster status --wait 90s` and `cluster verify` pass. | An exception |

The checker's tests show it rejecting a stale read, a lost write, a double apply, a refused write that took effect and 17 other
histories. They also compare it with an exhaustive search on 1,200 random histories. On a real cluster it reports lost writes
when all disks are rolled back and the markers are removed, which is outside the fault model. It also fails on an executable
with one of the [mutants](testing.md) `lease-outlives-its-grants`, `backup-copies-a-replica-that-is-cut-off`, `own-vote-counts-before-sync`,
`relay-hides-an-open-attempt`, `removed-long-lived-id-executes-again` and `stream-commits-below-a-majority`. The first needs an odd seed.

## Results

At commit `5a85765`, `--seed 141`, `--seed 142` and `--seed 143 --nodes 20` had no violation in 1,597,342 attempts. They ran at the same time on one
shared machine with 32 cores, on a release build without link-time optimization.

## On separate machines

At commit `8f9086d`, `--seed 908 --duration-s 180` with `--endpoints` ran against five separate machines. Its
202,555 attempts had no violation, and the replicas were equal.

| Fault | Count |
|---|---|
| Power loss of 2 machines | 2, one with the markers removed |
| Power loss of all 5 | 4, two with the markers removed |
| Power loss of 1 machine, whose disk was then emptied | 1 |
| Partition | 4: one was one-way, one left no majority, and one ended in a power loss of all machines |
| Pause of 1 node | 1 |

With the same build, local runs of seeds 905 to 907, 909 and 910 with `--rounds 2`, each on one machine with 8 AMD EPYC cores, had no
violation in 864,437 attempts.

## What it does not reach

| Promise | Covered by |
|---|---|
| In a local run: power loss, clock faults, and full or corrupt disks. SIGKILL keeps the page cache. | The [simulator](testing.md); disks also by the process tests |
| Recovery after a reboot, `declare-lost`, and serving without the configuration log | The process tests |
| The stalls after reboots that need an operator | The simulator and the process tests |
| Bounded memory and disk, overload, and a switch with 40,000 commands in flight. Apart from its imports, the audit sends at most a few thousand requests/s. | The process tests |
| Bursts of large values. The audit sends them singly, and does not measure memory. | `.ci/suites/faults majority_stays_bounded`; `cargo test -p epochkv-runtime memory_purger` |
| A plain UUIDv7 is remembered for an hour, and an ID of another form permanently. The audit uses both, but only for minutes. | `cargo test -p epochkv-kv` |
| Generated IDs work under wrong clocks. The audit's writes without IDs use generated ones, but with right clocks. | `cargo test -p epochkv --test integration request_ids::`; the simulator |
| The removal of permanent IDs, and operators' commands that arrive twice or late | The same, with the seed family `late-commands` |
| No lease read without a `host` label, or between nodes that share one. The audit's nodes all have their own. | `cargo test -p epochkv --test integration faults::second_clock`; the seed family `frozen-host` |
| The Rust and Python clients retry a write with the same ID. The audit uses neither. | The process tests; `.ci/suites/python` |
| A Redis command's wait for admission, and its end at a timeout or at shutdown | Unit tests only: `cargo test -p epochkv-runtime submitter` |
| Redis commands that wait behind an `UNAVAILABLE` or `UNKNOWN` on their key are refused. The audit checks only that a refused command has no effect. | Unit tests only: `cargo test -p epochkv-resp refuses_commands_behind` |
| A split at thousands of keys, and the placement of its parts | The power-loss run; `cargo test -p epochkv-kv -p epochkv-control` |
| Rare interleavings inside a switch | The simulator and the [model check](model-check.md) |
| Latency, the 4 s request timeout, the quality of the policy's choices, and no errors during a rolling restart | [Benchmarks](benchmarking.md) and `.ci/suites/operations` |
| Upgrades and mixed releases | `.ci/suites/upgrade` |
| RESP3, Redis `SCAN`, counters without `ONCE`, and equality with Redis's replies | `.ci/suites/redis` |
| TLS, also of datagrams; roles, size limits, exit statuses, file formats and salvage | `cargo test -p epochkv` |
| The modes of credentials and data, the trailer `epochkv-request-id-bin`, `NOT_SERVING` in `Watch` after SIGTERM, and the exit on a second signal | `cargo test -p epochkv --test integration -- runtime:: grpc::` |

`cluster verify` is the store's own comparison. The audit's own evidence of convergence is the final reads, which reach one or two
nodes per region.
