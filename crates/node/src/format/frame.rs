//! The wire format between nodes.

use std::sync::Arc;

use bytes::Bytes;
use epochkv_consensus::{
    BootId, Closing, Epoch, EpochNumber, Frontier, LogPosition, Message, NodeId, RangeId, Record,
    Timestamp,
};
use epochkv_control::{ClusterVersion, DirectoryDelta, PlannedChange};
use serde::{Deserialize, Serialize};

use super::relay::{Envelope, RelayPath};
use super::snapshot::SnapshotPart;
use super::transaction::TransactionBatch;
use crate::{Channel, ClockInterval, Request, Response, StateDigest};

/// Why a frame was rejected.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// The sender's cluster version is not one that this release supports.
    #[error(
        "the sender has cluster version {actual}, and this node supports {} to {supported}; upgrade the older node",
        ClusterVersion::OLDEST_RUNNING
    )]
    Version {
        /// The sender's cluster version.
        actual: ClusterVersion,
        /// This node's highest.
        supported: ClusterVersion,
    },
    /// The sender belongs to another cluster.
    #[error("node {sender} has cluster_id {actual:x}, and this node has {expected:x}")]
    ForeignCluster {
        /// The sender.
        sender: NodeId,
        /// Its cluster.
        actual: u64,
        /// This node's cluster.
        expected: u64,
    },
    /// The sender was declared lost, or claims this node's own ID.
    #[error("node {0} is fenced")]
    Fenced(NodeId),
    /// The process has forgotten a part of its own life, and with it perhaps votes. It must exit.
    #[error(
        "node {sender} echoes time_us {echo_us} of this process, whose clock is at {now_us}: it was resumed from an older memory image"
    )]
    ResumedImage {
        /// The sender.
        sender: NodeId,
        /// The latest time that it has received from this boot.
        echo_us: u64,
        /// This node's monotonic time.
        now_us: u64,
    },
    /// The bytes are not a frame.
    #[error("malformed frame: {0}")]
    Malformed(#[from] postcard::Error),
}

/// What follows the sender's cluster version, which is the first byte of every frame.
/// A link frame's body, a sequence of [`PeerMessage`] values, follows in turn.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FrameHeader {
    pub cluster_id: Option<u64>,
    pub sender: NodeId,
    pub kind: FrameKind,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum FrameKind {
    Link(LinkHeader),
    /// Asks for a reading of the receiver's monotonic clock.
    ClockProbe {
        boot: BootId,
        sent_at_us: u64,
    },
    /// Answers a `ClockProbe`, whose fields it repeats.
    ClockReading {
        prober_boot: BootId,
        probed_at_us: u64,
        boot: BootId,
        reading_us: u64,
    },
    /// Replaces `ClockReading` from cluster version 2 on.
    SourcedClockReading {
        prober_boot: BootId,
        probed_at_us: u64,
        boot: BootId,
        reading_us: u64,
        source: ClockSource,
    },
    Detection(DetectionMessage),
    /// Since cluster version 5. Replaces a `Link` with a heartbeat at a node with `reads = "bounded-clock"`.
    DatedLink(LinkHeader, PromiseDate),
    /// Since cluster version 5. Asks for the receiver's clock interval.
    IntervalProbe(IntervalProbe),
    /// Answers an `IntervalProbe`. `interval` is `None` without a valid bound.
    IntervalReading {
        probe: IntervalProbe,
        source: ClockSource,
        interval: Option<ClockInterval>,
    },
    /// Since cluster version 6. Asks for the receiver's wall clock, for the time of deadlines.
    TimeProbe {
        boot: BootId,
        sent_at_us: u64,
    },
    /// Answers a `TimeProbe`, whose fields it repeats.
    TimeReading {
        prober_boot: BootId,
        probed_at_us: u64,
        boot: BootId,
        monotonic_us: u64,
        wall_ms: u64,
        steps: Vec<UnsettledStep>,
        history: Option<StepHistory>,
    },
}

