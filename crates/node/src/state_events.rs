//! What the state machines emit beside the outcomes of commands.
//!
//! Voters, execution tasks, closings and followers all report here, so a consumer misses no executed change. A replica
//! that loads a snapshot or replays its own log at a start reports nothing for that. The views of transactions consume the
//! queue events of voters, and watches the changes of the ranges that they have marked.

use bytes::{Buf, Bytes};
use epochkv_consensus::{RangeId, Release};
use epochkv_kv::{
    ApplySink, Attempt, InlineKey, KeyChange, KeyQueue, QueueEvent, RetainedOutcome, ScanPage,
};

use crate::SMALL_PAYLOAD_BYTES;
use crate::format::{decode_change, encode_change};

/// The total size of the large values that one [`WatchedChanges`] copies beyond the size of their commands. By default, the
/// session of a gateway has room for no more.
const MAX_WATCHED_VALUE_BYTES: usize = 32 << 20;

/// A key with a queue or a retained outcome.
#[derive(Debug)]
pub(crate) struct UnsettledKey {
    pub key: Bytes,
    pub queue: KeyQueue,
    pub retained: Vec<(Attempt, RetainedOutcome)>,
}

/// What the views of one range must see in the order of its executions.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "a box would add an allocation to every part")]
pub(crate) enum ViewInput {
    EpochOpened(Vec<UnsettledKey>),
    /// `request_number` is that of the command, if a request of this node may wait for it.
    Queue {
        key: InlineKey,
        event: QueueEvent,
        request_number: Option<u64>,
    },
    /// A confirmed get has found a queue.
    Get {
        key: Bytes,
        request_number: u64,
    },
    /// A confirmed scan has found `page` in the records of a range with queues.
    Scan {
        request_number: u64,
        page: ScanPage,
    },
}

#[derive(Debug)]
pub(crate) struct ViewEvent {
    pub range: RangeId,
    pub release: Release,
    pub input: ViewInput,
}

/// An item of [`WatchedChanges`].
pub(crate) enum WatchedChange<'a> {
    Complete(KeyChange<'a>),
    /// A change of `key` whose value has exceeded [`MAX_WATCHED_VALUE_BYTES`].
    Omitted {
        key: &'a [u8],
    },
}

impl<'a> WatchedChange<'a> {
    pub fn get_key(&self) -> &'a [u8] {
        let (Self::Complete(KeyChange { key, .. }) | Self::Omitted { key }) = *self;
        key
    }
}

/// The changes of watched ranges, each range's in the order of its executions.
///
/// A change of a deadline has the key's whole value, which no limit on commands covers. So this has a limit of its own.
#[derive(Debug, Default)]
pub(crate) struct WatchedChanges {
    encoded: Vec<u8>,
    /// What counts against [`MAX_WATCHED_VALUE_BYTES`].
    charged_bytes: usize,
}

impl WatchedChanges {
    /// Adds `change`. A large value is free if it fits in `carried_bytes`, from which it is then subtracted.
    fn push_change(&mut self, range: RangeId, change: KeyChange, carried_bytes: &mut usize) {
        let size = change.value.map_or(0, <[u8]>::len);
        let mut is_omitted = false;
        if size > SMALL_PAYLOAD_BYTES {
            if size <= *carried_bytes {
                *carried_bytes -= size;
            } else if self.charged_bytes + size <= MAX_WATCHED_VALUE_BYTES {
                self.charged_bytes += size;
            } else {
                is_omitted = true;
            }
        }
        self.encoded.extend_from_slice(&range.0.to_le_bytes());
        self.encoded.push(is_omitted.into());
        let value = change.value.filter(|_| !is_omitted);
        encode_change(KeyChange { value, ..change }, &mut self.encoded);
    }

    fn append_changes(&mut self, mut later: Self) {
        self.encoded.append(&mut later.encoded);
        self.charged_bytes += later.charged_bytes;
    }

