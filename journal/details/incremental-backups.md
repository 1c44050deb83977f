# Incremental backups

An increment is a [snapshot](snapshots.md) whose first round is already a delta. Nodes keep no state for it, and no clock decides what it holds. The guide has the commands.

| Code in `bulk_data/src/backup/` | Job |
|---|---|
| `create.rs` | The check of a base, and the files of a new backup |
| `manifest.rs`, `chain.rs` | The format, and the walk from an increment to its full backup |
| `chain_merge.rs`, `reader.rs` | Turn a chain into the equivalent full backup, which `restore` and `export` read |
| `series.rs` | Names, the choice of the base, and the removal of old chains |
| `location.rs`, `s3.rs`, `destination.rs` | Directories and S3 |

## The position

Each record has a *stamp*, the horizon of the command that wrote it. With each copy, a replica reports a stamp that all later commands of its range have at least. The manifest's `position` lists
that cursor for each key interval. The next increment asks any replica for the records from that stamp on. A cursor is valid for every part of a split and on every member, because stamps are replicated state.

The delta has tombstones. A range that has purged one from that time, or removed request records, sends all its records instead. The manifest lists those `replaced_keys`, for which earlier links do not count.

A snapshot includes the effects of queued transactions. They drain later, with a later stamp, or are still queued in the next snapshot, whose first round must then include them. So an increment never undoes them.

Stamps repeat if a whole cluster returns to older copies of its data directories, and the cluster ID stays. So after its snapshot each backup stores a *receipt*, a cancelled request ID, as an import does.
An increment checks its base's receipt before its snapshot, and again after it has stored its own. Backups and restores skip receipts.

A node finds the changes by reading the stamp of every record in memory. So an increment's size follows the changes, but a small part of its time follows the data: 1,000 changed keys took 0.06 s among
100,000 keys and 0.2 s among 1,000,000, whose full backup took 1.0 s (one node, values of 100 bytes, four shared cores).

## Files

| | Full backup | Increment |
|---|---|---|
| Range files | One per range | Neighboring ranges share a file, up to about 16 MiB |
| Tombstones | Only those of ended holds | All |
| `base` in the manifest | | The base's path and checksum, `replaced_keys`, and the chain's size |

The sets of removed and expired request IDs are complete in each manifest, so only the last link's count.

## The merge

The first pass reads each file of the chain once, checks it, and divides its records by the last link's ranges in a temporary file. It drops replaced keys, and the request records that the last link lists as expired.
The second pass merges each range's records, oldest first, with the rule of a snapshot's rounds. Memory therefore follows the size of 8 ranges, and not the length of the chain.

## Tests

`cli/backup_chains.rs`, `cli/snapshots.rs` and `cli/backup_s3.rs` in `epochkv/tests` run the commands. `.ci/suites/backups` runs those that need SeaweedFS or jq.
In each [simulator](testing.md) run with transactions, every snapshot extends a chain, which must then have that snapshot's records.
