# Storage

A node keeps its ranges in memory. One write-ahead log and one snapshot file per range make them
durable. This page describes the files, the memory layout and the [format versions](#format-versions).

## Files

| Name | Content |
|---|---|
| `<number>.segment` | A segment of the log, or an unused file that waits for reuse. The number says nothing about order. |
| `synced-position` | The position of the last synced batch. Releases before 0.3.0 neither write nor read it. |
| `<id>.snapshot` | The latest snapshot with that ID, with its [increments](#increments). |
| `segment.tmp`, `snapshot.tmp`, `snapshot-<index>.tmp` | A file that is being written. Recovery reads none of them. |
| `<name>.damaged-<boot>` | A snapshot or segment that recovery has [set aside](#damage), unchanged. |
| `dropped-frame-*`, `boot-start-*` | Empty files of release 0.3.0 below cluster version 4. The migration copies their names into the metadata, and the next start removes them. |
| `machine-<id>`, `machine-other` | Empty. The first has the machine's ID from the state directory. The second records a move, until `confirm-disks --originals-emptied`. |
| `<id>.salvaged` | A *remnant*: the readable records of a replica that was discarded or replaced, with its unexecuted commands and the closings that it has replayed. The ID is that of the range, or a hash if the range has a remnant already. |

The data directory is locked while a node runs, and the node uses no other. If a mount, an unmount or a rename gives its path to
another directory or to none, the node exits within a second. New directories have mode 0700 and files mode 0600.
The marker holds the log's ID, the position at which that began, the last synced position, and hashes of the
kernel's boot ID, the cluster's name, the peer address and the data path.
Its updates are never synced. With `durable_marker`, a stop at cluster version 5 appends and syncs a second header, `EPOCHSTP`, with the same fields.
Every start overwrites that with zeros, and also a first header from another kernel, and syncs the file.

Fixed-size integers are little-endian unless marked BE. Checksums are CRC-32C. Every file starts with a
64-byte header:

| Bytes | Field |
|---|---|
| 0–7 | `EPOCHLOG`, `EPOCHPOS`, `EPOCHSNP` or `EPOCHMRK` |
| 8–11 | format version, 1 |
| 12–59 | six `u64` fields; unused ones are 0 |
| 60–63 | checksum of bytes 0–59 |

An intact header with another version is an error of its own, and never counts as damage.

## Write-ahead log

A segment's header takes its first 4 KiB sector. Its fields are the sequence number, a random salt, the
oldest sequence number that recovery needs, and the end offset and last position of the previous segment.

Each sync writes one *frame* with `O_DIRECT` and then calls `fdatasync`. A frame starts at a sector and is
padded to the next, so no write touches a sector that holds synced batches. A file system without
`O_DIRECT` gets buffered writes.

The log then writes the frame's last position to `synced-position` and syncs that too. Only then does the batch count as durable. The file has two
sectors with one header each, which are written in turns, so a torn write leaves the previous position. A start creates it at every cluster version.

| Frame field | Size |
|---|---|
| salt of the segment | 8 |
| payload size; 0 ends the segment | 8 |
| oldest sequence number that recovery needs | 8 |
| checksum of the payload | 4 |
| checksum of the frame's offset, the segment's sequence number and the fields above | 4 |
| payload: per batch its position (8), its size (8) and its bytes | |

The first segment has 256 KiB, and new ones double up to 16 MiB; a larger frame extends its file. Before a frame is written, its file durably reaches
a sector beyond it, so that a start and `salvage` can recognize a file that was cut short. While the
log grows it writes zeros to its next file in steps of 256 KiB. Truncated segments are reused in place,
and as many are kept as the log needs until its next [checkpoint](#snapshots). So a sync normally overwrites allocated blocks.

### Recovery

| Finding | Verdict |
|---|---|
| The log ends before the position in `synced-position` | Damage: synced frames are invalid, erased or cut off. Below cluster version 4, a start whose marker matches the log removes the file instead, because an earlier release has replaced the log. |
| A last frame with an error in its header, or with a wrong payload and at most 512 bytes | Damage, because no interrupted write leaves a sector partly new. |
| From cluster version 4, the newest segment's file ends at or within its last frame | Damage: the file was cut short. |
| Any other invalid frame in the newest segment, and no frame after it | Torn tail: the frame is dropped. |
| An invalid frame with a later frame, or in an older segment | Damage |
| The newest segment has an end frame | Damage: its successor is missing. |
| A gap in the needed sequence numbers, or no valid header in any file | Damage |
| A gap in the positions, unless a start that found damage has skipped them | Damage |
| No segment file | An empty log |

Without a valid `synced-position`, damage to the last frame looks like a torn tail. A log from below cluster version 4 may have no such file, so its last frame
can also be erased, overwritten or cut off without a sign. A matching marker shows that such a log is complete. Without one, the node logs a warning and counts
`log_frame_dropped`, and `confirm-disks` leaves it unverified. A range with one replica then waits for
`confirm-disks --accept-dropped-frames`. `salvage` has no marker, so it treats every log from below version 4 in this way.

A failed write or sync, on a full disk too, makes the log
unusable until it is opened again.

A start reads the log from the device, because after a failed sync the page cache can hold a frame that the disk lacks. It reads the
batches twice and the end three times. If two readings differ, a read has failed or returned wrong bytes only once: the node exits
with `two readings of the write-ahead log differ`, and the next start decides again. A snapshot is damaged only if a second reading fails too.

A start loads the snapshots and replays the log on up to 16 threads, which end with it. It merges a file's increments with its base in one pass. It reads the log in windows of 8 MiB, and
applies each range's records in their order. Component benchmarks has the times.

## Snapshots

The header's fields are the ID, the log position, a salt, and the writer's node, boot and cluster ID. The node's field has the cluster
version in its upper half. The last three fields are 0 in files of the first release, and otherwise keep a node in its cluster if its log is lost.
Each record is a size (8), a checksum (4) and a
chunk; the size 2⁶⁴ − 1 ends the file. A checksum covers the size and the chunk, and continues the previous
record's checksum.

A snapshot is written under a temporary name in direct writes of 256 KiB, synced every 16 MiB, and renamed. Up
to 256 small files share one sync of the directory. After a crash or on a full disk the previous snapshot is
intact. A *checkpoint* extends or rewrites the snapshots that need old batches, logs the position and the boot of every file, and
truncates the log. After a failed write it counts `snapshot_failed` and continues 5 s later; for lack of space, it first removes unused segments beyond 48 MiB. The first start on an earlier release's checkpoint, which lacks the boots, takes one at once. Otherwise it starts when the log, or the data that was deleted since the last one, exceeds a limit. That limit is twice
`data_bytes`, at least 32 MiB, and at most `max_log_bytes`. A node whose disk is
full starts a checkpoint at once, and lowers the limit to 32 MiB.

A running node reads its snapshots from the device in a cycle, at 2 MiB/s and at most 128 files/s. If one is
damaged, missing or not the one that the node wrote, the node counts `damaged_snapshot_found` and rewrites it
from memory. That costs no vote.

### Increments

Since cluster version 5 a checkpoint appends an *increment* to a file, so that its writes follow the changes and not the size of the data.
An increment has the replica's header and log, and a [delta](#state-in-memory) since the horizon floor of the file's state. It therefore repeats the
writes of up to one `horizon_interval_ms` before the previous checkpoint. The event `snapshot_increment` counts them.

| The file is rewritten instead if | Why |
|---|---|
| The node's files exceed its `data_bytes` by over a half, and this one is among those with the largest excess | It bounds the disk space and the time of a start. Under even writes, a checkpoint then writes two bytes per byte of increments, at any size. |
| It would exceed three times the replica's `data_bytes` | One thread loads it at a start. |
| The increment would exceed half of the replica's `data_bytes` | It would save little. |
| Tombstones that the file lacks were purged, or request IDs were removed | The delta would be incomplete. |
| A full image has replaced the replica, or any image an unusable one | The file's state may be no ancestor of the new one. |
| The file is damaged, has another cluster version, or ends with an interrupted append | |
| The disk would have less than 4 × `max_log_bytes` free beyond `min_free_disk_bytes` | That lowers the permitted excess, down to none. Placement counts the excess as free space. |

An increment starts at a sector, and has the records of a snapshot with a salt of its own. The base and each increment end with a *trailer*
in the last 64 bytes of a sector. It has the format of a header, with `EPOCHINC` and these fields: the base's salt, the log position, the boot,
the offset of the first record, the section's salt, and that of the previous section.

An increment's records are synced before its trailer is written, twice, in two sectors of their own. A start follows the trailers from the end of the file, and syncs the file.
The file has the position and boot of its last trailer. So an interrupted append leaves the previous state, which the log still continues. An invalid record before a
trailer is damage, and so is an increment without a valid trailer before a later one. The loss of both last trailers leaves a file that is [older than the last checkpoint](#damage).

### A checkpoint that is behind

The log may grow from `max_log_bytes` to 1.5 times that in step with its checkpoint's finished files. Beyond that line plus 8 MiB, the checkpoint writes
without pauses, and donors start no further image for the node. A further 0.3 × `max_log_bytes` beyond it, the ranges in which the node votes refuse writes as
`OVERLOADED` until the next file is written, and the node counts `log_backlog_limits_writes`. So a load slows down to the rate of the disks. If its peers keep up and it receives no copy, the
node soon counts as [slow](protocol.md#slow-distant-and-full-members), and its ranges continue without it.

The log is not limited after a snapshot has failed. Below cluster version 5, a node limits only the writes that it proposes.

## Disk space

| Use | At most |
|---|---|
| Snapshots | `data_bytes`, and `max_log_bytes` of data that was deleted since the last checkpoint |
| Increments, while the disk has spare space for them | `data_bytes` / 2, and those of one checkpoint |
| The log, which goes on growing during a checkpoint, with its unused segments | 2 × `max_log_bytes` + 32 MiB, and up to 24 MiB more with a `max_log_bytes` below 128 MiB |
| The files that a checkpoint, or a start with a damaged log, is replacing | 2 × `max_range_bytes` |
| Free space, below which the node is full | `min_free_disk_bytes` |

With the defaults, **a node needs `max_data_bytes` × 9/8 + 3 GiB** of disk. The eighth is the reserve. Splits need no second
copy of the data: files are written in key order, and that of a split range is replaced as soon as its parts have theirs. Files that were
[set aside](#damage) take their space until the node has caught up.

A full node must still move the log's writes into its snapshots. So keep `min_free_disk_bytes` at or above
`max_log_bytes` + 2 × `max_range_bytes` if you change one of them.

## Damage

A node starts with whatever is sound, and copies the rest from its peers.

| Finding at a start | Consequence | Counter |
|---|---|---|
| A snapshot is damaged, unreadable, older than the last checkpoint, or from another node, another cluster or another boot than the log names for its position | The file is set aside. | `damaged_snapshot_found` |
| A snapshot of the first release, which names no writer, is not the one that the last checkpoint lists | The directory is [unverified](protocol.md#restarts), because the file may be a peer's. | `marker_distrusted` |
| The log needs a snapshot that is missing or set aside | Unless the log still has a full image of it, that replica is discarded, and so are the parts of its split that have no file yet. All other replicas keep their [trust levels](protocol.md#restarts). | `replica_lost` |
| The log is damaged, or ends before a snapshot's position | Each replica keeps its state from before the damage, or that of a later snapshot. All are unusable until they have caught up, because the lost batches may hold votes of any range. Damaged segments are set aside. | `damaged_log_found` |
| The disk has no room for the remnants, or for the snapshots that replace a damaged log | The node exits with an error, and keeps the damaged files. Enlarge the disk, or empty the directory while every range has a majority. | |
| Intact data has a later format or belongs to another node, or a file cannot be opened | The node exits with an error, and changes no file. | |

Never copy single files between directories. Until this release's first checkpoint, a start cannot detect a peer's version 1 snapshot that has exactly the
listed position, or that of a directory from which this one was copied while it ran. Either loses writes.

A record is replayed only if the log is complete from the snapshot's position on, or from a checkpoint that lists the snapshot. If damage may
have destroyed the checkpoint that truncated the log, a snapshot from before the first batch gets no record at all. Since cluster version 3, a logged
delta also names the epoch and the executed commands of its base, and a replica that differs from them is discarded.

Every replica that a start finds unusable is *quarantined*: it keeps its data, but it executes no closing, does not vote, and gives no
copy to a peer. The quarantine ends when a peer's full image replaces the replica, which counts `quarantined_replica_replaced`. That image must
hold every command that the replica has executed. If it lacks one that an unusable replica holds without having executed it, the node first writes a remnant
with the commands of both, and counts `remnant_saved`. So the last copy of a write is never replaced.

The log records each discarded replica. Until an epoch of that range names the boot that found the loss or a later
one, every copy of the range on this node is unusable, also after further restarts. The first release cannot read that
record, so do not downgrade such a node without emptying it.

The file of a range that was split keeps the closing until the parts are recorded. A node answers a seal of that range with it, and counts
`split_announced`. So the other members can open the parts even if the only node that had opened them has lost them. This
content needs no cluster version: it follows the file's one chunk, where earlier releases ignore it, because a split during an
upgrade could otherwise stall permanently.

Remnants and the files that were set aside stay until the node votes in every range that is assigned to it, has no unusable replica, and each
remnant is superseded: the node votes for its keys, or the directory has a route from a later epoch. The node then removes them
and counts `set_aside_files_removed`. Until then `salvage` can export the records. If a remnant's epoch or a snapshot's header was unreadable, and its range has been split or has
left the node, the files stay; remove them manually while `cluster status` is healthy. Of a
damaged snapshot it reads the sound chunks. The keys of an increment's lost chunk keep their earlier values, and get no command of the log. It applies the log's later commands only if the file's epoch and entries
are readable, and never across a gap in the log. A segment whose header is damaged is no gap: its first frame gives the header's fields again.

## State in memory

Each range has five ordered maps:

| Map | Key | Record |
|---|---|---|
| Keys | the key | stamp (4), version (varint), flags (1) unless they are 0, the highest transaction attempt (24) if the key has had one, and the value unless it is a tombstone |
| Requests | encoded request ID, then the key | stamp (4), XXH3 of the operation (8), status and flags (1), version (varint), counter, first use (4), previous value |
| Fingerprints, since cluster version 4 | the key with a varint size, then 0 and the block's upper bound (8), or 1 for the last block | highest stamp (4), up to 256 sorted XXH3 hashes (8 each) of removed permanent IDs |
| Queues, since cluster version 5 | the key with a varint size, attempt (24), offset (4) | a command that waits for a transaction's outcome (postcard) |
| Retained outcomes, since cluster version 5 | as for queues | a finished transaction's outcome, and its other keys, each without the prefix that the previous one has, as one byte string (postcard) |
| Read timestamps, since cluster version 5 | the XXH3 of a key that was read without a record (8) | the highest such attempt (24) |

A stamp is the horizon, in seconds, of the command that wrote the record; for a permanent ID it is at least the origin's Unix
time. Since cluster version 4 a removable record also has that time as its *first use*, if wrong clocks have left the horizon over a minute ahead of it. An encoded request ID starts with its expiry (`u32` BE; all ones for never), so expiry removes runs of the map. A UUIDv7 ID
with the suffix `/60` takes 17 bytes. UUIDs are stored in lower case. Cluster version 1 stored them as they were sent, and its
records in mixed case are found only by that spelling.

A map is a copy-on-write B+ tree whose pages have 4 KiB and up to 255 records, with their common key prefix
stored once. Records move between neighbouring pages, so that each is at least two thirds full. A larger record has a page of its own, and reads share it without a copy. The latest request records, at most
144, wait in a sorted buffer and enter the tree as whole pages. Taking a snapshot of a range copies that buffer and two pointers.

A range exports itself as chunks of about 128 KiB: a version byte, then sections with a tag.

| Tag | Section |
|---|---|
| 0 | version floor (varint); last purge time, earliest complete delta time, request expiry floor (4 each) |
| 1, 2 | key records or request records: key prefix, count, then (key suffix, record) pairs, each with a varint size |
| 3 | since cluster version 2, before tag 0: the expired intervals and the changes that wait for a closing (postcard, with a varint size) |
| 4 | since cluster version 3, after tag 0: the stamp floor, the intervals of removals and their pending steps; since version 5 also the reopened keys (postcard, with a varint size) |
| 5 | since cluster version 4, after the request records: blocks of fingerprints, encoded like tags 1 and 2 |
| 6, 7 | since cluster version 5, after the fingerprints: queues or retained outcomes, encoded like tags 1 and 2. A delta has them all. |
| 8 | since cluster version 5, after tag 0: the highest purged, admitted and drained attempts, and the count of drained parts (postcard, with a varint size) |
| 9 | since cluster version 5, after tag 0: the highest restored version with a deadline, and the highest one whose restore has finished (postcard, with a varint size) |
| 10 | since cluster version 5, after tag 7: read timestamps, encoded like tags 1 and 2. A delta has them all. |
| 12 | since cluster version 5, after tag 0: the steps of the [watch clock](watches.md#cursors) (postcard, with a varint size) |

A *delta* holds only the records stamped at or after a given time, and brings an older copy of the range up
to date. It is refused if a tombstone from that period has been purged, or request IDs have been removed since.

Component benchmarks has the memory use and the cost of a sync.

## Format versions

The cluster version selects the commands, log records, snapshot parts and frames that nodes may produce.
This release reads all versions, and runs only at 4 or later. A start raises older metadata to version 4, and leaves old records and snapshots as they are,
so their decoders and the execution rules of their commands remain. File headers and state chunks have version numbers of their own, which are 1. That of a backup's manifest is 2, or 3 if it lists incomplete or reopened keys, or 4 if it can be the base of an [increment](incremental-backups.md), which needs cluster version 5.

| Cluster version | Release | Formats | Recorded bytes |
|---|---|---|---|
| 1 | 0.1.0 at commit `d8188ae` | The first ones. | `testdata/format-1` |
| 2 | 0.1.0 at commit `9e211bb` | Adds the extensions below, and what `crates/node/src/format/versions.rs` marks as `V2` | `testdata/format-2` |
| 3 | 0.2.0, commit `2370959` | Adds what that file marks as `V3` | `testdata/format-3` |
| 4 | 0.3.0, commit `95d4efa` | Adds what that file marks as `V4` | `testdata/format-4` |
| 5 | 0.4.0 | Adds what that file marks as `V5`, with the [numbers below](#numbers-of-version-5) | None until it is released |

A node's cluster version is the first field of its metadata record and the first byte of each of its frames. A node that receives a
higher version adopts it, and logs that, before it handles the frame. So everything that holds content of a version is marked with it,
and a release that does not support that version refuses the frame or the data directory. A node also refuses a frame below version 4, unless its sender has no cluster yet.

The leader of the configuration log asks every node for its supported version. When all have answered
in one round, it adopts their lowest version, tells them, and records it in the log, in an entry of its own that precedes the waiting commands. A node that misses this learns it from its next frame.

### Changing a format

Records and frames are [postcard](https://postcard.jamesmunns.com) values, which do not describe themselves. A released struct or
variant therefore never changes.

| Change | How |
|---|---|
| A new message, record, command or result | Append a variant. It does not compile until `crates/node/src/format/versions.rs` names its version. Produce it only if `NodeContext::get_cluster_version` permits that; sending or logging it earlier panics, and a client's request is refused. |
| A new field of the metadata, the configuration state or a snapshot header | Append it to `MetadataExtension`, `ConfigExtension` or `ReplicaHeaderExtension`. Older bytes give it its default, which must encode as zeros. |
| New behavior of a command | Give it a new payload tag, operation or flag, and check the version where it is proposed. A state machine never reads the node's version, which can lag. |
| A new field in the JSON of an admin call | Add it with `#[serde(default)]`. |

A replica that meets a committed command with an unknown tag, operation, flag or trailing bytes stops its node.

### Numbers of version 5

These numbers are reserved, so that features can be added in any order. A number means nothing until its feature exists.

| Where | Used up to version 4 | Reserved |
|---|---|---|
| Operation code of a payload (4 bits) | 0 to 10 | 11 batch, 12 transaction part, 13 settlement, 14 an operation with a deadline or on a hold (postcard); 15 means that a second byte has the code |
| Status of a request record (4 bits) | 0 to 8 | 9 key is a hold, 10 hold mismatch, 11 to 13 hold confirmed, released and expired; 15 means that a second byte has the status |
| Flag byte of a key record | `0x01` value | `0x02` transaction timestamp, `0x04` [lifetime](expiry.md#state) (postcard, after the timestamp) |
| Condition of a payload | 0 to 4 | 5 the SHA-256 digest of the expected value, and the fingerprint (8) of the operation with that value |
| First byte of a message on a link | Below 128 | From 128 on, a [compact message](network.md#bytes-between-regions) |
| Section tag of a state chunk | 0 to 5 | 6 queues, 7 retained outcomes, 8 the range's transaction fields, 9 the progress of a restore, 10 read timestamps |
| Header in a marker | `EPOCHMRK` | `EPOCHSTP` at offset 64, the stop record |
| Protobuf `Request.operation` | 2 to 8 | 9 transaction, 10 hold, 11 expiry |
| Protobuf `Response.outcome` | 2 to 6 | 7 transaction, 8 hold |
| Protobuf `WriteStatus` | 0 to 9 | 10 fenced ID, 11 aborted, 12 key is a hold |
| Protobuf fields for expiry and holds | | `PutRequest` 6 and 7, `AddRequest` 7, `GetResponse` 3 and 4, `ScanEntry` 4 and 5 |
| Protobuf fields for snapshots and incremental backups | | `BackupRequest` 4 and 5, `BackupChunk` 10 to 12 |

A part's other keys omit the prefix that the previous one has. A settlement encodes each attempt as its difference from the earlier ones.

A batch's payload has the key, its first step's request ID, code 11, a time (4) and the steps. The extended operation codes 0, 1 and 2 are its get, check and guard steps.
Code 3 restores a key with a lifetime, and 4 resumes expiry after a restore. In a read's result, the tag of the value is 2 if a lifetime follows.
The operation `StoreReceipt` under code 14 keeps the reply of a [Redis script](redis-scripts.md#once) in its request record.

Postcard numbers variants by position, which permits no gaps, so those are appended in the order of their addition: one `PeerMessage` variant each
for transactions, expiry and watches, a `FrameKind` for link frames with dated promises, and a `Request` and a `Response` for transactions.
Version 5 also has the trailers and [increments](#increments) of snapshot files, and `PeerMessage::LogBacklog`.
Version 5 also has `ConfigCommand::ReportCapacity` with the reports in the configuration state, `PeerMessage::OfferReplica` to a full member, `PeerMessage::MoveCheck`, and the query `RangePageWithTargets` with its answer.
`PeerMessage::Durations` has the queries and answers that precede an expiry, or the operation `CorrectDeadline` under code 14.
[Local reads](local-reads.md) add the frame kinds `DatedLink`, `IntervalProbe` and `IntervalReading`, and `grants_local_reads` in the metadata's extension.
Version 5 also has `Request::FindResult`, with which the origin of a transaction reads the request record of a refused part.
`PeerMessage::Watch` carries the [sessions of watches](watches.md), which store nothing. A payload with the first byte 5 raises the offset of a range's watch clock.
