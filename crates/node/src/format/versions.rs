//! The lowest cluster version at which each variant may leave the node or reach its disk.
//!
//! A node marks each frame and its own metadata with its cluster version, and adopts a higher one from a frame before it
//! handles that frame. So whatever holds content of a version is marked with it, and a release that does not support
//! the version refuses the frame or the data directory before it uses any of the content.
//!
//! No match here has a wildcard, so a new variant does not compile until it names its version.

use epochkv_consensus::{
    Cause, Closing, DependencyMessage, Epoch, Message, PinnedProtocol, ProtocolKind, Record,
    SwitchMessage,
};
use epochkv_control::{Change, ClusterVersion, ConfigAnswer, ConfigCommand, ConfigQuery};
use epochkv_kv::{
    Condition, LifetimeOperation, Operation, RemovalStep, RestoredRecord, WriteStatus,
};

use super::frame::{FrameKind, PeerMessage, StreamItem};
use super::record::LogRecord;
use super::relay::RelayedMessage;
use super::snapshot::SnapshotPart;
use super::watch::{FeedItem, WatchContent};
use crate::{Refusal, Request, Response};

const V1: ClusterVersion = ClusterVersion::V1;
const V2: ClusterVersion = ClusterVersion::V2;

/// A value that is sent to peers or written to the disk.
pub(crate) trait VersionedContent {
    /// Returns the lowest cluster version whose nodes can decode the value and everything in it.
    fn get_min_version(&self) -> ClusterVersion;

    /// Panics if the value needs more than `cluster_version`, which means that its producer lacks a version check.
    #[track_caller]
    fn assert_supported(&self, cluster_version: ClusterVersion) {
        if cluster_version < ClusterVersion::LATEST {
            let min_version = self.get_min_version();
            assert!(
                min_version <= cluster_version,
                "a {} needs cluster version {min_version}, and this node has {cluster_version}",
                std::any::type_name::<Self>()
            );
        }
    }
}

impl<T: VersionedContent> VersionedContent for &T {
    fn get_min_version(&self) -> ClusterVersion {
        T::get_min_version(self)
    }
}

impl VersionedContent for FrameKind {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::Link(_) | Self::ClockProbe { .. } | Self::ClockReading { .. } => V1,
            Self::SourcedClockReading { .. } | Self::Detection(_) => V2,
            Self::DatedLink(..) | Self::IntervalProbe(_) | Self::IntervalReading { .. } => {
                ClusterVersion::V5
            }
            Self::TimeProbe { .. } | Self::TimeReading { .. } => ClusterVersion::V6,
        }
    }
}

impl<M: VersionedContent> VersionedContent for PeerMessage<M> {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::Consensus { message, .. } => message.get_min_version(),
            Self::Plan(planned) => planned.change.get_min_version(),
            Self::Forward { request, .. } => request.get_min_version(),
            Self::Reply { response, .. } => response.get_min_version(),
            Self::Stream { item, .. } => item.get_min_version(),
            Self::ReserveExhausted | Self::RefuseReplica(_) => V2,
            Self::OfferReplica { epoch, .. } => epoch.get_min_version().max(V2),
            Self::Holds { epoch, .. } | Self::Learn(epoch) => epoch.get_min_version(),
            Self::HoldsUnusable(epoch) => epoch.get_min_version().max(ClusterVersion::V6),
            Self::BulkProbe { .. } | Self::BulkProbeAnswer { .. } => ClusterVersion::V6,
            Self::QueryHolding(_)
            | Self::Recorded { .. }
            | Self::Digest { .. }
            | Self::Redirect { .. }
            | Self::Follow { .. }
            | Self::Unfollow { .. }
            | Self::Gossip(_)
            | Self::FetchDirectory { .. }
            | Self::Directory(_)
            | Self::PreviousPosition { .. } => V1,
            Self::Fragment { .. } => V2,
            Self::Compressed { .. } => ClusterVersion::V5,
            Self::StreamProposal { .. } | Self::StreamVote { .. } | Self::ExpiredTimes(_) => {
                ClusterVersion::V3
            }
            Self::RelayRequest { request, .. } => request.get_min_version().max(ClusterVersion::V3),
            Self::Relay(envelope) => envelope.message.get_min_version(),
            Self::ForwardWithFirstUse { request, .. } => {
                request.get_min_version().max(ClusterVersion::V4)
            }
            // Its messages are encoded. Their parts have the flag of the part checksum only from version 6 on.
            Self::Transactions(_) => ClusterVersion::V5,
            Self::MoveCheck(..) | Self::Durations(_) => ClusterVersion::V5,
            Self::LogBacklog(super::LogBacklog::Critical | super::LogBacklog::AwaitingDeletes) => {
                ClusterVersion::V6
            }
            Self::LogBacklog(_) => ClusterVersion::V5,
            Self::Watch(message) => message.content.get_min_version(),
            Self::RejectFirstUse { .. } | Self::LostNodes(_) | Self::ExemptRecords => {
                ClusterVersion::V4
            }
        }
    }
}

