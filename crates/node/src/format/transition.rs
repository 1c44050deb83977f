//! The change that every replica makes to its state at a closing, besides executing the carried commands.

use epochkv_consensus::{Cause, Epoch};

/// A closing is the only point that all replicas pass in the same state, so only there can they change it outside a
/// command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transition {
    /// Activates the version floor of a restore, and hashes the state.
    Verification,
    /// Removes the old tombstones, and continues a removal of request IDs.
    Compaction,
    /// Removes all tombstones from before the horizon. Since cluster version 2.
    Purge,
}

impl Transition {
    /// Returns the transition of the closing that opened `epoch`, if it had one.
    pub fn from_successor(epoch: &Epoch) -> Option<Self> {
        match epoch.cause {
            Cause::Verification => Some(Self::Verification),
            Cause::Compaction => Some(Self::Compaction),
            Cause::Purge => Some(Self::Purge),
            Cause::Initialization
            | Cause::Recovery
            | Cause::Escape
            | Cause::Improvement
            | Cause::Pin
            | Cause::Split
            | Cause::Move => None,
        }
    }

    /// Returns its encoding. The released format of a closing has no field for it, so its successors' cause carries it.
    pub fn into_cause(self) -> Cause {
        match self {
            Self::Verification => Cause::Verification,
            Self::Compaction => Cause::Compaction,
            Self::Purge => Cause::Purge,
        }
    }
}
