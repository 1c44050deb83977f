# Testing

| Layer | Command | Finds |
|---|---|---|
| Unit, process and fixed-seed tests | `cargo test --workspace` | Regressions, in a few minutes on 2 cores |
| Scripted interleavings | `cargo test -p epochkv-consensus --test integration interactions::` | Changes in what a replica sends and executes after each message |
| Simulator | `.ci/suites/simulator` | Violations of the promises under the whole fault model |
| Process faults (guarantees.md) | `.ci/suites/faults` | Violations that need real processes, sockets and files |
| Upgrades | `.ci/suites/upgrade` | Incompatibilities with release 0.3.0, whose executable it builds from the history, and with the recorded data of every release |
| Backups | `.ci/suites/backups` | Faults with a real S3 server, SeaweedFS, and errors in the timer and in the procedure that undoes a deploy |
| Platforms | `.ci/suites/platforms` | Errors in the Kubernetes manifests, and calls of a generated Node.js client that fail in a rolling restart |
| Mutation suite | `.ci/suites/mutants` | Bugs that the simulator would miss |
| [Model check](model-check.md) | `.ci/suites/model-check` | Unsafe orders of events in small scenarios, exhaustively |
| [Independent audit](audit.md) | `.ci/suites/audit` | Violations that the store's own clients and checker would miss |
| Known issues | `.ci/suites/known-issues` | Nothing new: each script shows one open bug, as an expected failure. Other open bugs have a Rust test with `should_panic`. One script needs the executable that `.ci/setup/upgrade` builds. |

Most crates have one executable of integration tests, whose modules `tests/main.rs` lists. Its tests run concurrently, so each
process test starts its own cluster, with `crates/test_support`. To select tests, give a part of their path:

    cargo test -p epochkv --test integration cli::backup

## CI

| Command | Runs |
|---|---|
| `.ci/run` | The lints, `cargo test --workspace`, every fault test, the simulator, the model check, and the suites that use outside clients |
| `.ci/extended` | Both mutation suites, the installation, and the known-issue scripts that accept either outcome |
| `.ci/run STAGE...` | The named stages of either script and their prerequisites, such as `.ci/run lint faults` |

Both install what they need. They require Python 3.11, Node.js 20, a C compiler, `apt-get`, `micromamba`, and root or user namespaces.
Each stage writes `target/ci/STAGE.log`. A run ends with the output of the failed stages, and a table of each stage's wall and CPU time.
No test is retried.

`.ci/Makefile` defines the stages and their order. A stage that starts nodes is *timed*: its tests have timeouts.

| Resource | Rule |
|---|---|
| CPUs | Each timed stage has a fixed CPU set. Compilers, seeds and the model check are moved off that set while the stage runs. |
| Ports and processes | Each timed stage has its own network and PID namespaces, with only the loopback interface. |
| Disk | Timed stages start after the large builds are on disk. `test` and `faults` saturate the disk, so the other timed stages wait for `faults`. |
| Fewer than 32 CPUs | One stage runs at a time, on all CPUs. |

To add a suite, put its tests in `.ci/suites/NAME`, and its installation and lints in `.ci/setup/NAME`. Then list it in `.ci/Makefile`.
A suite that is started directly runs its setup script first, and most need `cargo build --release`.

## The simulator

`crates/simulator` runs the production node, storage recovery and configuration log of 5 to 10 machines on one thread, in
simulated time, over an in-memory file system. A seed and a commit determine a run completely.

    cargo run --profile simulation -p epochkv-simulator -- --seeds 0..100000 --counters
    cargo run --profile simulation -p epochkv-simulator -- --seed 42 --trace
    cargo run --profile simulation -p epochkv-simulator -- --family damage-split --seeds 0..3000

The `simulation` profile is optimized, with debug assertions and overflow checks. `--counters` prints how often each branch and
each fault ran. `--trace` prints every fault, request, response and change of a replica.

