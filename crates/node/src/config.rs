//! The settings of a node.

use epochkv_consensus::NodeId;
use epochkv_control::{ClusterVersion, NodeInfo, PolicySettings};
use serde::{Deserialize, Serialize};

/// A node's identity and settings.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// The configured name of the cluster, which distinguishes the markers of a cluster from those of its copy.
    pub cluster_name: String,
    /// Location and addresses.
    pub info: NodeInfo,
    /// The nodes to ask for the node list while this node has none.
    pub seeds: Vec<NodeId>,
    /// Timeouts and limits.
    pub settings: Settings,
    /// [`ClusterVersion::LATEST`], unless a simulation runs the node as an earlier release.
    pub supported_version: ClusterVersion,
}

/// How a replica confirms a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReadMode {
    /// Locally at every replica in timestamp order, from a bound on the clocks' error. A read can be stale if that is wrong.
    /// It takes a read from a majority round trip to a few milliseconds, and makes every write wait for the longest one-way
    /// delay. Turn it on where reads dominate and the hosts run chrony or ClockBound. See `journal/local-reads.md`.
    BoundedClock,
    /// At a Multi-Paxos leader, from its lease and a second clock. A read can be stale if both clocks stop, or run 25% slower than a member's.
    // It saves the round trip for clients in the leader's region. Turn it on where one region sends most requests, and no
    // machine is suspended. See `journal/bugs/consensus/lease-reads-by-default.md`.
    Lease,
    /// With a majority round trip, which assumes nothing about clocks.
    Quorum,
}

/// Timeouts and limits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How a replica confirms a read.
    pub reads: ReadMode,
    /// With `reads = "bounded-clock"`: a fixed bound on the error of the wall clock, from 1 to 10,000, in place of the
    /// time service's.
    pub max_clock_error_us: Option<u64>,
    /// The time after which a request is answered as refused or unknown.
    pub request_timeout_ms: u64,
    /// The time between frames to an idle peer.
    pub heartbeat_interval_ms: u64,
    /// The time without a round trip after which a peer counts as unreachable, at least two heartbeat intervals. Under
    /// load, other nodes' reports shorten it to a half or to 3/16, and packet loss or overload lengthens it. A higher
    /// value also lets a node stall for longer before it counts as slow.
    pub failure_timeout_ms: u64,
    /// The time after which an unreachable node's replicas are rebuilt on other nodes.
    pub replacement_timeout_ms: u64,
    /// The time between two removals of a written range's expired request IDs.
    pub horizon_interval_ms: u64,
    /// How long the wall clocks must run steadily after a jump or a start before the deletion of request IDs follows them.
    pub clock_settling_ms: u64,
    /// Only for a cluster that ran with fast clocks under cluster version 1: the earliest Unix second that they showed.
    /// It states that the wall clocks are now right. A range whose request IDs they expired over an hour early is then
    /// repaired.
    pub fast_clocks_from_s: Option<u32>,
    /// The time between background comparisons of a range's replicas.
    pub verification_interval_ms: u64,
    /// The shortest time between two switches of a range that remove old tombstones.
    pub compaction_interval_ms: u64,
    /// The size of a range's tombstones above which they are removed, in percent of its data and of at least 8 MiB.
    pub max_tombstone_percent: u64,
    /// The largest count of requests in flight at this node. Further ones are refused as overloaded, and those that
    /// peers forward from twice this count.
    pub max_pending_requests: usize,
    /// The largest total size of the requests in flight at this node. A `max_data_bytes` below 2 GiB lowers it.
    pub max_pending_bytes: usize,
    /// The largest count of unexecuted commands in one range.
    pub max_range_backlog: usize,
    /// The total size of unacknowledged frames to one peer above which they are dropped, unless they shrink or are all
    /// acknowledged within 1.5 s.
    pub max_link_buffer_bytes: usize,
    /// Whether frames to peers are compressed. With records in JSON that saves about a quarter of the bytes between regions.
    /// It is off because the size of an encrypted frame then depends on what the values of different clients have in
    /// common, which lets a client that observes the network test guesses of another's values. Turn it on if all clients
    /// may read all keys. See `journal/bytes-between-regions.md`.
    pub compress_peer_traffic: bool,
    /// The size of the changes that wait for the watchers of this node, above which the slowest of those fall behind.
    /// The same limit applies to changes in transit to other nodes, plus half of it for watches with small changes.
    /// It is at least 4 MiB. A `max_data_bytes` below 4 GiB lowers it to a 32nd of that, or to 16 MiB.
    pub max_watch_buffer_bytes: usize,
    /// The size of the keys, values, tombstones and request records above which the node is full. The memory limit of a
    /// control group (version 1 or 2) and its `memory.high` count as the machine's memory. Default: half of the memory.
    pub max_data_bytes: u64,
    /// The size above which a range is split. Tombstones and request records count.
    pub max_range_bytes: u64,
    /// The size of the write-ahead log above which snapshots are written to truncate it.
    pub max_log_bytes: u64,
    /// The highest rate at which this node sends state to replicas that catch up. It starts at 32 MiB/s, and adds 10%
    /// per 100 ms while both nodes' processing delays are below 30 ms and the round trip has grown by less than 10% or
    /// 10 ms. It goes below 32 MiB/s while either node lacks CPU time.
    pub transfer_bytes_per_s: u64,
    /// The least count of nodes in a row of a region's grid, which limits the links of a large cluster. A cluster of up
    /// to three times as many nodes is a full mesh.
    pub overlay_width: usize,
    /// The policy chooses each range's protocol, and splits ranges by load.
    pub policy: PolicySettings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            reads: ReadMode::Quorum,
            max_clock_error_us: None,
            request_timeout_ms: 4_000,
            heartbeat_interval_ms: 200,
            failure_timeout_ms: DEFAULT_FAILURE_TIMEOUT_MS,
            replacement_timeout_ms: 300_000,
            horizon_interval_ms: 10_000,
            clock_settling_ms: 600_000,
            fast_clocks_from_s: None,
            verification_interval_ms: 86_400_000,
            compaction_interval_ms: 1_200_000,
            max_tombstone_percent: 12,
            max_pending_requests: 250_000,
            max_pending_bytes: 128 << 20,
            max_range_backlog: 30_000,
            max_link_buffer_bytes: 256 << 20,
            compress_peer_traffic: false,
            max_watch_buffer_bytes: 128 << 20,
            max_data_bytes: 8 << 30,
            max_range_bytes: 64 << 20,
            max_log_bytes: 512 << 20,
            transfer_bytes_per_s: 512 << 20,
            overlay_width: 16,
            policy: PolicySettings::default(),
        }
    }
}