/// Shows which steps the sender's [`UnsettledStep`]s include.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StepHistory {
    /// The intervals without a gap in the readings, oldest first and relative to the sending. The last one has not ended.
    pub intervals_ms: Vec<std::ops::RangeInclusive<i64>>,
    /// The present Unix time, without a change of the clocks that the sender has not yet classified as a step or a drift.
    pub steady_ms: u64,
}

/// A forward step of most clocks, which the sender has seen.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct UnsettledStep {
    /// The Unix time just before the step, which identifies it. Nodes differ in it by the time that they take to see a step.
    pub stepped_at_ms: u64,
    /// The time for which the step's observer had no readings. The step, or several, can precede `stepped_at_ms` by that.
    pub gap_ms: u64,
    /// See [`epochkv_kv::ClockStep::first_start_ms`].
    pub first_start_ms: u64,
    /// See [`epochkv_kv::ClockStep::last_start_ms`].
    pub last_start_ms: u64,
    /// The present Unix time without the step.
    pub earlier_ms: u64,
    /// The time until the step has settled.
    pub settling_ms: u64,
    pub origin: StepOrigin,
}

/// How a node knows the time without a step. The variants descend in reliability.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum StepOrigin {
    /// Running processes have measured it since the step.
    Observed,
    /// The kernel's monotonic clock has kept it through a restart. A suspension of the machine meanwhile makes it too low.
    Resumed,
    /// The node had a gap in its readings, in which it can have missed a short suspension.
    Interrupted,
    /// The machine was suspended, or no peer's clock has excluded that. It can be too low by any amount.
    Suspended,
    /// No clock has measured a reboot, or the delay of an answer, that ended at the monotonic time `at_ms`. In a frame, that
    /// time is relative to the sending.
    Estimated { at_ms: i64 },
    /// It is the lowest time of several steps, so no record of one of them replaces it.
    Merged,
    /// The step can still turn out to be a pause of the sender. Only a frame has this origin, and its receiver stores no record.
    Pending,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct IntervalProbe {
    pub boot: BootId,
    pub sent_at_us: u64,
    /// The sender's [`ClockInterval::earliest_us`].
    pub earliest_us: u64,
}

/// What local reads add to a [`Heartbeat`], whose `promise` is then the released one. The echo in that heartbeat is a grant.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PromiseDate {
    /// The dated promise minus the released one.
    pub promise_lead_us: u64,
    /// The sender's [`ClockInterval::earliest_us`], or 0 without a reading of its time service.
    pub earliest_us: u64,
    /// The receiver may use the dated promise this long after `earliest_us`.
    pub date_offset_us: u32,
    /// After this frame's arrival, the receiver accepts no closing of timestamp order for this long.
    pub grant_us: u32,
    /// A recent frame of the receiver has arrived before it was sent, by the two nodes' intervals.
    pub has_conflict: bool,
}

impl PromiseDate {
    pub fn get_dated_promise(&self, heartbeat: &Heartbeat) -> Timestamp {
        Timestamp(heartbeat.promise.0.saturating_add(self.promise_lead_us))
    }
}

/// A message of the failure detector. It travels outside the links, and may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DetectionMessage {
    /// To the sender's monitor.
    Heartbeat(MonitorHeartbeat),
    /// To the sender's monitor: no further heartbeat is due.
    StopMonitoring,
    /// Answers [`MonitorHeartbeat::needs_confirmation`].
    Monitoring,
    /// From a monitor to the monitored node's peers: it only opens the connection.
    Keepalive,
    /// From a monitor to the monitored node's peers.
    MonitorReport(SilenceReport),
    /// From a peer of the silent node to its own peers.
    PeerReport(SilenceReport),
    /// To the sender's peers.
    Stalls(BootId, StallNotice),
}

