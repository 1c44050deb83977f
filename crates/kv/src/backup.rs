//! The records of a backup, and the commands that restore them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Command, IdFingerprint, Lifetime, Operation, ReadResult, WriteResult, WriteStatus};

/// One key record or request record of a [`Store`](crate::Store).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupItem {
    /// The key.
    pub key: Bytes,
    /// The record.
    pub record: RestoredRecord,
}

/// The content of a [`BackupItem`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoredRecord {
    /// The state of the key.
    Key {
        /// The value; `None` for a tombstone.
        value: Option<Bytes>,
        /// The version.
        version: u64,
    },
    /// The stored result of a request on the key.
    Request {
        /// The request ID.
        request_id: Bytes,
        /// The hash of the encoded operation.
        fingerprint: u64,
        /// The result that a duplicate gets.
        result: WriteResult,
    },
    /// A version floor for the key's whole range. It takes effect with
    /// [`Store::activate_version_floor`](crate::Store::activate_version_floor).
    VersionFloor(u64),
    /// The Unix second before which every request ID of the key's whole range counts as expired, whatever the clocks
    /// say. It takes effect at the next closing, and until then the status is `ConditionFailed`.
    ExpiryFloor(u32),
    /// Since cluster version 4: some of the permanent request IDs that were removed from the key. They are answered as expired.
    Fingerprints(Vec<IdFingerprint>),
    /// Since cluster version 5: the state of a key whose lifetime is not unlimited. One with a deadline pauses all expiry
    /// in its range until [`Self::ResumeExpiry`].
    KeyWithLifetime(ReadResult),
    /// Since cluster version 5, for the key's whole range: the restore whose keys have at most this version has finished.
    ResumeExpiry(u64),
    /// Since cluster version 6, for the key's whole range: a restore is unfinished until a [`Self::ResumeExpiry`] with at
    /// least this version.
    StartRestore(u64),
}

impl RestoredRecord {
    /// Returns the record of a key with `state`.
    pub fn from_key_state(state: ReadResult) -> Self {
        match state {
            ReadResult { value, version, lifetime: Lifetime::Unlimited } => {
                Self::Key { value, version }
            }
            state => Self::KeyWithLifetime(state),
        }
    }

    /// Returns the state of the key, if this is a key record.
    pub fn find_key_state(&self) -> Option<ReadResult> {
        match self {
            Self::Key { value, version } => Some(ReadResult::new(value.clone(), *version)),
            Self::KeyWithLifetime(state) => Some(state.clone()),
            _ => None,
        }
    }
}

/// An item that [`BackupItem::decode_items`] cannot decode.
#[derive(Debug, thiserror::Error)]
#[error("backup item {index} is malformed: {cause}")]
pub struct MalformedBackupItem {
    index: usize,
    cause: postcard::Error,
}

impl BackupItem {
    /// Appends the postcard encoding of this item to `output`.
    pub fn encode_item(&self, output: &mut Vec<u8>) {
        *output = postcard::to_extend(self, std::mem::take(output))
            .expect("encoding to a Vec cannot fail");
    }

    /// Decodes the items that [`Self::encode_item`] has appended to `encoded`.
    pub fn decode_items(mut encoded: &[u8]) -> Result<Vec<Self>, MalformedBackupItem> {
        let mut items = Vec::new();
        while !encoded.is_empty() {
            let item;
            (item, encoded) = postcard::take_from_bytes(encoded)
                .map_err(|cause| MalformedBackupItem { index: items.len(), cause })?;
            items.push(item);
        }
        Ok(items)
    }

    /// Returns the command that stores this record.
    ///
    /// The command is idempotent, so it leaves no request record of its own. Its status is
    /// `Applied`, or `ConditionFailed` if the store has this request record already, or a key
    /// record with the same or a higher version. It is `Cancelled` on a key with a queue.
    pub fn into_command(self) -> Command {
        Command {
            key: self.key,
            request_id: Bytes::from_static(b"restore"),
            operation: Operation::Restore(Box::new(self.record)),
        }
    }
}

/// Items with equal identities are states of one record. The variants are in the order of a range file.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum RecordIdentity<'a> {
    Key(&'a Bytes),
    Request(&'a Bytes, &'a Bytes),
    Fingerprints(&'a Bytes, &'a [IdFingerprint]),
}

fn get_identity(BackupItem { key, record }: &BackupItem) -> RecordIdentity<'_> {
    match record {
        RestoredRecord::Request { request_id, .. } => RecordIdentity::Request(request_id, key),
        RestoredRecord::Fingerprints(block) => RecordIdentity::Fingerprints(key, block),
        _ => RecordIdentity::Key(key),
    }
}

/// Sorts `items`, and keeps the last state of each record. As in a store, the answer *expired* replaces no result.
pub fn merge_items(mut items: Vec<BackupItem>) -> Vec<BackupItem> {
    items.sort_by(|first, second| get_identity(first).cmp(&get_identity(second)));
    items.dedup_by(|later, earlier| {
        let is_same_record = get_identity(later) == get_identity(earlier);
        let is_expired = matches!(&later.record, RestoredRecord::Request { result, .. }
            if result.status == WriteStatus::IdExpired);
        if is_same_record && !is_expired {
            std::mem::swap(later, earlier);
        }
        is_same_record
    });
    items
}
