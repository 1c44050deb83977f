# Review of mixed versions (incomplete)

A model that did not write [the change](running-only-at-version-4.md) tested it. API errors took most of its time, so this is a smoke test, not the planned review.

## What ran

Each round ran once, on real processes, with 30 s of gRPC and Redis load, pins and splits. A checker that is independent of the product checked the record.
The new executable was `a6c2ad26`. The old command line was used until the last node was upgraded.

| From | Upgrade | Attempts | Result |
|---|---|---|---|
| 0.3.0 | Five nodes, one at a time, with one rollback before the rise, and 14 process, disk and network faults | 54,465 | Version 5, no violation |
| `2370959` | SIGKILL of all five; each new node is killed 20, 60 and 200 ms after a start | 73,146 | The same |
| `9e211bb` | The same | 52,845 | The same |
| `d8188ae` | The same | 0 | Not run: the harness wrote `losses_ppm`, which that release refuses |
| 0.3.0, as a control | All disks are rolled back, outside the fault model | 37,866 | Eight kinds of violation, as expected |

It was not confirmed that a kill fell inside a migration.

## What was only read, at `1204c450`

- `format/versions.rs` marks `Get`, `Check`, `Guard` and `ReopenPermanentIds` as version 5. Later additions, including batches and transactions, were not checked.
- The three test changes of `6c73678a` in `recorded_formats.rs` follow the deleted encoders. Those tests no longer assert the prefix of `encode_write`, or the bytes of `encode_horizon`.

These suspicions are not reproduced:

- Row 18: `migrate_from_version_2` runs only for a snapshot of version 2, or a removal that executes again. A removal and a purge that were checkpointed at version 3 or 4 appear to get no fence.
- That function also runs when an old removal executes, and 0.3.0 lacks it. Replicas of the two releases may then differ in `complete_since_s`.
- Row 26: "Outside the model" in `docs/guarantees.md` has no argument for a client of 0.2.0 or earlier that reaches the original of a copied cluster.

## Not done

There is no verdict on rows 1 to 3, 18, 19, 26 and 27, or on the other replaced tests: the `quarantined_member_*` scripts, the upgrade tests, the size of the recordings,
`module_graph.rs`, and the renamed values in `recorded_formats.rs`. Not tried: large data, upgrades after a reboot, `cluster init` with mixed releases, backups, old Rust and Python clients, and long pipelines on one key.
