# Incremental backups

After a bad deploy, a backup that was 49 s old lacked a quarter of the damaged records, and reading it needed a second cluster. [The design](details/incremental-backups.md) makes an increment
a snapshot whose first round is a delta. The options below were compared by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| A cluster returns to older data directories, with its ID | A cursor above the horizon shows that only until the horizon has caught up. Epoch histories need the configuration log. | A receipt, as for imports. It costs one small write per backup. |
| Files | One per range: 900 ranges give 1.3 million a day | Neighboring ranges share a file. |
| Reading a chain | Each range reads its slice of every link: links × ranges requests | Each file is read once and divided in a temporary file, which needs room in `TMPDIR`. |
| A purge since the base | Refusing stops a timer, and a new full backup copies every range | Only that range is copied in full. |
| The timer's base | Walking 1,440 manifests in S3 is sequential | A series lists its chain once, and compares two totals. `--base` still walks. |
| Credentials | The library's default asks the metadata service | Only explicit keys, at the cost of instance roles |
| Compile time | `object_store`'s `aws` feature adds aws-lc, and `url` adds ICU | `ring`, and `idna_adapter` 1.0.0 in `Cargo.lock`. `aws-core` alone does not compile in 0.14.3. The added time was not measured. |

## Measurements

All ran on four cores of a machine with a load average of 77 to 137 from other work, with an optimized build without LTO.

One node, values of 100 bytes, `horizon_interval_ms=500`. The three increments have the same base and the same 1,000 changed keys.

| Keys | Full backup | Increments |
|---|---|---|
| 100,000 | 0.15 s, 17 MiB | 0.058, 0.057 and 0.063 s, 178 KiB |
| 1,000,000 | 1.03 s, 180 MiB | 0.22, 0.19 and 0.16 s, 178 KiB |

The size follows the changes. **The time does not yet**: ten times the data took three times as long. The node reads every record's stamp, which is the likely cause. A highest stamp in each page's header would skip
unchanged pages, also for watches and catch-up. It changes the write path, and was not built.

A series of 1,440 nearly empty links on those 1,000,000 keys took 187 s. A further link took 0.14 s with `--series` and 0.18 s with `--base`. For the 1,442 links, `restore --dry-run` took 2.4 s, and
`export --from-backup` took 1.1 s and equalled the live export. These are single runs on a local disk.

Five nodes in five regions ran 20 s of `delmora-day`'s opening at the peak's load per node (`--rate-scale 0.111 --max-keys 300000`, 339,324 writes), alternately without and with a backup that started 10 s after `bench`.
The backup and the generator shared the nodes' four cores. Every history check passed.

| Pair | Backup | Write p99 without, with | Worst second's p99 without, with |
|---|---|---|---|
| 1 | Full, 159 MiB in 2.3 s | 230, 243 ms (+5.6%) | 241, 355 ms (+47%) |
| 2 | Increment, 77 MiB in 1.8 s | 230, 248 ms (+7.7%) | 243, 293 ms (+20%) |
| 3 | Increment, 75 MiB in 2.1 s | 236, 233 ms (−1.2%) | 289, 270 ms (−7%) |

The p99 of the phase meets the target of 10%, and that of the worst second does not in two of three pairs. The runs without a backup differ by 20% in that second. 45 nodes were not measured.

## Tests

The simulator's chain passed 200 seeds each of `default`, `holds` and the four transaction families. With a chain that drops tombstones and the effects of queues, 11 of 20 seeds of `transactions` fail.
The process tests were not run against broken code. The test of purges first made its tombstones with reads of absent keys, and once timed out before any purge; it now writes them directly.

The restore's speed is unchanged: the command with many records was not built.

## Details cut from the operator's manual

This is the text from before the rewrite for release 0.4.0, without its links.

### Backup

    epochkv backup backups/monday

A backup runs on a live cluster, and is a snapshot: it holds every write that was acknowledged before it started, and each
transaction on all of its keys or on none. No request waits for it, but it takes CPU time on the nodes, which raises the latency of a busy cluster. It needs only a majority of each range. The endpoint may be cut
off from the other nodes or die, ranges may split and move meanwhile, and the configuration log may be down. The command calls the
replicas at their advertised gRPC addresses, those of `--region` first, and fails after `--timeout` without progress.

Of two writes during the backup that share no key, it can hold the later one alone, even if one client sent it after the other's answer. That happens if they are in different ranges or the earlier one waits for a transaction.
While transactions run, the command copies the changes since its first pass, and rewrites the files, which needs up to twice the backup's size in its directory. A node sends
at most 512 MiB of ranges at a time, or a quarter of `max_data_bytes` if that is less, because a copy keeps the memory that later writes replace.

In both leaderless protocols, a replica can execute writes to different keys in another order than they were acknowledged. In timestamp
order, the replica that takes the copy pauses its execution until the overtaken writes have followed. If a range in dependency order is
written during its read, the copy is therefore taken at a switch, which the backup causes and `range history` shows.
The read and the switch take about four round trips, which must fit into `request_timeout_ms`.

A backup also holds the request IDs that each range has given up or whose records were removed. Nodes refuse the executable of an earlier
release if its backup would lack any that matter, or could split a transaction, so use that of the nodes' release.

The directory gets one file per range and then `manifest.json`, which has their XXH3-128 checksums. A directory
without the manifest is an unfinished backup. While `backup` or `salvage` runs, the file `unfinished` makes a second command refuse the directory.
`epochkv restore --dry-run DIR` checks all files. They have mode 0600 and
are not encrypted.

Backups covers increments, schedules and `s3://` URLs. Other URLs, and `-`, are refused with status 2. `salvage` needs local directories.

### Increments

An increment has the latest state of each record that has changed since its base. A full backup and the increments that follow it are a *chain*.
Any backup of the chain can be restored, and can be the base of several increments. Increments need cluster version 5.

An increment names its base by a relative path, so move, copy or upload a chain as a whole. It also repeats the changes of the last 10 to 20 s before its base.

| Case | Result |
|---|---|
| A backup of the chain is missing or replaced, or a file is missing or truncated | `backup --base`, `restore` and `export` name it, and exit with status 2 before any write. |
| A file's content is damaged | `restore` and `export` name it in the same way. `backup --base` reads no range file, so run `restore --dry-run` regularly. |
| The base is of another cluster, such as the source of this restored one | Status 3. Take a full backup. |
| The cluster has returned to older copies of its data directories | Status 3, if the base is from the discarded time |
| The base is over 7 days old, a salvage, or from below cluster version 5 | Status 3 |
| A range has purged tombstones or removed request IDs since the base | The increment has that range in full, and prints a note. Tombstones stay for at least 10 minutes, unless memory is short. |

Each backup cancels one request ID on the key `\0backup`, its *receipt*, by which the next increment recognizes the cluster's history. The key itself is not written.

`restore` and `export --from-backup` merge a chain in `TMPDIR`, which needs room for the chain and for one full backup.
