//! What the runtime exchanges with the node for a watch.

use bytes::Bytes;
use epochkv_kv::KeyChange;

use crate::Refusal;
use crate::format::{WatchTarget, decode_change};

/// The longest time that a poll stays open.
pub const WATCH_HEARTBEAT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(5);

/// The start of a watch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WatchRequest {
    /// The keys.
    pub target: WatchTarget,
    /// A [`WatchUpdate::cursor`] of the same keys, or `None` to start with the present keys.
    pub cursor: Option<Bytes>,
    /// Distinguishes the cursors of a cluster from those of its copies, which have its ID.
    pub cluster_name: String,
}

/// An input for one watch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WatchCommand {
    /// Creates the watch, whose ID this boot has not used.
    Open(Box<WatchRequest>),
    /// Asks for one result, which follows within [`WATCH_HEARTBEAT_INTERVAL`]. An error ends the watch.
    Poll {
        /// The limit on the size of the result's changes. See [`WatchUpdate::next_update_bytes`].
        max_bytes: usize,
    },
    /// Ends the watch. An open poll gets no result.
    Close,
}

/// The changes since the previous update.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WatchUpdate {
    pub(super) chunks: Vec<Bytes>,
    /// Resumes the watch after this update. It is `None` until all ranges have answered, and no change precedes the first.
    pub cursor: Option<Bytes>,
    /// Whether the updates so far have every state that the keys had at the start of the watch, or a later one.
    pub is_caught_up: bool,
    /// The `max_bytes` with which the next poll takes the changes that still wait, or 0 if none do.
    pub next_update_bytes: usize,
}

impl WatchUpdate {
    /// Returns whether [`Self::iter_changes`] has any.
    pub fn has_changes(&self) -> bool {
        !self.chunks.is_empty()
    }

    /// Iterates over the changes, each with the buffer that holds its key and value.
    pub fn iter_changes(&self) -> impl Iterator<Item = (KeyChange<'_>, &Bytes)> {
        self.chunks.iter().flat_map(|chunk| {
            let mut input = &chunk[..];
            std::iter::from_fn(move || Some((decode_change(&mut input)?, chunk)))
        })
    }
}

/// Why a watch has ended.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WatchError {
    /// Unless the request is invalid, the last cursor resumes the watch on any node.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// No node can resume from the cursor.
    #[error("{0}; start the watch without a cursor, and discard the keys that it does not list")]
    CursorExpired(String),
}

/// The answer to [`WatchCommand::Poll`].
pub type WatchResult = Result<WatchUpdate, WatchError>;