/// The buffer budget of a node with a small `max_data_bytes`.
const MIN_BUFFER_BUDGET_BYTES: u64 = 64 << 20;

/// The least room for records above `max_data_bytes`.
const MIN_RESERVE_BYTES: u64 = 64 << 10;

/// The limits on a node's stalls are stated for this `failure_timeout_ms`.
const DEFAULT_FAILURE_TIMEOUT_MS: u64 = 800;

impl Settings {
    /// Returns what `duration_us` counts as in the limits on a node's stalls, which grow with a raised
    /// `failure_timeout_ms`. Otherwise a node would stop voting for pauses that its peers are configured to tolerate.
    pub(crate) fn normalize_stall_us(&self, duration_us: u64) -> u64 {
        duration_us.saturating_mul(DEFAULT_FAILURE_TIMEOUT_MS)
            / self.failure_timeout_ms.max(DEFAULT_FAILURE_TIMEOUT_MS)
    }

    /// Returns for how long a raised `failure_timeout_ms` tolerates one slow log batch after another. The timers of a switch
    /// do not grow with it, and a write waits for up to two batches.
    pub(crate) fn find_slow_disk_timeout_us(&self) -> Option<u64> {
        (self.failure_timeout_ms > DEFAULT_FAILURE_TIMEOUT_MS)
            .then(|| self.failure_timeout_ms.saturating_mul(1000))
    }

    /// Returns the size from which all limits on requests and responses in flight derive.
    pub fn get_buffer_budget_bytes(&self) -> usize {
        let bytes = (self.max_data_bytes / 8).max(MIN_BUFFER_BUDGET_BYTES);
        self.max_pending_bytes.saturating_mul(2).min(bytes as usize)
    }

    /// Returns the size of the large writes in flight at which further ones should wait. At twice this size the node
    /// refuses them.
    pub fn get_write_window_bytes(&self) -> usize {
        (self.get_buffer_budget_bytes() / 8).max(1)
    }

    /// Returns the room above `max_data_bytes` for the records of deletes, resolves and counter updates.
    pub fn get_reserve_bytes(&self) -> u64 {
        (self.max_data_bytes / 8).max(MIN_RESERVE_BYTES)
    }
}
