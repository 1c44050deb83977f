# An empty data directory passed for a new node

FA30, known as K18. Found by an independent test of the known limits, by a model, which wrote its scripts.

## How it showed

An emptied node whose seeds were down joined another cluster of its name, and answered with that cluster's data. `cluster init`
succeeded on nodes that had all started without their volumes, and reads then answered "not found".

## Cause

After 3 s without a seed, or at once without any seeds, a node took the cluster of any sender. Nothing outside the data directory
said that the node had belonged to a cluster.

## Fix

A node records its cluster's ID in `marker_directory`. An empty node with a record joins only that cluster, through any of its nodes. One
without a record joins only the cluster of a seed that answers it. `cluster init` refuses an empty node with a record unless forced, and
`cluster add` refuses one with the record of another cluster.

The default `marker_directory` is in memory, so `cluster init` still succeeded after a reboot of every machine without its volume. A node now keeps
a copy of the record in its user's state directory, which the systemd unit places outside the volume. The command line makes the check, so one of an earlier
release does not.

At first a node with its own `marker_directory` kept the copy only if `XDG_STATE_HOME` was set, so `/run/epochkv` without the systemd unit had no protection. A review of the
remaining cases, by a model, found that. Now only a node that also has a `simulated:` host needs the variable, because such nodes share one real machine.

No fix is possible if every file of every node is gone, as in new containers without their volumes: the processes then have exactly the inputs of a first installation.
Refusing both would refuse every `cluster init`. The expected failure is `init_after_loss_of_all_files.py` in `tests/known_issues/tools/`.

## Test

`crates/node/tests/cluster_choice.rs`, where two tests replace the one that required the fallback, and
`init_of_nodes_that_started_without_their_volumes_needs_force` in `crates/epochkv/tests/cli/cluster_identity.rs`.
`init_is_refused_after_a_reboot_without_the_volume` in the runtime tests fails without the copy, and its variant `..._and_without_xdg_state_home` covers an own `marker_directory`.

## Cost

An empty node without a record waits until a seed with data runs. A new cluster with the old name, IDs and paths needs `--force`, also after a reboot.

## Record

- Class: A
- State: In the fault model
- State at 0.3.0: Partly fixed. [Row 25](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `init_of_nodes_that_started_without_their_volumes_needs_force`
- Cost of the fix: An empty node without a record waits until a seed with data runs
- ID in the customer's list: FA30
