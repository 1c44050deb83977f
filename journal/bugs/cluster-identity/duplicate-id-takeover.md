# A second process replaced a running node's entry

FB9. Found by an independent test of the operator's tools, by a model.

## How it showed

A process with a copied ID replaced the addresses of the running node in the node list. The peers then rejected the real node, three such
processes stalled ranges, and the entries stayed wrong after they had stopped.

## Cause

Every process reported its start at once, and only a peer with an open connection from the first one could reject it.

## Fix

A process whose peer address differs from its entry first connects to the listed address under its own ID. A process with that ID rejects it, and
both report the duplicate. The start is reported after 5 s without a rejection. A running node whose entry was replaced does the same, so it gets
its entry back when the other process stops.

## The remaining case

A first process that is unreachable for those 5 s, or runs an earlier release, is still displaced. No rule can prevent that and keep the replacement of a machine:

1. An operator replaces a machine by starting the same configuration, with an empty directory, at a new address. The cluster must list that address without a command.
2. A copy that starts while the real node is down sends the same messages, and the listed address is equally silent. So it is listed too.
3. When the real node returns, the cluster sees the same as when a replaced machine is powered on again. That one must not take the entry from its running replacement.

So the running process keeps the entry, both report the duplicate, and the operator stops one. `tests/known_issues/tools/duplicate_id_displaces_stopped_node.py` shows it.

## Rejected

Waiting until an epoch names the new boot protects no node without range peers.

## Test

`process_replaces_its_entry_only_once_the_listed_address_no_longer_answers` in `crates/node/tests/address_changes.rs`, and
`second_process_asks_the_listed_address_whether_its_id_is_in_use` in `crates/epochkv/tests/cli/membership_guards.rs`.

## Cost

A new peer address is listed 5 s later.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `process_replaces_its_entry_only_once_the_listed_address_no_longer_answers`
- Cost of the fix: A new peer address is listed 5 s later
- ID in the customer's list: FB9