impl VersionedContent for WatchContent {
    fn get_min_version(&self) -> ClusterVersion {
        let needs_version_6 = |(_, item): &(_, FeedItem)| {
            matches!(item, FeedItem::Boots { .. } | FeedItem::Interrupted)
        };
        match self {
            Self::Items { items, .. } if items.iter().any(needs_version_6) => ClusterVersion::V6,
            Self::Items { .. }
            | Self::Commands { .. }
            | Self::Reset(_)
            | Self::RequestHorizons(_) => ClusterVersion::V5,
            Self::CommandsReceipt(..) | Self::ItemsReceipt(..) => ClusterVersion::V6,
        }
    }
}

impl VersionedContent for RelayedMessage {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::Plan(planned) => planned.change.get_min_version().max(ClusterVersion::V3),
            Self::AnnounceAddress(_)
            | Self::AddressHints(_)
            | Self::FindRoutes { .. }
            | Self::RouteHints(_) => ClusterVersion::V4,
            Self::ExchangeAddresses { .. } => ClusterVersion::V6,
            Self::FetchDirectory { .. } | Self::Directory(_) | Self::Version(_) => {
                ClusterVersion::V3
            }
        }
    }
}

impl VersionedContent for StreamItem {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::Snapshot(part) => part.get_min_version(),
            Self::Record(_, record) => record.get_min_version(),
            Self::Close(_, closing) => closing.get_min_version(),
            Self::SnapshotEnd | Self::CaughtUp | Self::End => V1,
            Self::Measurements(_) => ClusterVersion::V5,
        }
    }
}

impl VersionedContent for SnapshotPart {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::Header(header) => header.log.epoch.get_min_version(),
            Self::Entries(_) | Self::State(_) => V1,
            Self::Restarts(_) => ClusterVersion::V6,
            Self::HeaderExtension(_) => V2,
            Self::DeltaBase(_) => ClusterVersion::V3,
        }
    }
}

impl<R: VersionedContent> VersionedContent for LogRecord<R> {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::Consensus { record, .. } => record.get_min_version(),
            Self::SnapshotPart { part, .. } => part.get_min_version(),
            Self::Metadata(metadata) => metadata.format_version,
            Self::Close { closing, .. } => closing.get_min_version(),
            Self::Install { .. }
            | Self::LowerTrust { .. }
            | Self::Remove { .. }
            | Self::Checkpoint(_) => V1,
            // Only damage causes it, after which the first release would erase the directory. It refuses this record.
            Self::LostReplicas { .. } => V1,
            Self::CheckpointBoots(_) => ClusterVersion::V4,
            Self::Measurement(_) => ClusterVersion::V5,
        }
    }
}

impl VersionedContent for Record {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::Append(..)
            | Self::Decide(..)
            | Self::Execute(_)
            | Self::Collect { .. }
            | Self::Promise(_) => V1,
            Self::Accept(_, closing) => closing.get_min_version(),
        }
    }
}

