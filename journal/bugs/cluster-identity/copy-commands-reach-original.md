# Commands for a copy of a cluster executed on the original

An independent test of the clients, by a model, found it. A copy of the data directories ran with its own `cluster_name` and ports. With only the
copy's endpoints, `reserve` and `del` changed the original, and `declare-lost --force` fenced the original's nodes.

**Cause.** The copy has the original's `cluster_id`, and lists a node's original address until its configuration log records the new one. The Rust
client and the dashboard call the listed addresses, and a node compared only the ID. Separately, only the data commands used the ID in
`cluster.json`, so `import` with a stale file wrote to the cluster that had reused its ports.

**Fix.** `GetDirectory` returns `cluster_name`. The endpoints decide it together with the ID, every call carries it, and a node with another name
refuses. `AdminClient::get_options` includes both, so the clients of the bulk commands and the benchmark inherit them. The dashboard sends its node's
name. Every command that reads its endpoints from `cluster.json` uses the ID there.

**Failed attempts.** None. Nodes and clients of 0.2.0 lack the name, so the bug remains where one takes part.
`previous_command_line_of_a_copy_does_not_write_to_the_original` is its expected failure.

**Cost.** One header per call. A client with `cluster_id` and without `cluster_name` now asks its endpoints too: one round trip, or up to 1 s if a majority
of them is silent. If all nodes get a new `cluster_name`, running Rust clients need a restart.

**Tests.** `commands_for_a_copy_do_not_execute_on_the_original` and `admin_commands_use_the_cluster_id_of_the_cluster_file` in
`crates/epochkv/tests/cli/cluster_identity.rs`.

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `commands_for_a_copy_do_not_execute_on_the_original`
- Cost of the fix: One header per call, and a round trip for a client that has only `cluster_id`
