# A backup is a read

## Problem

The server sent a one-key scan as a barrier, and then cloned its local store. A node whose replica is cut off forwards that scan, so
the barrier proved something about another replica. It was first seen after an isolation of 38 s. A partial cut gives it in a second:
node 1 reaches node 2 only, 51 keys are written, and the backup has one key, with the old value and exit status 0
(`cargo test -p epochkv --test cli backup_faults`; all four tests fail at `d8188ae`). The simulator could not find it, because the two
steps were in the server.

## Options

| Option | Outcome |
|---|---|
| Forbid forwarding the barrier, and clone afterwards | Not built. Two steps still leave a gap in which the replica can be replaced, and the logic stays outside the simulator. |
| Forward the copy | Not built. A range of 64 MiB would cross a peer link that votes share, and it needs a new frame. |
| **`Request::Copy`: a read of all keys whose answer is a clone** | Chosen. One step, in the deterministic node. It is refused where another read would be forwarded, and the client asks the next member. |

The variants are never encoded. `#[serde(skip)]` looked right, but serde numbers variants without the skipped ones only when decoding, so
the next appended variant would have been misread. They have a deserializer that fails instead.

Routes only say whom to ask. After a failed round the client takes them from a survey, in which the replicas' own epochs override the newest
directory of any node. A linearizable query of the configuration log would be simpler, but needs that log's majority too.

A node of `d8188ae` gives no sign of whether its copy is stale, so the first chunk now says that the copy is confirmed, and the client rejects
any other. Copies are limited by bytes per node. A limit of two copies would allow 12 ranges/s at a majority round trip of 170 ms.

## The other reads

| Read | Finding |
|---|---|
| `export`, Redis `SCAN` | Ordinary scans. `KEYS`, `DBSIZE` and `RANDOMKEY` are refused. |
| `cluster can-stop` | Wrong. An isolated follower reports that it votes, so with node 2 isolated it permitted stopping 4 and 5. It now needs a majority whose members all report each other as reachable. |
| `cluster verify`, `status`, `declare-lost` | By reading, they took the node list and routes of one endpoint, which may be isolated. The survey now uses the newest directory. |
| The emptiness check of `restore` | Linearizable, but a scan does not show tombstones or request records. A key that was deleted in the target kept version 2, so a stale `--if-version 2` succeeded, and a request record of the target would hide the backup's. The check now reads copies, raises the tombstones and refuses a colliding ID. |

## Imports

The `csv` crate accepts text after a closing quote and drops the quotes, and it has no strict mode. The reader already kept each row's raw bytes
for line numbers, so it checks the quotes there, in every column: an unclosed quote in an ignored one swallowed the following rows. Taking such a
field literally was rejected, because `"a,b" c` has no single reading. Of 70 files as spreadsheets and editors save them, none was then misread,
and two JSON Lines errors (CR line ends, an array) did not name the fix. Dates, numbers and spaces stay as typed, since values are bytes.

## Left alone

A backup is consistent per range, not across ranges. The simulator restores the records through the log, but does not run the renumbering of versions,
which process tests cover.