impl VersionedContent for Message {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::Switch(SwitchMessage::Close { closing, .. } | SwitchMessage::Closed(closing)) => {
                closing.get_min_version()
            }
            Self::Switch(SwitchMessage::Collected(_)) => ClusterVersion::V4,
            Self::ProposeEarly { .. } | Self::Cutover(_) | Self::SubmitEarly { .. } => V2,
            Self::Opened
            | Self::Submit(_)
            | Self::Propose { .. }
            | Self::Acknowledge(_)
            | Self::Progress { .. }
            | Self::Sealed
            | Self::Dependency(
                DependencyMessage::Disagree { .. }
                | DependencyMessage::Accept { .. }
                | DependencyMessage::Accepted { .. }
                | DependencyMessage::Commit { .. },
            )
            | Self::Switch(
                SwitchMessage::Seal(_)
                | SwitchMessage::Report { .. }
                | SwitchMessage::Reject(_)
                | SwitchMessage::Accepted { .. }
                | SwitchMessage::Chosen(_)
                | SwitchMessage::Fetch { .. }
                | SwitchMessage::Supply(..),
            ) => V1,
        }
    }
}

impl VersionedContent for Closing {
    fn get_min_version(&self) -> ClusterVersion {
        self.successors.iter().map(Epoch::get_min_version).fold(V1, Ord::max)
    }
}

impl VersionedContent for Epoch {
    fn get_min_version(&self) -> ClusterVersion {
        let protocol_version = match self.protocol {
            ProtocolKind::MultiPaxos { .. }
            | ProtocolKind::Dependency
            | ProtocolKind::Timestamp { .. } => V1,
        };
        let cause_version = match self.cause {
            Cause::Initialization
            | Cause::Recovery
            | Cause::Escape
            | Cause::Improvement
            | Cause::Pin
            | Cause::Split
            | Cause::Move
            | Cause::Verification
            | Cause::Compaction => V1,
            Cause::Purge => V2,
        };
        protocol_version.max(cause_version)
    }
}

impl VersionedContent for PinnedProtocol {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::MultiPaxos { .. } | Self::Dependency | Self::Timestamp => V1,
        }
    }
}

impl VersionedContent for Request {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            // It never leaves the node.
            Self::Copy(_) => V1,
            // The router forwards it only at version 6.
            Self::QuorumGet(_) => V1,
            Self::Write(command) => command.operation.get_min_version(),
            Self::Batch(_) | Self::Hold(..) => ClusterVersion::V5,
            Self::Transaction(transaction) => (transaction.operations.iter())
                .map(|item| item.operation.get_min_version())
                .fold(ClusterVersion::V5, Ord::max),
            Self::FindResult(_) => ClusterVersion::V5,
            Self::Configure(command) => command.get_min_version(),
            Self::Get(_)
            | Self::Scan(_)
            | Self::Query(
                ConfigQuery::Summary
                | ConfigQuery::Ranges
                | ConfigQuery::History(_)
                | ConfigQuery::Events(_),
            ) => V1,
            Self::Query(ConfigQuery::RangePage(_)) => V2,
            Self::Query(ConfigQuery::RangePageWithMoves(_)) => ClusterVersion::V4,
            Self::Query(ConfigQuery::RangePageWithTargets(_)) => ClusterVersion::V5,
        }
    }
}

impl VersionedContent for Response {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            // They never leave the node.
            Self::Copy(_) | Self::Refused(Refusal::Saturated | Refusal::LegNotAllowed) => V1,
            Self::Write(result) => result.status.get_min_version(),
            Self::Batch(_) | Self::Hold(_) | Self::Transaction(_) => ClusterVersion::V5,
            Self::Get(state) if !state.lifetime.is_unlimited() => ClusterVersion::V5,
            Self::Query(answer) => match **answer {
                ConfigAnswer::Summary(_) | ConfigAnswer::Ranges(_) | ConfigAnswer::Epochs(_) => V1,
                ConfigAnswer::RangesWithMoves(_) => ClusterVersion::V4,
                ConfigAnswer::RangesWithTargets(..) => ClusterVersion::V5,
            },
            Self::Get(_)
            | Self::Scan(_)
            | Self::Configure(_)
            | Self::Unknown
            | Self::Refused(
                Refusal::Invalid(_)
                | Refusal::Overloaded
                | Refusal::Full(_)
                | Refusal::Unavailable
                | Refusal::Uninitialized,
            ) => V1,
        }
    }
}

