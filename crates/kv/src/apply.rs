//! The inputs and outputs of [`Store::apply_command`](crate::Store::apply_command).

use serde::{Deserialize, Serialize};

use crate::{Attempt, EntryNumber, QueueEvent, WriteResult};

/// A record has a separate first use if its horizon is further ahead of the origin's time.
const MAX_HORIZON_LEAD_S: u32 = 60;

/// The times that a logged command carries. Execution reads no clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandTime {
    pub(crate) horizon_s: u32,
    pub(crate) origin_s: Option<u32>,
    pub(crate) keeps_first_use: bool,
}

impl CommandTime {
    /// `horizon_s` is the time that the proposer assigned; it need not rise from command to command. An ID that has expired
    /// at it gives `IdExpired` whether or not its record still exists.
    ///
    /// Since cluster version 2 a command has its origin's Unix time `origin_s`: an ID that expires before it gives
    /// `IdExpired` too, and a UUID is one ID in any letter case.
    pub fn new(horizon_s: u32, origin_s: Option<u32>) -> Self {
        Self { horizon_s, origin_s, keeps_first_use: false }
    }

    /// Like [`Self::new`], since cluster version 4. If wrong clocks have left `horizon_s` far ahead of `origin_s`, a record
    /// keeps `origin_s` too, from which a removal counts its age.
    pub fn with_first_use(horizon_s: u32, origin_s: u32) -> Self {
        let keeps_first_use =
            origin_s > 0 && horizon_s.saturating_sub(origin_s) > MAX_HORIZON_LEAD_S;
        Self { horizon_s, origin_s: Some(origin_s), keeps_first_use }
    }
}

/// What is known about a command at its log position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CommandOutcome {
    /// The result of a [`Command`](crate::Command), or of a [`Part`](crate::Part) without a vote.
    Write(WriteResult),
    /// The results of a non-empty prefix of the steps of a [`Batch`](crate::Batch).
    Batch(Vec<WriteResult>),
    /// The command has joined its key's queue. Its result follows from an evaluation of that queue, at the latest in
    /// [`QueueEvent::Drained`].
    Queued(EntryNumber),
    /// The command is a part that was not admitted.
    Rejected {
        /// The attempt that a retry must exceed.
        key_timestamp: Attempt,
    },
    /// The command would copy more than its [`Reservation`](crate::Reservation) covers. It has no effect, and stores no
    /// record. A part with an attempt is `Rejected` instead.
    Unreserved {
        /// The size that a retry must reserve.
        required_bytes: usize,
    },
    /// The command is a [`Settle`](crate::Settle).
    Settled,
}

impl CommandOutcome {
    /// Returns the result of a single write.
    pub fn into_write_result(self) -> Option<WriteResult> {
        match self {
            Self::Write(result) => Some(result),
            _ => None,
        }
    }
}

/// The state of a key after a command has changed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyChange<'a> {
    /// The key.
    pub key: &'a [u8],
    /// The new value, or `None` after a deletion.
    pub value: Option<&'a [u8]>,
    /// The new version.
    pub version: u64,
}

/// Receives what a command emits beside its outcome.
pub trait ApplySink {
    /// Takes the new state of a key. The changes of one key arrive in version order, and a duplicate has none.
    fn push_change(&mut self, change: KeyChange);

    /// Takes a change of the queue of `key`, after the changes of the key that it causes.
    fn push_queue_event(&mut self, key: &[u8], event: QueueEvent);
}

/// The sink for a store that nothing observes.
#[derive(Clone, Copy, Debug)]
pub struct DiscardingSink;

impl ApplySink for DiscardingSink {
    fn push_change(&mut self, _: KeyChange) {}

    fn push_queue_event(&mut self, _: &[u8], _: QueueEvent) {}
}