A seed chooses the cluster's shape (1, 3 or 5 replicas), the delays, the settings and a random subset of the faults and operations.
It often lowers limits such as `max_log_bytes`, so that a run of 8 to 24 simulated seconds reaches them. Clients use 1 to 12 busy keys,
and up to 32 that are written once, so that no later write repairs a replica that has lost them.
They retry writes through other nodes with the same request ID, resolve IDs, and follow an answer at once by a read elsewhere.

The last complete run of fresh seeds was `--seeds 300000000..300020000` in each of the ten families, at commit `59dbd65`, which lacks the last fixes of 0.3.0. One of the 200,000 failed:
seed 300011064 of `oldest-upgrade` stalled by [an error of the simulator](../bugs/tests/simulator-recounts-repaired-damage.md), and passes with its fix. None lost a write, gave a wrong answer or made replicas differ.

The journal has [those bugs](../README.md#bugs), [earlier failures](../simulator-findings.md) and [later ones](../verified-bases.md#fresh-seeds), with their causes.

### Seed families

A bug that needs five rare steps can take a million default seeds. A family keeps each seed's cluster and network, and replaces its faults
by those of one pair of mechanisms. CI runs the first 20,000 default seeds, 250 to 1,500 of each family
with transactions, and 3,000 of every other one.

| `--family` | Concentrates on |
|---|---|
| `default` | A random subset of everything |
| `damage-catch-up` | A node catches up by deltas, and then has a damaged log and older copies of its snapshots. |
| `damage-split` | Only one node executes a split before the others stop. It then loses a file, and often a second node is emptied. |
| `slow-opening` | Slow syncs with openings, seals and leases, in Multi-Paxos |
| `slow-sync` | Slow syncs with switches in every protocol, and links that fail between two frames of a flush |
| `frozen-host` | Leaders that freeze together with the other node of their region |
| `late-commands` | Drains and removals of request IDs whose every step arrives again, up to 10 s later, under wrong clocks |
| `abandoned-moves` | Moves that are refused, interrupted or abandoned late, some in degraded ranges, and the removal of their targets |
| `capacity` | Disks and memory that fill and empty, so that ranges continue without nodes and move their replicas |
| `rollbacks` | One majority commits alone, and all of its members but one then reboot on older disks |
| `oldest-upgrade` | The default scenarios, each with an upgrade from cluster version 4 to 5 on the state of version 1 or 2 |
| `streams` | Ranges that share streams of proposals, while they switch and their links are reset |
| `batches` | The default scenarios, in which half of the writes start a batch |
| `transactions` | The default scenarios, shortened, with [transactions](#transactions-holds-and-deadlines) over several ranges |
| `transaction-faults` | Transactions in the scenarios of the families above |
| `transaction-recovery` | Ranges with different members, origins that fail while they send parts, lost votes, and frequent purges |
| `transaction-order` | Timestamp order with delays and no other fault, which must be strictly serializable |
| `holds` | Holds and keys with deadlines, in the scenarios of those four families |
| `local-reads`, `local-read-transactions` | Local reads with clocks at both ends of their bounds, while epochs close without a reader that is cut off, paused or frozen |
| `local-read-faults` | Local reads in the scenarios of other families, with lost bounds and changes of `reads` |
| `watches` | [Watchers](watches.md#tests) that pause, change nodes and return to earlier cursors, in the scenarios of other families |

With the mutant `outdated-snapshot-is-trusted-in-a-damaged-log`, 113 of 8,282 seeds of `damage-catch-up` fail. With `split-is-forgotten-with-its-parent`,
347 of 2,000 seeds of `damage-split` stall. To add a family, add a variant in `crates/simulator/src/families.rs`.

### Faults

| Class | Faults |
|---|---|
| Network | Delay, lost frames, reset connections, one-way and partial partitions that lose or hold frames |
| Process | Kill at any file operation of a batch, a snapshot or a recovery, or between two sends; pause; handover |
| Machine | Power loss with torn writes and a lost marker, also of all machines; up to a day of downtime |
| CPU | Each input takes time, so a node runs its rules for overload. A fault multiplies that time on one machine. |
| Disk | Slow, stalled, full, almost full, corrupt, emptied, rolled back to an earlier copy |
| File | A flipped bit in, a truncation, the removal or an older copy of one snapshot or segment, on up to five nodes. A snapshot counts against the fault model of its own range only. |
| Read | Half of the starts during the faults have one read that fails or returns a wrong bit. The start may fail, but no replica may suffer. |
| Marker | Stale, foreign, left by a start without the volume, or reverted with the data once the other members hold evidence of that |
| Clock | Skew, drift, wall-clock jumps of up to 20 years on any number of nodes and clients, also at the initialization, a frozen host whose monotonic clock stops in all its containers or virtual machines |
| Sequences | One majority commits alone, then only another remains and their common member loses data; a leader and its second clock lose their links one by one |
| Operator | Pins to each protocol, splits, verifications, add, drain, remove, declare lost; `confirm-disks` only where the [quorum rule](protocol.md#restarts) demands it |
| Upgrade | In 15% of the runs the nodes start with cluster version 4, on the state of version 1, 3 or 4, and are upgraded and sometimes downgraded during the other faults |

Most faults fall into a burst of conflicting operations. Half of the single-node faults wait for a trigger: the node has just
answered a write, taken a step of a switch, sent a snapshot or started to write one.

The faults stay inside the fault model. At most a minority of the replicas has lost data at a time, also by
rollbacks that no node can detect, and under lease reads one host is frozen at a time. The target of a move that loses its copy counts for twice
`failure_timeout_ms`, and while the range's switch is unfinished. In a run without a drain, a target may be emptied in addition to a minority that
the ranges have already left out.

### Checks

| Promise | Check |
|---|---|
| Acknowledged writes survive | Every key is read through every node at the end, as part of the history |
| Linearizable per key | `history_checker` checks every get, scan and write. An undecided search is repeated with up to 100 times the default step limit. |
| At most once | Every write without a result is retried or resolved at the end, and so are some with one. No ID may expire early or execute again in upper case, no duplicate may be refused as full, and new IDs work once the clocks are corrected. |
| Stalled or refused, never wrong | A refused write has no effect in the history. Each request gets exactly one response. |
| Backups | A backup runs throughout the faults, through replicas in any state. Each copy is a read of all its keys in the history, and has the request record of every earlier acknowledged write. For every eighth seed it must also have those that were acknowledged before any of its writes was sent. A tenth of the runs restore the last backup into a new cluster, which must then have the same keys and request records. |
| Snapshots | In a run with transactions, each backup is a [snapshot](snapshots.md), and a read of all keys in the history. It has the records of each transaction on all keys or on none, as does a salvage outside its dependent keys. Each copy follows from the one before and a delta. |
| Salvage | About every 10 s, copies of all directories, or of a random part of them, are salvaged. Each range that is called complete has the request record of every acknowledged write. Each other range shows one history per key. If no disk was lost, all directories together give only complete ranges. Half of the salvages are repeated with one read that fails or has a wrong bit, and with a sector that becomes unreadable, which may leave ranges incomplete. |
| Votes | After every step, each vote that a replica has counted is in a synced record of its voter, and a majority has such records for what it has executed. Every named member has them for what another replica has collected. After the faults, members that are all connected execute each appended command within 3 s. |
| Equal replicas | Each key has one chain of epochs. After a final verification, every replica has the same digest. |
| Removal | A removed node is a member of no current epoch, recorded or not. |
| Recovery | After the faults every node reads and writes, placement settles, every replica votes and unused ones are deleted, each within 60 s. Half of the runs with trusted disks must first do so while a minority stays down. Runs with a data limit do so before the restarts that lift it. |
| Versions | The cluster version does not rise before every member has run the new release, and every member has it at the end. No node sends or logs content above its version. |
| Confined damage | A damaged snapshot changes no replica but those that depend on it. Their copies are unusable in every epoch that the lost ones held. A copy of the directory with up to five damaged files starts and can be salvaged. |
| Bounded memory | Five times a second, the stored and in-flight bytes of each node are within the bound of its settings. A tenth of the runs have limits of at most 400 KB, and puts that would store several megabytes. |
| Bounded links | The first frame between two nodes has a reason in the placement, or they share an epoch at some time. Frames within 1 s of a change of the sender's directory, or of its having no neighbor, are exempt. Three quarters of the seeds narrow the overlay so that they relay, and two scripts have 80 nodes. |
| Foreign boots | A replica is unusable if its epoch names a boot that did not run on its directory. A third of the nodes have 20 boots from before the run. |
| No false alarm | A node with an intact disk never reports damage or a rollback |

The simulator omits sockets, threads, the real file system, the client interfaces, a backup's files, and ranges above a few
megabytes. A third of the seeds divide their executions into [tasks](architecture.md#several-cores). The process tests in
`crates/epochkv/tests` run real nodes.

### Transactions, holds and deadlines

In five families, clients also send bookings that sell out, cancellations, transfers, reads of several keys, and transactions with any operations
and conditions, also on one key or with a used request ID. Single-key requests, batches and scans use the same keys. Clients retry through other nodes,
resolve through any key, and confirm, release or extend holds around their deadlines. An operator removes the request records of one counter only.

| Promise | Check |
|---|---|
| All or none, serializable, at most once, no false "sold out" | At the end, retries and resolves fetch every stored result with its versions. The [transaction checker](transaction-checker.md) then checks its constraints, and searches for one serial order of all operations. |
| Strictly serializable | In `transaction-order` that order must also follow real time across keys, unless a range has switched. |
| No early expiry | Each deadline allows one delete from its time on. The check deducts twice the skew and the drift of 5 s. It is off if over a minority of the clocks was wrong, or after a long downtime of all nodes. |
| Units return once, and no hold leaks | Every key with a deadline is gone within 30 s after the faults, or a hold within 3 s of its deadline in `transaction-order`. If links are delayed while a minority is stopped, a hold that is due then has 3 s from the end of the delays. A last read of all keys must fit the serial order. The winner and the losers of a hold name the same ending. |
| Progress | A transaction on all counters succeeds after the faults, also while a minority stays down. |
| Nothing stays | Within 60 s after the last request, no member has a queue, a retained outcome, a vote, an attempt or a held part. |
| One vote per part, and views equal drains | Assertions in the node |

A search that exceeds 3 million steps leaves its history to the constraints, which [miss a few incorrect orders](transaction-checker.md#what-stays-undecided).
`--counters` shows those as `sim_serial_order_undecided`.

### When a seed fails

1. Run it with its `--family` and `--seed N --trace`. A liveness failure also prints every replica.
2. Fix the product, and add a test to `crates/simulator/tests/regressions/`. Those tests script their faults with
   `Scenario::from_script`, because any change to the code gives a seed another run.

## The mutation suite

`crates/simulator/mutants/` lists plausible bugs as search-and-replace pairs: in the closing rule, the switch, the commit rules,
origin learning, timestamp order, leases, the second clock, catch-up, snapshots, backups, recovery, range supervision, the
configuration log, transactions and expiry. `.ci/setup/mutants` inserts them into a copy under
`target/`, each behind a run-time switch, and builds it once. For each mutant, `.ci/suites/mutants` requires a seed that fails a safety check with it and passes
without it, or else a scripted schedule that gives a wrong answer or fails an assertion. For a mutant marked `is_stall`, such as a
switch that nobody takes over, a cluster that does not recover counts too. A mutant may name the `family` of its seeds. `.ci/suites/mutants NAME` runs one. When the code under a `search` text changes, `cargo test -p epochkv-simulator --bin apply_mutants` fails and names the mutant.

`.ci/suites/store-mutants` does the same with `crates/kv/mutants.toml` and the store's tests of transactions, with `crates/node/mutants.toml` and the tests of recovery, with `crates/storage/mutants.toml` and the tests of increments, and with `crates/resp/mutants.toml` and the tests of a Redis pipeline's order.
The simulator must also catch each of those that names a `family`.
