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

A first process that is unreachable for those 5 s, or runs an earlier release, looks like a replaced machine, and is still displaced.

## Rejected

Waiting until an epoch names the new boot protects no node without range peers.

## Test

`process_replaces_its_entry_only_once_the_listed_address_no_longer_answers` in `crates/node/tests/address_changes.rs`, and
`second_process_asks_the_listed_address_whether_its_id_is_in_use` in `crates/epochkv/tests/cli/membership_guards.rs`.

## Cost

A new peer address is listed 5 s later.