    pub fn iter_changes(&self) -> impl Iterator<Item = (RangeId, WatchedChange<'_>)> {
        let mut input = &self.encoded[..];
        std::iter::from_fn(move || {
            let range = RangeId(input.try_get_u64_le().ok()?);
            let change = match (input.try_get_u8().ok()?, decode_change(&mut input)?) {
                (0, change) => WatchedChange::Complete(change),
                (_, KeyChange { key, .. }) => WatchedChange::Omitted { key },
            };
            Some((range, change))
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct StateEvents {
    change_count: u64,
    queue_event_count: u64,
    view_events: Vec<ViewEvent>,
    watched_changes: WatchedChanges,
}

impl StateEvents {
    /// Adds the events of a task.
    pub fn append_events(&mut self, mut later: Self) {
        self.change_count += later.change_count;
        self.queue_event_count += later.queue_event_count;
        self.view_events.append(&mut later.view_events);
        self.watched_changes.append_changes(later.watched_changes);
    }

    pub fn get_queue_event_count(&self) -> u64 {
        self.queue_event_count
    }

    /// Iterates over the event counters that are not 0, by name.
    pub fn iter_counters(&self) -> impl Iterator<Item = (&'static str, u64)> {
        [("key_change", self.change_count), ("queue_event", self.queue_event_count)]
            .into_iter()
            .filter(|&(_, count)| count > 0)
    }

    /// Returns the sink for a command that has `release`. Its queue events go to the views of `range`, if there is one.
    #[inline]
    pub fn create_sink(
        &mut self,
        range: Option<RangeId>,
        release: Release,
        request_number: Option<u64>,
    ) -> CommandSink<'_> {
        CommandSink {
            events: self,
            range,
            release,
            request_number,
            watched_range: None,
            carried_bytes: 0,
        }
    }

    pub fn has_watched_changes(&self) -> bool {
        !self.watched_changes.encoded.is_empty()
    }

    pub fn take_watched_changes(&mut self) -> WatchedChanges {
        std::mem::take(&mut self.watched_changes)
    }

    pub fn push_view_event(&mut self, event: ViewEvent) {
        self.view_events.push(event);
    }

    pub fn has_view_events(&self) -> bool {
        !self.view_events.is_empty()
    }

    /// Exchanges the events for `buffer`, which is empty and only lends its capacity.
    pub fn exchange_view_events(&mut self, buffer: &mut Vec<ViewEvent>) {
        std::mem::swap(&mut self.view_events, buffer);
    }
}

/// See [`StateEvents::create_sink`].
pub(crate) struct CommandSink<'a> {
    events: &'a mut StateEvents,
    range: Option<RangeId>,
    release: Release,
    request_number: Option<u64>,
    watched_range: Option<RangeId>,
    /// The part of the command's payload that no watched value has used.
    carried_bytes: usize,
}

impl CommandSink<'_> {
    /// Returns a sink that also keeps the changes for the watches of `watched_range`, if there is one.
    #[inline]
    pub fn with_watched_range(self, watched_range: Option<RangeId>) -> Self {
        Self { watched_range, ..self }
    }

    /// Returns a sink that copies watched values of up to `payload_bytes` in total without a charge.
    #[inline]
    pub fn with_payload_bytes(self, payload_bytes: usize) -> Self {
        Self { carried_bytes: payload_bytes, ..self }
    }
}

impl ApplySink for CommandSink<'_> {
    fn push_change(&mut self, change: KeyChange) {
        self.events.change_count += 1;
        if let Some(range) = self.watched_range {
            self.events.watched_changes.push_change(range, change, &mut self.carried_bytes);
        }
    }

    fn push_queue_event(&mut self, key: &[u8], event: QueueEvent) {
        self.events.queue_event_count += 1;
        if let Self { range: Some(range), release, request_number, .. } = *self {
            let input = ViewInput::Queue { key: InlineKey::from_slice(key), event, request_number };
            self.events.push_view_event(ViewEvent { range, release, input });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_values_beyond_their_payloads_and_the_limit_are_omitted() {
        const SIZE: usize = MAX_WATCHED_VALUE_BYTES / 2;
        let (mut events, value) = (StateEvents::default(), vec![7; SIZE]);
        // Each command has its payload size and the sizes of its values.
        let commands: [(usize, &[usize]); 4] =
            [(SIZE, &[SIZE]), (0, &[SIZE; 3]), (0, &[SMALL_PAYLOAD_BYTES]), (SIZE, &[SIZE; 2])];
        for (payload_bytes, sizes) in commands {
            let mut sink = events
                .create_sink(None, Release::Immediately, None)
                .with_watched_range(Some(RangeId(1)))
                .with_payload_bytes(payload_bytes);
            for &size in sizes {
                sink.push_change(KeyChange {
                    key: b"key",
                    value: Some(&value[..size]),
                    version: 1,
                });
            }
        }
        let changes = events.take_watched_changes();
        let omissions = (changes.iter_changes())
            .map(|(_, change)| matches!(change, WatchedChange::Omitted { key: b"key" }));
        assert_eq!(Vec::from_iter(omissions), [false, false, false, true, false, false, true]);
    }
}