/// A node does not run, or waits for its disk, for much of the time. Both times are on its own clock.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StallNotice {
    pub stalled_until_us: u64,
    /// Until then, epochs should not name the node unless they need it for a majority.
    pub slow_until_us: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MonitorHeartbeat {
    pub boot: BootId,
    pub sent_at_us: u64,
    /// The shortest time without a heartbeat after which the monitor reports the sender.
    pub timeout_us: u64,
    pub needs_confirmation: bool,
    /// The receivers of that report.
    pub peers: Vec<NodeId>,
}

/// The heartbeats of a node have stopped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SilenceReport {
    pub node: NodeId,
    pub boot: BootId,
    /// A time on that boot's clock. A heartbeat that it sent from then on refutes the report.
    pub stopped_by_us: u64,
}

/// What a monotonic clock stops together with.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClockSource {
    pub host_hash: u64,
    pub kernel_hash: u64,
}

/// The `ClockReading` that precedes a [`VersionMessage`] in its frame. A node of version 1 ignores it, because no boot
/// has the ID 0, and ignores the bytes after it. It would close the connection at an unknown [`FrameKind`].
pub(crate) const VERSION_MESSAGE_KIND: FrameKind = FrameKind::ClockReading {
    prober_boot: BootId(0),
    probed_at_us: 0,
    boot: BootId(0),
    reading_us: 0,
};

/// Finds the cluster versions that the nodes support. It may be lost, and is valid at every cluster version.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum VersionMessage {
    Query { round: u64 },
    Answer { round: u64, supported_version: ClusterVersion, directory_version: u64 },
}

/// One end of a link. Both directions start again at sequence number 0 whenever either end changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Endpoint {
    pub boot: BootId,
    pub generation: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LinkHeader {
    pub source: Endpoint,
    /// `None` until the sender has heard from the receiver.
    pub destination: Option<Endpoint>,
    pub channel: Channel,
    pub position: ChannelPosition,
    /// Present on the last frame of each flush on the control channel.
    pub heartbeat: Option<Heartbeat>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ChannelPosition {
    /// The body's sequence number, or that of the next body if there is none.
    pub sequence: u64,
    /// The sequence number that the sender expects next.
    pub expected: u64,
    /// The sender has seen a higher one than `expected`, and needs a retransmission.
    pub has_gap: bool,
    /// No body waits for the window, so this frame follows everything that the sender has decided to send.
    pub is_current: bool,
}

/// What one node tells another about all the ranges that they share.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// The sender's monotonic time.
    pub sent_at_us: u64,
    /// The latest `sent_at_us` that the sender has received. The echo grants a lease.
    pub echo_us: u64,
    /// How long ago it received that.
    pub hold_us: u64,
    /// The sender stamps no further command at or below this timestamp.
    pub promise: Timestamp,
    /// The sender's log position, which is synced when the frame leaves.
    pub log_position: LogPosition,
    /// The sender's [`crate::Node::set_processing_delay`].
    pub processing_delay_ms: u16,
    /// The sender detects failures of the receiver, and so needs regular echoes.
    pub is_monitoring: bool,
    /// A read waits for the echo.
    pub needs_echo: bool,
    /// A command waits for promises.
    pub needs_promises: bool,
}

/// What a node tells its peers about itself, about once a second and on each change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Gossip {
    pub condition: NodeCondition,
    pub round_trips_us: Vec<(NodeId, u32)>,
    pub wall_ms: u64,
}

/// The part of [`Gossip`] whose changes are sent at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeCondition {
    /// The peers that the node suspects. A switch needs a majority that all reach each other, which is its pre-vote.
    pub suspected: Vec<NodeId>,
    pub directory_version: u64,
    pub is_full: bool,
    pub is_leaving: bool,
}

/// What a replica that asks for a copy already holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct HeldState {
    pub epoch_number: EpochNumber,
    pub executed: Frontier,
    pub end: Frontier,
    pub horizon_floor_s: u32,
}

