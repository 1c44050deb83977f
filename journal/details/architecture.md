# Architecture

## Crates

| Crate | Job |
|---|---|
| `types` | The plain values that nodes and clients share: identifiers, epochs, the node list and the routes. |
| `api` | The typed messages between clients and nodes: operator commands, queries, statuses and refusals. |
| `consensus` | The three protocols, reads and the switch, over opaque payloads. See [protocol.md](protocol.md). |
| `kv` | Commands, results, the queues of transactions, deadlines and the packed, copy-on-write key-value state. |
| `control` | The configuration log's state machine, [placement](placement.md) and the [policy](policy.md). |
| `storage` | The write-ahead log and snapshot files, over a file-system trait. See [storage.md](storage.md). |
| `node` | The I/O-free node: ranges, links, routing, catch-up and recovery. |
| `client` | The protobuf contract and the Rust client. |
| `platform` | A node's configuration file, credentials, system clocks and resource limits. |
| `transport` | The TCP and UDP connections between nodes. See [network.md](network.md). |
| `runtime` | The threads that drive the node, and connect it to the transport and the disk. |
| `frontend` | What the client protocols share: listeners, connection limits, threads and the node's health. |
| `grpc`, `resp`, `http` | The client protocols: gRPC; Redis; health checks, metrics and the dashboard. None depends on another. |
| `server` | A node's process: start-up, signals and the handover. |
| `history_checker` | The checkers of linearizability and of [transactions](transaction-checker.md). It shares no logic with `kv`. |
| `simulator` | Seeded, deterministic cluster simulation. See [testing.md](testing.md). |
| `model_check` | Exhaustive search of small scenarios. See [model-check.md](model-check.md). |
| `local_cluster` | Starts node processes, initializes a cluster and injects faults. |
| `bulk_data` | Import, export, backup and restore. |
| `bench` | Workloads, the load generator and reports. |
| `epochkv` | The command line. |

The first seven are deterministic: time, randomness and I/O are inputs. The server and the simulator drive the same `Node`.

`client` depends only on `api`, and on `kv` for commands and results; `client/tests/dependencies.rs` enforces that. The admin service
takes an `OperatorCommand`, which a node converts to the configuration log's `ConfigCommand`. The reports of ranges and nodes exist
only in the latter, so no caller can send one.

## A node

