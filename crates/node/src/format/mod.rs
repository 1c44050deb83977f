//! Everything that a node sends to its peers or writes to its disk. It is data only, and uses no part of the node.
//!
//! The encoding is not self-describing, so a released struct or variant never changes. `versions` names the cluster
//! version from which each variant may be produced.

mod compact;
mod compression;
mod frame;
mod measurement;
mod record;
#[cfg(test)]
mod recorded_formats;
mod relay;
mod restarts;
mod snapshot;
mod transaction;
mod transition;
mod versions;
mod watch;

pub(crate) use self::compact::{CompactDecoder, CompactEncoder, HEAD_SIZE};
pub(crate) use self::compression::{compress_body, decompress_body};
pub use self::frame::FrameError;
pub(crate) use self::frame::*;
pub(crate) use self::measurement::{MeasurementEnd, MeasurementId, MeasurementRecord};
pub(crate) use self::record::{LogRecord, Metadata, SavedStep, SnapshotChunk};
pub(crate) use self::relay::{Envelope, RelayPath, RelayedMessage};
pub(crate) use self::restarts::{BootHash, RestartHistory, list_named_boots};
pub(crate) use self::snapshot::*;
pub use self::transaction::PauseAction;
pub(crate) use self::transaction::*;
pub(crate) use self::transition::Transition;
pub(crate) use self::versions::VersionedContent;
pub(crate) use self::watch::*;