/// One element of the stream from a donor to a follower.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum StreamItem {
    Snapshot(SnapshotPart),
    SnapshotEnd,
    /// A change to the donor's log of this epoch.
    Record(EpochNumber, Record),
    /// The donor has executed the closing of this epoch.
    Close(EpochNumber, Arc<Closing>),
    /// The records that accumulated during the snapshot have been sent.
    CaughtUp,
    /// The donor cannot serve the stream.
    End,
    /// Precedes the snapshot, and has measured durations of the range's keys.
    Measurements(Vec<(super::MeasurementId, super::MeasurementEnd)>),
}

/// One boot's sequence of proposals to one set of nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct StreamId {
    pub proposer: NodeId,
    pub boot: BootId,
    /// The boot never uses it for another stream.
    pub number: u32,
}

/// The position of a proposal among the streams of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamPosition {
    pub number: u32,
    pub offset: u64,
    /// That of the epoch, which the receiver may not have opened.
    pub quorum_size: u8,
}

/// A message on a link. The parameter lets the most frequent one be encoded from a reference.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage<M = Message> {
    Consensus {
        range: RangeId,
        epoch_number: EpochNumber,
        message: M,
    },
    /// The latest epoch that the sender holds. `is_ready` if it could be named in the successor.
    Holds {
        epoch: Box<Epoch>,
        is_ready: bool,
    },
    /// Asks for `Holds`.
    QueryHolding(RangeId),
    /// The configuration log has the range's epochs up to this one.
    Recorded {
        range: RangeId,
        epoch_number: EpochNumber,
    },
    /// From the configuration leader: carry this out.
    Plan(Box<PlannedChange>),
    /// From a coordinator: copy this range, which is moving to the receiver.
    Learn(Box<Epoch>),
    /// The sender's state hash, for the background comparison.
    Digest {
        range: RangeId,
        digest: StateDigest,
    },

    Forward {
        request_number: u64,
        request: Box<Request>,
    },
    Reply {
        request_number: u64,
        response: Box<Response>,
    },
    /// The sender cannot serve the forwarded request. `may_have_effect` if it had proposed it.
    Redirect {
        request_number: u64,
        may_have_effect: bool,
        hint: Option<NodeId>,
    },

    /// Asks for a stream of the range, from at least this epoch.
    Follow {
        range: RangeId,
        stream: u64,
        epoch_number: EpochNumber,
        held: Option<HeldState>,
    },
    Unfollow {
        range: RangeId,
        stream: u64,
    },
    Stream {
        range: RangeId,
        stream: u64,
        item: Box<StreamItem>,
    },

    Gossip(Box<Gossip>),
    FetchDirectory {
        since_version: u64,
    },
    Directory(Box<DirectoryDelta>),
    /// The highest log position that the sender saw from another boot of the receiver.
    PreviousPosition {
        boot: BootId,
        log_position: LogPosition,
    },
    /// A part of a body that is too large for one frame. It is the only message of its own body.
    Fragment {
        bytes: Bytes,
        is_last: bool,
    },
    /// The sender's request records have exhausted its reserve above `max_data_bytes`.
    ReserveExhausted,
    /// `Learn`, for a receiver that has room for `range_bytes`.
    OfferReplica {
        epoch: Box<Epoch>,
        range_bytes: u64,
    },
    /// The sender has no room for the offered replica.
    RefuseReplica(RangeId),
    /// A [`Message::ProposeEarly`] that gets `StreamVote`s instead of `Acknowledge`s.
    StreamProposal {
        position: StreamPosition,
        range: RangeId,
        epoch_number: EpochNumber,
        message: M,
    },
    /// The sender has appended exactly these proposals as a voter, and synced them.
    StreamVote {
        stream: StreamId,
        offsets: std::ops::Range<u64>,
    },
    /// `Forward`, for the replica on `path.target`. The receiver answers it like a `Forward`.
    RelayRequest {
        request_number: u64,
        path: RelayPath,
        request: Box<Request>,
    },
    Relay(Box<Envelope>),
    /// Some range treats the request IDs that expire at these Unix seconds as expired, although they are yet to come.
    ExpiredTimes(std::ops::Range<u32>),
    /// `Forward` or `RelayRequest`, for a change with a permanent request ID. Its record gets at least the stamp `first_use_s`.
    ForwardWithFirstUse {
        request_number: u64,
        path: Option<RelayPath>,
        first_use_s: u32,
        request: Box<Request>,
    },
    /// The forwarded attempt had no effect, because a removal may have deleted the record of an earlier one.
    RejectFirstUse {
        request_number: u64,
        stamp_floor_s: u32,
    },
    /// An operator has declared these members of an epoch that the receiver seals as lost. Only release 0.3.0 sends it.
    LostNodes(Vec<NodeId>),
    /// The image that the receiver has requested may hold request records that the sender exempts from its limit.
    ExemptRecords,
    Transactions(TransactionBatch),
    MoveCheck(RangeId, MoveCheck),
    Durations(DurationMessage),
    LogBacklog(LogBacklog),
    Watch(Box<super::watch::WatchMessage>),
    /// An LZ4 block of a body of `size` bytes, which holds no `Fragment` and no further `Compressed`.
    Compressed {
        size: usize,
        bytes: Bytes,
    },
    /// `Holds` with `is_ready`, from an unnamed member whose replica stays unusable until an epoch names it.
    HoldsUnusable(Box<Epoch>),
    /// Asks a donor for a `BulkProbeAnswer`.
    BulkProbe {
        sent_at_us: u64,
    },
    /// Repeats the time of a `BulkProbe` on the bulk channel, behind the items that the donor has queued.
    BulkProbeAnswer {
        sent_at_us: u64,
    },
}

