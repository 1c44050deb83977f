//! A compact, append-only set of events, sharded by key so that shards are checked in parallel.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Action, Call, Event, Operation, Outcome, Step, StepResult, TransactionEvent, TransactionStatus,
};

pub(crate) const SHARD_COUNT: usize = 256;
/// A chunk is closed at this size, so recording never copies a large buffer.
const CHUNK_SIZE: usize = 32 << 10;
/// Room for the event that crosses [`CHUNK_SIZE`].
const CHUNK_SLACK: usize = 256;

/// The events of any number of keys, in any order. An event takes about 20 bytes plus its key.
#[derive(Clone, Debug)]
pub struct History {
    /// [`SHARD_COUNT`] shards of single-key events, and then as many of transaction events, by request ID.
    pub(crate) shards: Vec<Shard>,
    pub(crate) event_count: u64,
}

/// The events of the keys with one hash residue.
#[derive(Clone, Debug, Default)]
pub(crate) struct Shard {
    pub(crate) closed_chunks: Vec<Vec<u8>>,
    open_chunk: Vec<u8>,
    /// The `invoked_us` of the open chunk's last event; 0 if it has none.
    last_invoked_us: u64,
}

/// The stored form of an event.
#[derive(Serialize, Deserialize)]
struct EncodedEvent<'a> {
    #[serde(serialize_with = "serialize_key")]
    key: &'a [u8],
    request_id: u64,
    operation: Operation,
    outcome: Outcome,
    /// Relative to the chunk's previous event.
    invoked_delta_us: i64,
    duration_us: u64,
}

/// Returns the shard index of a key or a request ID.
pub(crate) fn select_shard(bytes: &[u8]) -> usize {
    xxh3_64(bytes) as usize % SHARD_COUNT
}

pub(crate) fn serialize_key<S: serde::Serializer>(
    key: &&[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(key)
}

impl Default for History {
    fn default() -> Self {
        Self { shards: vec![Shard::default(); 2 * SHARD_COUNT], event_count: 0 }
    }
}

impl History {
    /// Returns an empty history.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds an event on `key`.
    pub fn record(&mut self, key: &[u8], event: &Event) {
        self.shards[select_shard(key)].append_event(key, event);
        self.event_count += 1;
    }

    /// Adds an attempt at a transaction, a resolve of one, or a read of several keys.
    pub fn record_transaction(&mut self, event: &TransactionEvent) {
        let shard_index = select_shard(&event.request_id.unwrap_or(self.event_count).to_le_bytes());
        self.shards[SHARD_COUNT + shard_index].append_value(event);
        self.event_count += 1;
    }

    /// Adds `entries` of the snapshot `snapshot_id`. Each has an [`Outcome::Read`], or [`Outcome::ScannedAbsent`] for a key that
    /// the test uses and the snapshot lacks.
    pub fn record_snapshot<'a>(
        &mut self,
        snapshot_id: u32,
        entries: impl IntoIterator<Item = (&'a [u8], Outcome)>,
        invoked_us: u64,
        completed_us: u64,
    ) {
        for (key, outcome) in entries {
            let (action, result) = (Action::Plain(Operation::Get), StepResult::Exact(outcome));
            self.record_transaction(&TransactionEvent {
                call: Call::Snapshot(snapshot_id),
                request_id: None,
                steps: vec![Step { key, action, is_required: false, result }],
                status: TransactionStatus::Applied,
                invoked_us,
                completed_us,
            });
        }
    }

    /// Adds a scan page as one read per key.
    ///
    /// `listed` gives each entry's key and outcome. `covered_keys` gives the keys that the test uses between the
    /// page's start and its end; each one that is not listed was absent at some time during the scan.
    pub fn record_scan<'a>(
        &mut self,
        listed: impl IntoIterator<Item = (&'a [u8], Outcome)>,
        covered_keys: impl IntoIterator<Item = &'a [u8]>,
        invoked_us: u64,
        completed_us: u64,
    ) {
        let mut outcomes: std::collections::BTreeMap<_, _> =
            covered_keys.into_iter().map(|key| (key, Outcome::ScannedAbsent)).collect();
        outcomes.extend(listed);
        for (key, outcome) in outcomes {
            self.record(
                key,
                &Event {
                    request_id: 0,
                    operation: Operation::Get,
                    outcome,
                    invoked_us,
                    completed_us,
                },
            );
        }
    }

    /// Adds all events of `other`, whose times must have the same origin.
    pub fn merge(&mut self, other: Self) {
        self.event_count += other.event_count;
        for (shard, mut other_shard) in self.shards.iter_mut().zip(other.shards) {
            shard.closed_chunks.append(&mut other_shard.closed_chunks);
            shard.closed_chunks.push(other_shard.open_chunk);
        }
    }

    /// Returns the count of events.
    pub fn get_event_count(&self) -> u64 {
        self.event_count
    }

    /// Returns the size of the encoded events in bytes.
    pub fn get_size(&self) -> usize {
        self.shards.iter().flat_map(Shard::iter_chunks).map(<[u8]>::len).sum()
    }

    /// Returns every single-key event with its key, in no particular order.
    pub fn iter_events(&self) -> impl Iterator<Item = (&[u8], Event)> {
        self.shards[..SHARD_COUNT].iter().flat_map(Shard::iter_events)
    }

    /// Returns every transaction event, in no particular order.
    pub fn iter_transactions(&self) -> impl Iterator<Item = TransactionEvent<'_>> {
        self.get_transaction_shards().iter().flat_map(Shard::iter_transactions)
    }

    pub(crate) fn has_transactions(&self) -> bool {
        self.iter_transactions().next().is_some()
    }

    pub(crate) fn get_transaction_shards(&self) -> &[Shard] {
        &self.shards[SHARD_COUNT..]
    }
}

