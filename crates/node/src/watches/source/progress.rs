//! Reports the progress of live keys, keeps their horizons recent, and ends the subscriptions of a replica that has fallen out.

use std::collections::BTreeMap;

use epochkv_consensus::{EpochNumber, NodeId, RangeId};
use epochkv_kv::Store;

use super::{Source, Stage, Subscription};
use crate::context::NodeContext;
use crate::format::{FeedItem, WatchContent, WatchPosition};
use crate::range::{Range, RangeTable};
use crate::watches::transport::Transport;

const PROGRESS_INTERVAL_US: u64 = 200_000;
/// How long a voter may suspect its majority, or know of a later epoch, before its subscriptions end.
const MAX_CUT_OFF_US: u64 = 2_000_000;
/// The same for one switch, or the opening of one epoch. That takes seconds under load, and no other replica is ahead.
const MAX_OUTAGE_US: u64 = 10_000_000;
/// The time between two horizons while a position is before a change that was sent. A resumed watch repeats such changes.
const ACTIVE_HORIZON_INTERVAL_US: u64 = 2_000_000;
/// The same for an idle range of a watch on several ranges, whose cursor is small only if their positions are close.
const IDLE_HORIZON_INTERVAL_US: u64 = 10_000_000;

#[derive(Debug, Default)]
pub(super) struct RangeProgress {
    pub has_new_changes: bool,
    /// The count of subscriptions whose watch has keys elsewhere too.
    pub spanning_count: usize,
    reported_s: u32,
    /// The progress that covers the changes that were sent.
    covering_s: u32,
    /// When a horizon was last requested.
    horizon_at_us: Option<u64>,
    checked_at_us: u64,
    /// The epoch in which `outage_us` and `cut_off_us` have accumulated.
    checked_epoch: Option<EpochNumber>,
    outage_us: u64,
    cut_off_us: u64,
}

/// Returns the replica of range `id`, if it has reported every change since the range's first subscription.
pub(super) fn find_watched_store(id: RangeId, ranges: &RangeTable) -> Option<(&Range, &Store)> {
    let range = ranges.find(id).filter(|range| range.data.volatile.is_watched)?;
    Some((range, range.data.durable.state.find_store()?))
}

/// Returns the lowest stamp of any change that `range` has yet to execute.
fn get_floor_s(range: &Range) -> u32 {
    range.replica.get_log().get_header().horizon_floor_s
}

/// Returns [`get_floor_s`] as the time of a position.
pub(super) fn get_progress_s(range: &Range, store: &Store) -> u32 {
    store.get_watch_clock().convert_to_time_s(get_floor_s(range))
}

impl RangeProgress {
    /// Returns whether the replica still gets its range's commands.
    fn check_replica(&mut self, range: &Range, context: &NodeContext) -> bool {
        let now_us = context.get_time_us();
        // A longer interval between two checks is a pause of this node.
        let elapsed_us = (now_us - std::mem::replace(&mut self.checked_at_us, now_us))
            .min(2 * PROGRESS_INTERVAL_US);
        let epoch_number = Some(range.data.epoch_number);
        let is_same_epoch =
            std::mem::replace(&mut self.checked_epoch, epoch_number) == epoch_number;
        for (duration_us, is_running) in [
            (&mut self.outage_us, range.may_be_obsolete()),
            (&mut self.cut_off_us, range.data.supervision.is_cut_off),
        ] {
            *duration_us = if is_running && is_same_epoch { *duration_us + elapsed_us } else { 0 };
        }
        range.is_voting_or_switching()
            && self.cut_off_us <= context.backoff.scale_duration(MAX_CUT_OFF_US)
            && self.outage_us <= context.backoff.scale_duration(MAX_OUTAGE_US)
    }

    fn take_horizon_request(&mut self, range: &Range, now_us: u64) -> bool {
        if std::mem::take(&mut self.has_new_changes) {
            self.covering_s = range.data.durable.state.get_horizon_s().saturating_add(1);
        }
        let interval_us = match self.spanning_count {
            _ if get_floor_s(range) < self.covering_s => ACTIVE_HORIZON_INTERVAL_US,
            0 => return false,
            _ => IDLE_HORIZON_INTERVAL_US,
        };
        let is_due = self.horizon_at_us.is_none_or(|at_us| now_us >= at_us + interval_us);
        if is_due {
            self.horizon_at_us = Some(now_us);
        }
        is_due
    }
}

impl Subscription {
    fn iter_progress_items(&self, since_s: u32) -> impl Iterator<Item = FeedItem> {
        let unlisted_keys = match &self.stage {
            Stage::Scanning(scan) => scan.find_unlisted_keys().cloned(),
            Stage::Confirming { .. } | Stage::Live => None,
        };
        let position = WatchPosition { since_s, needs_listing: true };
        let live = self.live_keys.clone().map(|keys| FeedItem::Progress { keys, since_s });
        live.into_iter().chain(unlisted_keys.map(|keys| FeedItem::Started { keys, position }))
    }
}

impl Source {
    /// Runs the periodic work. Every executed change must have been forwarded, so that no progress passes one.
    pub fn report_progress(
        &mut self,
        transport: &mut Transport,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        let now_us = context.get_time_us();
        if now_us < self.next_progress_us {
            return;
        }
        self.next_progress_us = now_us + PROGRESS_INTERVAL_US;
        for gateway in self.sessions.list_silent_gateways(context) {
            self.close_session(gateway, ranges);
        }
        let (mut ended_ranges, mut requests) = (Vec::new(), BTreeMap::<NodeId, Vec<_>>::new());
        for (&id, watched) in &mut self.ranges {
            let progress = &mut watched.progress;
            let replica = find_watched_store(id, ranges);
            let Some((range, store)) =
                replica.filter(|(range, _)| progress.check_replica(range, context))
            else {
                ended_ranges.push(id);
                continue;
            };
            let since_s = get_progress_s(range, store);
            if std::mem::replace(&mut progress.reported_s, since_s) < since_s {
                for subscription in watched.index.iter_ids().map(|id| &self.subscriptions[id]) {
                    if self.sessions.has_room(subscription.feed.0, 100, context) {
                        for item in subscription.iter_progress_items(since_s) {
                            self.sessions.push_item(subscription.feed, item);
                        }
                    }
                }
            }
            if progress.take_horizon_request(range, now_us) {
                let coordinator = range.data.nodes[usize::from(range.get_epoch().coordinator)];
                requests.entry(coordinator).or_default().push(id);
            }
        }
        ended_ranges.into_iter().for_each(|id| self.end_range(id, ranges, context));
        self.report_boots_after_upgrade(ranges, context);
        for id in Vec::from_iter(self.awaited_ends.keys().copied()) {
            self.report_catch_up(id, ranges);
        }
        for (coordinator, ids) in requests {
            let path = context.create_relay_path(coordinator);
            transport.send_content(path, WatchContent::RequestHorizons(ids), context);
        }
    }
}
