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
    /// The operator's bound on the error of the wall clock, in place of the time service's.
    pub max_clock_error_us: Option<u64>,
    /// The time after which a request is answered as refused or unknown.
    pub request_timeout_ms: u64,
    /// The time between frames to an idle peer.
    pub heartbeat_interval_ms: u64,
    /// The time without a round trip after which a peer counts as unreachable.
    pub failure_timeout_ms: u64,
    /// The time after which an unreachable node's replicas are rebuilt on other nodes.
    pub replacement_timeout_ms: u64,
    /// The time between advances of a written range's expiry horizon.
    pub horizon_interval_ms: u64,
    /// How long the wall clocks must run steadily after a jump or a start before the deletion of request IDs follows them.
    pub clock_settling_ms: u64,
    /// The operator's statement that the wall clocks are right, and that fast clocks under cluster version 1 showed no Unix
    /// second before this one. A horizon that they left over an hour ahead is then repaired.
    pub fast_clocks_from_s: Option<u32>,
    /// The time between background comparisons of a range's replicas.
    pub verification_interval_ms: u64,
    /// The shortest time between two switches of a range that remove old tombstones.
    pub compaction_interval_ms: u64,
    /// The size of a range's tombstones above which they are removed, in percent of its data and of at least 8 MiB.
    pub max_tombstone_percent: u64,
    /// The largest count of requests in flight at this node.
    pub max_pending_requests: usize,
    /// The largest total size of the requests in flight at this node.
    pub max_pending_bytes: usize,
    /// The largest count of unexecuted commands in one range.
    pub max_range_backlog: usize,
    /// The total size of unacknowledged frames to one peer above which they are dropped, unless they are draining.
    pub max_link_buffer_bytes: usize,
    /// Whether frames to peers are compressed. With records in JSON that saves about a quarter of the bytes between regions.
    /// It is off because the size of an encrypted frame then depends on what the values of different clients have in
    /// common, which lets a client that observes the network test guesses of another's values. Turn it on if all clients
    /// may read all keys. See `journal/bytes-between-regions.md`.
    pub compress_peer_traffic: bool,
    /// The size of the changes that wait for the watchers of this node, above which the slowest of those fall behind.
    pub max_watch_buffer_bytes: usize,
    /// The size of the stored data above which writes that could grow it are refused.
    pub max_data_bytes: u64,
    /// The size above which a range is split.
    pub max_range_bytes: u64,
    /// The size of the write-ahead log above which snapshots are written to truncate it.
    pub max_log_bytes: u64,
    /// The highest rate at which this node sends state to replicas that catch up.
    pub transfer_bytes_per_s: u64,
    /// The least count of nodes in a row of a region's grid. A cluster of up to three rows is a full mesh.
    pub overlay_width: usize,
    /// The choice of protocols.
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
