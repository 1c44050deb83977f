# Splitting the server into crates

`server` had 23,471 lines and took 119 s to compile, so an edit of one Redis command recompiled the transport.

The design named six crates. They had a cycle: the transport needs the settings, TLS, the fault rules, the clock and the descriptor
budget, and the runtime needs the transport. Those went into a seventh crate, `platform`. `server` keeps only the start-up and the
signals. `local_cluster` needs only `platform`, so it and `bench` no longer wait for any client protocol.

Three small things crossed the new borders the wrong way, and moved down: the gRPC refusal of a client without TLS (to `frontend`, whose
listener sends it), `ServerError` and `CORE_TIMEOUT` (to `runtime`). The protocols' tests use a node that answers nothing, which is now
the feature `test-support`.

## The clocks

`node/src/clock/` cannot be one layer: `Links` owns the protocol clock and the second clock, and the wall clock reads `Links`.

| Option | Result |
|---|---|
| A trait through which the wall clock reads the peers | One implementation, and a change of logic inside a move. Not done. |
| Leave two clocks in `network/` | The clocks stay scattered. |
| Each file of `clock/` counts as a top-level module in `module_graph.rs` | Chosen. The graph has the same nodes as before, and two more. |

## What failed

The move was landed after Clippy only, to unblock eight branches, and broke two tests, one of them for 20 minutes. The recorded formats compare JSON,
which has the renamed variants' names. `ClockSource::new` had become a crate-wide method of another module's type.

The counter `watched_node_silent` keeps its name, because the metrics show it.