The core runs in cycles, so all ranges share one log batch, with its [two syncs](storage.md#write-ahead-log), and one frame per peer. An idle node starts a cycle for each input, and sends
its frames at once. A busy node runs one cycle per `flush_interval_us`, and sleeps in between:

1. It reads the clients and the peers, and gives the new log records to the log thread (`Node::start_sync`).
2. It executes and answers while they are synced (`Node::advance`).
3. When the sync has ended, it runs a *pass*: it reads its input again and answers, but starts no sync (`Node::flush_early`).
4. It sends each peer one frame with its proposals and votes (`Node::take_frames`).

The frames wait for at most half of the interval, and not at all while the syncs usually take longer. The votes then
[leave in a later cycle](protocol.md#syncs), so a slow disk delays nothing else. A node that holds or confirms leases runs further
passes between its cycles. Under load they are an eighth of the interval apart.
Between near nodes without a steady write load, no pause follows a cycle that only echoes or serves one client's read.

The main thread runs both the frontends and the core, so a request and its answer wake no other thread. Another thread writes snapshots
from copy-on-write clones. Under load, [further threads](#several-cores) take work from the main thread.

All data is in memory. Liveness, leases and clock promises are per pair of nodes, so an idle range costs no message. A node has
few peers, each with one connection for votes and one for state transfer. Between regions, a busy
connection for votes sends its frames as [datagrams with error correction](network.md).

## Several cores

A node has one deterministic core, one log and one link per peer, whatever its core count. So nothing on disk or on the wire depends on that
count, and it may change at any restart. These threads start only when the load needs them. Paths start at `crates/`.

| Thread | Work | At most | Where |
|---|---|---|---|
| `core` | The cycles | 1 | `runtime/src/core_driver.rs` |
| `executor` | Commands and gets on the state machines | Half of the cores, and 4 | `node/src/execution/parallel.rs`, `runtime/src/executors.rs` |
| `transport` | The peer sockets, with their encryption and checksums | 1, from 3 cores | `runtime/src/peer_sockets.rs` |
| `prefaulter` | The page faults of a growing heap, during sustained writes | 1, from 4 cores | `runtime/src/memory_prefaulter.rs` |
| `frontend` | gRPC and Redis connections | Half of the cores, with the main thread | `frontend/src/threads.rs` |
| `script`, `long-script` | [Lua scripts](redis-scripts.md) | 2 and 1, from the first script | `resp/src/scripts/executor.rs` |

The first four take their work when the process has used 55% of a core for 100 ms, and return it after 2 s below 40%. The short cycles of a
client that waits for each answer do not count. They also take it if the frontends delay a cycle by 50 ms, or if the node must wait for a
stalled disk, so that neither blocks the other. A frontend thread is added while the others use over 60% each, and open connections then move to
it. It stays, asleep, when the load has gone. One connection never uses more than one thread.

A flush lends the state machines of its ranges to `ExecutionTask`s, and the core continues with the next cycle's input. The first use of a
lent state machine waits for its task, or runs it. So the node behaves the same whichever thread runs a task, and the simulator needs no
threads to cover them. A range with a scan, and the configuration log, execute on the core thread.

Consensus, routing and the encoding of the log stay on the core thread, which therefore limits a node.
Beyond that, add nodes; several can share a large machine.

## The parts of a node

`Node` owns its parts and calls them in order. Each part has private state, and none calls a part above it. It returns what it has
found, or leaves it in the context's `Events`. So a function's parameters show all the state that it may touch. Paths start at
`crates/node/src/`.

| Part | It owns | It is given | Where |
|---|---|---|---|
| `Node` | The parts, the timer, and the messages and logs of adjacent epochs | Requests, frames, the time and finished syncs | `node/` |
| `Watches` | The queues of its clients' [watches](watches.md), and the subscriptions to its replicas | Requests, replicas, context | `watches/` |
| `Expiry` | The timer of [deadlines](expiry.md), and the steps of requests on holds | Requests, replicas, context | `expiry/` |
| `Transactions` | The [attempts](transactions.md) of this node's transactions, the parts that wait for their stamps, and the [views](transaction-settlement.md) of the queues | Requests, replicas, context | `transactions/` |
| `RequestRouter` | The unanswered requests and their memory budgets | Replicas, context | `requests/` |
| `ConfigurationClient` | The fetches of the directory, the epochs to record, and the timers of the configuration log's leader | Replicas, context | `configuration/` |
| `CatchUps`, `Donor` | The incoming and the queued snapshots | Replicas, context | `transfer/` |
| `Checkpointer` | The snapshot files | Replicas, context | `durability/` |
| `FailureDetector` | The gaps and reported silences of the peers, the monitored nodes, and this node's stalls | Context | `detection/` |
| `RangeTable` | The replicas, each with its `Role` | Context | `range/` |
| `NodeContext` | The settings, the time, the metadata and the directory, which the parts read through getters; `Links`, `Backoff`, the log's open batch, the outputs and `Events` | | `context.rs` |
| `ProposalStreams` | The [streams of proposals](protocol.md#votes-per-stream) with their votes, and the reads that wait for the links | Links | `proposal_streams/` |
| `Links` | Each peer's two channels, its liveness and gossip, and the clocks of promises and leases | The time | `network/` |

Frames, log records and snapshots are plain data in `format/`, below every part. The test `module_graph` fails if the top-level modules
import each other in a cycle, or if one adds a public method to another's type.

| Term | Meaning |
|---|---|
| Request ID | The client's identity of a write. It is replicated, and makes a retry safe. |
| Tag | A client's number for one request on one stream. |
| Call ID | The runtime's number for a request that it gives to the node. |
| Request number | The node's number for an unanswered request. It travels in proposals and forwards, and repeats after a restart. |
| Link | All that two nodes exchange. It has two reliable channels, each on a connection of the transport. |
| Snapshot | A replica as a sequence of parts, in a file or on its way to a follower. |
| Trust level | The evidence that a disk has lost nothing. The JSON status calls it `label`. |
| Transition | What a closing does to the state besides executing commands: a verification, a compaction or a purge. |

## Health

Once per second, `frontend/src/health/` applies its rules to the node's totals, and the log, `/readyz`, the metrics and the node's status show
the result. `client/src/diagnosis.rs` compares the statuses of all nodes, for `cluster status` and the dashboard. `api/src/health.rs`
defines each kind of problem, with its severity and its advice.

## Many ranges

The work of a message, a flush or a tick does not grow with the count of ranges.

| Work | How it is bounded | Where, in `crates/` |
|---|---|---|
| Status and limits | The table keeps running totals, and recounts only the replicas that changed. | `node/src/range/totals.rs` |
| A link reset or a peer's return | It is recorded once. A replica applies a reset before its next use, and a return at its next visit. | `node/src/range/table.rs` |
| Supervision | A range with a request is visited at the next tick. The others are visited in rounds, in an order that differs by node. | `node/src/range/visits.rs` |
| Switches without a waiting request | A node starts at most 3,200 per second and has at most 512 unfinished. The rate falls as the cycles of the node or a peer lengthen. | `node/src/background_budget.rs` |
| Switches with a waiting request | While a node has 1,024 unfinished switches, further ranges wait in their order. Both limits fall under overload. | `node/src/background_budget.rs`, `node/src/backoff.rs` |
| Catch-up | A follower awaits at most 1,024 snapshots, besides those of ranges with a request. | `node/src/transfer/` |
| Directories and lists of ranges | They are read and sent in pages. | `types/src/directory.rs`, `runtime/src/listings.rs` |
| A message above 4 MiB | It travels in fragments. | `node/src/network/reliable_channel.rs` |

## One write

Paths start at `crates/`.

| Step | Where |
|---|---|
| A frontend decodes the request and queues it for the core thread. | `frontend/src/`, `runtime/src/handle.rs` |
| The node admits it, and submits it to its replica or forwards it to the nearest one. | `node/src/admission/`, `node/src/requests/routing.rs`, `node/src/requests/submission.rs`, `node/src/range/commands.rs` |
| The proposer appends it to its lane, and sends it to the members. | `consensus/src/voter/mod.rs`, `node/src/range/host.rs` |
| Each member hands it to the replica of its epoch. | `node/src/node/inbound.rs`, `node/src/node/epochs.rs` |
| The flush gives the records to the log thread, and the first poll after their sync sends the votes. | `node/src/node/mod.rs`, `runtime/src/log_writer.rs`, `consensus/src/voter/own_votes.rs` |
| The protocol finds it ready. | `consensus/src/multi_paxos.rs`, `consensus/src/leaderless/` |
| Each replica applies it, and the origin answers. | `node/src/execution/`, `kv/src/store/execution.rs`, `node/src/requests/responses.rs` |

## One switch

| Step | Where |
|---|---|
| The node's 100 ms timer visits the ranges that are not idle, [those with requests first](#many-ranges). | `node/src/node/tick.rs` |
| Any member reacts to a failure. Otherwise the coordinator follows an approved change or the policy. | `node/src/range/supervisor.rs`, `node/src/range/coordinator.rs`, `node/src/range/planned_changes.rs` |
| The members seal and report. In a planned switch they end their lanes instead, and each computes the closing. | `consensus/src/epoch/switch.rs`, `consensus/src/epoch/cutover.rs`, `node/src/range/cutover.rs` |
| The sealer computes the closing and its successors, and the members choose it. | `consensus/src/epoch/closing.rs`, `node/src/range/successors.rs` |
| Each replica logs and executes the closing, opens the successors and restarts its waiting requests. | `node/src/node/epochs.rs`, `node/src/range/lifecycle.rs`, `node/src/range/role.rs` |
| The coordinator records the new epoch in the [configuration log](placement.md). | `node/src/configuration/recording.rs` |