impl Shard {
    fn append_event(&mut self, key: &[u8], event: &Event) {
        let encoded = EncodedEvent {
            key,
            request_id: if event.operation == Operation::Get { 0 } else { event.request_id },
            operation: event.operation,
            outcome: event.outcome,
            invoked_delta_us: event.invoked_us.wrapping_sub(self.last_invoked_us) as i64,
            duration_us: event.completed_us.saturating_sub(event.invoked_us),
        };
        self.last_invoked_us = event.invoked_us;
        self.append_value(&encoded);
    }

    fn append_value(&mut self, value: &impl Serialize) {
        postcard::to_io(value, &mut self.open_chunk).expect("writing to a Vec cannot fail");
        if self.open_chunk.len() >= CHUNK_SIZE {
            let next_chunk = Vec::with_capacity(CHUNK_SIZE + CHUNK_SLACK);
            self.closed_chunks.push(std::mem::replace(&mut self.open_chunk, next_chunk));
            self.last_invoked_us = 0;
        }
    }

    pub(crate) fn iter_chunks(&self) -> impl Iterator<Item = &[u8]> {
        self.closed_chunks
            .iter()
            .chain([&self.open_chunk])
            .map(Vec::as_slice)
            .filter(|chunk| !chunk.is_empty())
    }

    pub(crate) fn iter_events(&self) -> impl Iterator<Item = (&[u8], Event)> {
        self.iter_chunks()
            .flat_map(decode_chunk)
            .map(|event| event.expect("chunks are encoded by append or validated by read_from"))
    }

    pub(crate) fn iter_transactions(&self) -> impl Iterator<Item = TransactionEvent<'_>> {
        self.iter_chunks()
            .flat_map(decode_values)
            .map(|event| event.expect("chunks are encoded by append or validated by read_from"))
    }
}

/// Decodes consecutive values. It ends after the first error.
pub(crate) fn decode_values<'a, T: Deserialize<'a>>(
    mut bytes: &'a [u8],
) -> impl Iterator<Item = postcard::Result<T>> {
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        Some(postcard::take_from_bytes(std::mem::take(&mut bytes)).map(|(value, remainder)| {
            bytes = remainder;
            value
        }))
    })
}

/// Decodes a chunk's single-key events. It ends after the first error.
pub(crate) fn decode_chunk(chunk: &[u8]) -> impl Iterator<Item = postcard::Result<(&[u8], Event)>> {
    let mut invoked_us = 0u64;
    decode_values(chunk).map(move |decoded| {
        let EncodedEvent { key, request_id, operation, outcome, invoked_delta_us, duration_us } =
            decoded?;
        invoked_us = invoked_us.wrapping_add_signed(invoked_delta_us);
        let completed_us = invoked_us.saturating_add(duration_us);
        Ok((key, Event { request_id, operation, outcome, invoked_us, completed_us }))
    })
}