/// Since cluster version 5. Lets a member find when the durations of keys end for the other members. `boot` is the asker's.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum DurationMessage {
    Queries {
        boot: BootId,
        queries: Vec<DurationQuery>,
    },
    /// For the token of each query whose key has the deadline at the sender, how long its measurement still runs.
    Answers {
        boot: BootId,
        remaining_ms: Vec<(u64, u64)>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DurationQuery {
    pub token: u64,
    pub range: RangeId,
    pub key: Bytes,
    pub deadline_ms: u64,
}

/// Since cluster version 5. How far the sender's checkpoint is behind the growth of its write-ahead log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LogBacklog {
    #[default]
    Normal,
    /// Donors start no further snapshot for the sender.
    Growing,
    /// The ranges in which the sender votes also admit no write, and below cluster version 6 no read of several keys.
    Excessive,
    /// Since cluster version 6. They admit no read of several keys either.
    Critical,
    /// Since cluster version 6. The sender's full disk has rejected a snapshot file. Its ranges admit no read of several
    /// keys, and still admit the deletes that can make the file fit.
    AwaitingDeletes,
}

impl LogBacklog {
    pub fn refuses_writes(self) -> bool {
        matches!(self, Self::Excessive | Self::Critical)
    }

    pub fn refuses_read_parts(self, version: ClusterVersion) -> bool {
        matches!(self, Self::Critical | Self::AwaitingDeletes)
            || (self == Self::Excessive && version < ClusterVersion::V6)
    }

    pub fn admits_snapshots(self) -> bool {
        matches!(self, Self::Normal | Self::AwaitingDeletes)
    }

    /// Returns the backlog that stands for this one at `version`.
    pub fn convert_to_version(self, version: ClusterVersion) -> Self {
        match self {
            Self::Critical if version < ClusterVersion::V6 => Self::Excessive,
            Self::AwaitingDeletes if version < ClusterVersion::V6 => Self::Normal,
            _ => self,
        }
    }
}

/// Since cluster version 5. Lets a sealer find a move of its range that every member has forgotten.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum MoveCheck {
    /// Precedes the report of a member of the configuration log: the nodes to which its state may have moved that log.
    Targets(Vec<NodeId>),
    /// Asks a target for `Holds`, if it has a replica, and then for `Answer`.
    Query {
        round: u64,
    },
    Answer {
        round: u64,
    },
}
