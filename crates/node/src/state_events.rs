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

use crate::format::{decode_change, encode_change};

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

/// The changes of watched ranges, each range's in the order of its executions.
#[derive(Debug, Default)]
pub(crate) struct WatchedChanges(Vec<u8>);

impl WatchedChanges {
    fn push_change(&mut self, range: RangeId, change: KeyChange) {
        self.0.extend_from_slice(&range.0.to_le_bytes());
        encode_change(change, &mut self.0);
    }

    pub fn iter_changes(&self) -> impl Iterator<Item = (RangeId, KeyChange<'_>)> {
        let mut input = &self.0[..];
        std::iter::from_fn(move || {
            Some((RangeId(input.try_get_u64_le().ok()?), decode_change(&mut input)?))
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
        self.watched_changes.0.append(&mut later.watched_changes.0);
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
        CommandSink { events: self, range, release, request_number, watched_range: None }
    }

    pub fn has_watched_changes(&self) -> bool {
        !self.watched_changes.0.is_empty()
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
}

impl CommandSink<'_> {
    /// Returns a sink that also keeps the changes for the watches of `watched_range`, if there is one.
    #[inline]
    pub fn with_watched_range(self, watched_range: Option<RangeId>) -> Self {
        Self { watched_range, ..self }
    }
}

impl ApplySink for CommandSink<'_> {
    fn push_change(&mut self, change: KeyChange) {
        self.events.change_count += 1;
        if let Some(range) = self.watched_range {
            self.events.watched_changes.push_change(range, change);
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
