# What the code assumes about its platform

The simulator replaces the kernel and the network with a model, so it cannot find a mismatch between that model and Linux. This
entry compares each assumption with its documentation. Manual pages are those of Linux man-pages 6.03.

## Mismatches found

**The lease margin was smaller than NTP's slewing.** A leader relied on 810 ms of a 900 ms grant, which tolerates a rate difference
of 11%. `CLOCK_BOOTTIME` is `CLOCK_MONOTONIC` plus suspended time, and so is "affected by the incremental adjustments performed by
adjtime(3) and NTP" (clock_gettime(2)). chrony slews by up to 8.33% by default (chrony.conf(5), `maxslewrate`), and the kernel
allows 10% (adjtimex(2), the range of `tick`). Two machines that correct offsets of opposite sign differ by 18% or 22%. The docs
did list 10% as a limit, but an ordinary time daemon could exceed it. This was found by reading; no stale read was observed.

| Option | Verdict |
|---|---|
| `CLOCK_MONOTONIC_RAW` | Not slewed, but it stops during a suspension. |
| Tell operators to lower `maxslewrate` | The default would stay unsafe. |
| A longer grant | Every leader failure would stall its ranges for longer. |
| Rely on 720 ms | Chosen. It tolerates 25%. Local reads need the majority round trip plus the 200 ms heartbeat interval to fit in it. |

**A retry through another interface was answered as another operation.** `INCREX` reports an overflow as an exceeded bound, so the
frontend set a bound at the limit of `i64`. That changed the operation's hash, and the same increment with the same request ID
through gRPC got `ID_MISMATCH`, for which the docs advised a new ID. The [audit](../docs/internals/testing.md#the-audit) found it in its first run, because
its retries change interface. Such a bound no longer counts in the hash.

## Files

| Assumption | Code | Source | Holds |
|---|---|---|---|
| `O_DIRECT` alone is not durable, so every frame gets an `fdatasync`. | `storage/src/log/format.rs` | open(2): it "does not give the guarantees of the O_SYNC flag" | Yes |
| `fdatasync` flushes the device's cache and a changed file size. | The same | fsync(2) | Yes. A device that ignores flushes is outside the fault model. |
| A new or renamed file needs a sync of its directory. | `snapshots.rs`, `log/mod.rs`, `atomic_file.rs` | fsync(2) | Yes. Opening the log syncs the directory, which covers a kill between a rename and its sync. |
| So does a new data directory, of its parent. | `file_system/os.rs` | fsync(2) | Only if the node creates it and is not killed before that sync. Otherwise a power loss soon after the creation could remove it, and the node is rebuilt like one with an empty disk. |
| `rename` replaces atomically. | `snapshots.rs` | rename(2) | The page promises this to other processes, not across a crash. The file is synced first and has checksums, so another outcome is damage and causes a rebuild. |
| A failed sync must not be retried. | `Log::sync` poisons the log, and the process exits. | fsync(2), `EIO`; PostgreSQL's note on `data_sync_retry` | Yes. Without `O_DIRECT`, a restarted process can read the failed frame from the page cache; after a reboot, the later frames expose it as damage. |
| `fcntl` can set `O_DIRECT`. | `file_system/os.rs` | fcntl(2), `F_SETFL` | Yes |
| 4 KiB alignment suffices. | The same | open(2): it varies by file system, and `statx` reports it. | Not queried. A larger requirement gives `EINVAL`, which stops the node, or buffered writes. |
| Buffered reads see direct writes. | `log/recovery.rs`, `snapshots.rs` | open(2) advises against mixing the two. | They are mixed only in recovery, before the first append. |
| A torn write damages only its own 4 KiB sectors. | `log/mod.rs` | None: it is a property of the device. | Otherwise a checksum fails. Damage to the last synced frame looks like a torn tail, and only the marker or a peer exposes it. |
| A lock on the directory ends with the process. | `file_system/os.rs` | flock(2) | On local file systems. NFS needs a descriptor that is open for writing, which a directory cannot have. |
| `boot_id` is constant until a reboot, and the marker lasts that long. | `marker.rs`, `server/src/machine.rs` | random(4); logind.conf(5), `RemoveIPC` | logind removes an ordinary user's shared memory at logout. A missing marker is safe, and the systemd unit has a system user. |

## Clocks

| Assumption | Source | Holds |
|---|---|---|
| `CLOCK_BOOTTIME` never jumps back, and counts a suspension. | clock_gettime(2) | Yes |
| It counts while a hypervisor pauses the machine. | None | Not assumed: a lease read also checks another host's clock. |
| Its rate is within 25% of that of other machines. | adjtimex(2), chrony.conf(5) | Yes, since the change above |
| The wall clock can jump. | clock_gettime(2) | Leases and timeouts do not use it. Request IDs and pins expire by it, and it refills the switch rate limit, by a bounded step per entry. |

## TCP

| Assumption | Source | Holds |
|---|---|---|
| Buffer sizes must be set before `listen` or `connect`. | tcp(7) | Yes |
| The kernel doubles a buffer size, and caps it at `rmem_max` or `wmem_max`. | socket(7) | Yes. A node reads the size back and warns. It keeps the capped size, so a distant link needs `deploy/sysctl.conf`. |
| An unprivileged process can choose only an allowed congestion control. | tcp(7): "reno" and the default | Yes; a node warns. |
| `TCP_USER_TIMEOUT` closes an outgoing peer connection after 3 s without an acknowledgement. | tcp(7) | Yes, and also after 3 s of a zero window. Frames are then retransmitted on a new connection. |
| It also limits a connection attempt. | tcp(7) says only synchronized states. | Not documented. The transport has its own 5 s limit. |
| A connection to a machine that lost power fails by itself. | tcp(7): an idle one does so only with keepalive. | Not assumed. Accepted connections have keepalive, after 30 s from a peer and 60 s from a client. The Rust client limits its TLS handshake to 3 s, which tonic's connect timeout does not cover. |
| TCP's checksum is not enough. | | Frames have a CRC-32C. |
| Ports 20000 to 31999 are not ephemeral. | ip(7), `ip_local_port_range` | Only by default. A local cluster reads the setting, and reserves its ports outside that range. |

## gRPC and Redis

| Assumption | Source | Holds |
|---|---|---|
| No status code proves that a write had no effect. | grpc.io, "Status Codes": libraries generate `UNAVAILABLE` themselves, and `DEADLINE_EXCEEDED` can follow a completed operation. | Yes: only the trailer `epochkv-refusal` counts. The audit checks it. |
| A client may ping every 10 s. | gRPC's keepalive guide: a server can limit the ping rate. | With this server, which sets no limit. A gRPC proxy may need its limit lowered. |
| A client can explain a TLS alert that it gets instead of HTTP/2 or RESP. | None | No: it is not a valid frame or reply. A node with TLS checks the first byte, and refuses a plaintext client in its own protocol (`server/src/frontend/accept.rs`). |
| Replies come in the order of the commands. | redis.io, "Redis serialization protocol specification" | Yes. Effects are in order only per key, unlike in Redis; `docs/redis.md` says so. |
| Replies equal those of Redis 8.8. | A running Redis | `.ci/suites/redis` compares them. |