impl VersionedContent for Operation {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::Put { condition, .. } | Self::Delete { condition } => match condition {
                Condition::Always
                | Condition::Absent
                | Condition::Present
                | Condition::ValueEquals(_)
                | Condition::VersionEquals(_) => V1,
            },
            Self::Add { .. } | Self::Resolve => V1,
            Self::Get | Self::Check { .. } | Self::Guard => ClusterVersion::V5,
            Self::Lifetime(operation) => operation.get_min_version(),
            Self::RemoveRequestIds { .. } => V2,
            Self::Removal(step) => match **step {
                RemovalStep::RaiseStampFloor(_)
                | RemovalStep::RemoveRecords(_)
                | RemovalStep::AdoptRemovedIds(_) => ClusterVersion::V3,
                RemovalStep::RemoveUnlessExempt(..)
                | RemovalStep::ReplaceWithFingerprints(..)
                | RemovalStep::AdoptExpiredIds(_) => ClusterVersion::V4,
                RemovalStep::ReopenPermanentIds(_) => ClusterVersion::V5,
            },
            Self::Restore(record) => match &**record {
                RestoredRecord::Request { result, .. } => result.status.get_min_version(),
                RestoredRecord::Key { .. } | RestoredRecord::VersionFloor(_) => V1,
                RestoredRecord::KeyWithLifetime(_) | RestoredRecord::ResumeExpiry(_) => {
                    ClusterVersion::V5
                }
                RestoredRecord::StartRestore(_) => ClusterVersion::V6,
                RestoredRecord::ExpiryFloor(_) => V2,
                RestoredRecord::Fingerprints(_) => ClusterVersion::V4,
            },
        }
    }
}

impl VersionedContent for LifetimeOperation {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::Put { .. }
            | Self::SetExpiry { .. }
            | Self::GetLifetime
            | Self::DeleteIfPresent
            | Self::ConfirmHold { .. }
            | Self::ExtendHold { .. }
            | Self::CreateHold { .. }
            | Self::ReturnHold { .. }
            | Self::Expire { .. }
            | Self::StoreReceipt { .. }
            | Self::CorrectDeadline { .. } => ClusterVersion::V5,
            Self::ValidateRead { .. }
            | Self::OnCoveredHold { .. }
            | Self::AfterClockSteps { .. }
            | Self::ReturnUnits { .. }
            | Self::GetMarkedLifetime => ClusterVersion::V6,
        }
    }
}

impl VersionedContent for WriteStatus {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::Applied
            | Self::ConditionFailed
            | Self::NotFound
            | Self::OutOfBounds
            | Self::NotAnInteger
            | Self::Overflow
            | Self::Cancelled
            | Self::IdExpired
            | Self::IdMismatch => V1,
            Self::KeyIsHold
            | Self::HoldMismatch
            | Self::HoldConfirmed
            | Self::HoldReleased
            | Self::HoldExpired => ClusterVersion::V5,
        }
    }
}

impl VersionedContent for ConfigCommand {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::RecordEpochs(_)
            | Self::RequestProtocol { .. }
            | Self::AbandonChange { .. }
            | Self::ReportUnreachable { .. }
            | Self::ReportStarted(_)
            | Self::Split { .. }
            | Self::Pin { pin: None, .. }
            | Self::Verify
            | Self::AddNode(_)
            | Self::SetNodeState { .. } => V1,
            Self::Pin { pin: Some(pin), .. } => pin.protocol.get_min_version(),
            Self::RaiseClusterVersion(version) => V2.max(*version),
            Self::Ticketed(..) => ClusterVersion::V3,
            Self::AbandonRefusedMove { .. } => ClusterVersion::V4,
            Self::ReportCapacity { .. } => ClusterVersion::V5,
            Self::RaiseVersionAndTrackMoves(version) => ClusterVersion::V4.max(*version),
        }
    }
}

impl VersionedContent for Change {
    fn get_min_version(&self) -> ClusterVersion {
        match self {
            Self::Protocol { .. }
            | Self::Pin(_)
            | Self::Split { .. }
            | Self::Move { .. }
            | Self::Verify => V1,
        }
    }
}
