//! Tells a gateway the boots by which it checks a cursor, and by which its next cursors name this history.
//!
//! A cluster that returns to the copies of its stopped nodes has never run the boots of the discarded time. A source's boot is
//! named by an epoch that its confirming read has reached, so every later source of the same history has passed that epoch.

use super::progress::find_watched_store;
use super::{Source, Stage};
use crate::ClusterVersion;
use crate::context::NodeContext;
use crate::format::{BootHash, FeedItem, list_named_boots};
use crate::range::RangeTable;

impl Source {
    /// Reports the boots if the confirmed subscription `id` has the first key of its watch.
    pub(super) fn report_boots(&mut self, id: usize, ranges: &RangeTable, context: &NodeContext) {
        let subscription = &self.subscriptions[id];
        if subscription.keys.start == subscription.target.get_prefix()
            && context.get_cluster_version() >= ClusterVersion::V6
            && let Some((range, _)) = find_watched_store(subscription.range, ranges)
        {
            let source = BootHash::from_boot(context.get_boot());
            let named = list_named_boots(range.data.durable.restarts.as_ref(), range.get_epoch());
            self.sessions.push_item(subscription.feed, FeedItem::Boots { source, named });
        }
    }

    /// Reports the boots once to the subscriptions that were confirmed before the rise to cluster version 6.
    pub(super) fn report_boots_after_upgrade(
        &mut self,
        ranges: &RangeTable,
        context: &NodeContext,
    ) {
        if context.get_cluster_version() < ClusterVersion::V6
            || std::mem::replace(&mut self.has_reported_boots, true)
        {
            return;
        }
        let confirmed = (self.subscriptions.iter())
            .filter(|(_, subscription)| !matches!(subscription.stage, Stage::Confirming { .. }));
        for id in Vec::from_iter(confirmed.map(|(id, _)| id)) {
            self.report_boots(id, ranges, context);
        }
    }
}
