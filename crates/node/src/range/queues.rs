//! What a replica knows about the queues of its keys. The views themselves are in `transactions`.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_consensus::{MemberSet, ProtocolKind, Release};
use epochkv_kv::{ApplySink, Settle};
use xxhash_rust::xxh3::xxh3_64;

use super::Range;
use super::successors::Intent;
use crate::Refusal;
use crate::context::NodeContext;
use crate::format::Transition;
use crate::state_events::{StateEvents, UnsettledKey, ViewEvent, ViewInput};
use crate::state_machine::{SETTLE_REQUEST_NUMBER, encode_settle};

/// The size of a range's queues and retained outcomes from which its keys with queues refuse commands.
const MAX_UNSETTLED_BYTES: u64 = 64 << 20;
/// The size of a range's timestamps of absent keys from which it refuses to read further ones. Half of it causes a closing.
const MAX_READ_TIMESTAMP_BYTES: u64 = 8 << 20;
/// The size of those timestamps that causes a closing once the epoch is [`READ_TIMESTAMP_EPOCH_US`] old.
const MIN_MERGED_READ_TIMESTAMP_BYTES: u64 = 64 << 10;
const READ_TIMESTAMP_EPOCH_US: u64 = 60_000_000;

/// Why a key makes no progress.
#[derive(Clone, Debug)]
pub(crate) struct KeyStall {
    /// The key whose vote is missing.
    pub awaited_key: Bytes,
    pub since_us: u64,
}

#[derive(Debug, Default)]
pub(crate) struct QueueState {
    /// The replica has opened its epoch as a voter, and the views have got all its queue events since.
    pub has_views: bool,
    /// The queues and the retained outcomes have reached their limit.
    pub is_full: bool,
    /// The monotonic time until which only the coordinator proposes parts, in dependency order.
    pub single_lane_until_us: u64,
    stalls: BTreeMap<Bytes, KeyStall>,
}

impl QueueState {
    pub fn set_stall(&mut self, key: &Bytes, stall: Option<KeyStall>) {
        match stall {
            Some(stall) => self.stalls.insert(key.clone(), stall),
            None => self.stalls.remove(key),
        };
    }

    pub fn get_stalls(&self) -> &BTreeMap<Bytes, KeyStall> {
        &self.stalls
    }
}

impl Range {
    /// Returns the members to which origins must send the parts of transactions.
    pub fn get_part_proposers(&self, now_us: u64) -> MemberSet {
        let epoch = self.get_epoch();
        match epoch.protocol {
            ProtocolKind::Dependency if now_us < self.data.queues.single_lane_until_us => {
                MemberSet::from_member(epoch.coordinator)
            }
            _ => self.get_proposers(),
        }
    }

    /// Gives the views the queues with which the epoch opens.
    pub(super) fn open_views(&mut self, context: &mut NodeContext) {
        let Some(store) = self.data.durable.state.find_store() else { return };
        let keys = store.list_unsettled_keys().into_iter().map(|key| UnsettledKey {
            queue: store.copy_queue(&key),
            retained: store.list_retained_outcomes(&key),
            key,
        });
        let input = ViewInput::EpochOpened(keys.collect());
        let event = ViewEvent { range: self.data.id, release: Release::AfterSync, input };
        context.events.get_state_sink().push_view_event(event);
        self.data.queues.has_views = true;
    }

    /// Returns the sink for the commands that this replica executes outside a poll.
    pub fn create_sink<'a>(&self, events: &'a mut StateEvents) -> impl ApplySink + use<'a> {
        events
            .create_sink(
                self.data.queues.has_views.then_some(self.data.id),
                Release::AfterSync,
                None,
            )
            .with_watched_range(self.data.volatile.is_watched.then_some(self.data.id))
    }

    /// Refuses a read of `key` while that waits for a stalled range. Waiting requests would use up the node's admission.
    pub fn check_stall(&self, key: &[u8]) -> Result<(), Refusal> {
        if self.data.queues.stalls.contains_key(key) { Err(Refusal::Unavailable) } else { Ok(()) }
    }

    /// Refuses a command that would join a stalled queue of `key`, or any queue of a range that has reached its limit.
    pub fn check_queue(&self, key: &[u8]) -> Result<(), Refusal> {
        self.check_stall(key)?;
        if self.data.queues.is_full && self.has_queue(key) {
            return Err(Refusal::Overloaded);
        }
        Ok(())
    }

    pub fn has_queue(&self, key: &[u8]) -> bool {
        let store = self.data.durable.state.find_store();
        store.is_some_and(|store| store.find_queue_end(key).is_some())
    }

    /// Returns the present value of [`QueueState::is_full`], which follows only at each tick.
    pub fn has_full_queues(&self) -> bool {
        let store = self.data.durable.state.find_store();
        store.is_some_and(|store| store.get_unsettled_bytes() >= MAX_UNSETTLED_BYTES)
    }

    /// Refuses a read part that may add to the timestamps of absent keys, while those have reached their limit.
    pub fn check_read_timestamps(&self, key: &[u8]) -> Result<(), Refusal> {
        let is_refused = self.data.durable.state.find_store().is_some_and(|store| {
            store.get_read_timestamp_bytes() >= MAX_READ_TIMESTAMP_BYTES
                && store.get(key).value.is_none()
        });
        if is_refused { Err(Refusal::Overloaded) } else { Ok(()) }
    }

    /// Returns the switch whose closing frees the timestamps of absent keys, if that is due.
    pub(super) fn find_read_timestamp_switch(&self, now_us: u64) -> Option<Intent> {
        let size = self.data.durable.state.find_store()?.get_read_timestamp_bytes();
        let is_old = now_us >= self.data.supervision.opened_at_us + READ_TIMESTAMP_EPOCH_US;
        let due_size =
            if is_old { MIN_MERGED_READ_TIMESTAMP_BYTES } else { MAX_READ_TIMESTAMP_BYTES / 2 };
        (size >= due_size).then(|| {
            let reason = format!("the timestamps of absent keys take {size} bytes");
            Intent::from_transition(Transition::Compaction, reason)
        })
    }

    /// Orders `settle` on `key`. The replica must be voting.
    pub fn submit_settle(&mut self, key: &[u8], settle: &Settle, context: &mut NodeContext) {
        self.submit_payload(
            SETTLE_REQUEST_NUMBER,
            xxh3_64(key),
            encode_settle(key, settle),
            context,
        );
    }
}
