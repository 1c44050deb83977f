//! Tells the origins that wait for a range its proposers, in the flush in which it takes parts again.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_consensus::{NodeId, RangeId};

use super::NodeParts;
use super::proposer::{is_ready, send_proposers};
use crate::admission::Admission;

/// How long a query is kept. An origin that still waits has repeated it by then.
const QUERY_LIFETIME_US: u64 = 500_000;

/// For each local range, the key and the arrival time of each origin's latest query.
#[derive(Debug, Default)]
pub(super) struct ProposerQueries(BTreeMap<RangeId, BTreeMap<NodeId, (Bytes, u64)>>);

impl ProposerQueries {
    /// The range's visit is urgent, so that an idle one recovers as soon as a transaction needs it.
    pub fn add_query(&mut self, origin: NodeId, key: Bytes, parts: &mut NodeParts) {
        if let Some(id) = parts.ranges.find_id_by_key(&key) {
            parts.ranges.schedule_request(id);
            self.0.entry(id).or_default().insert(origin, (key, parts.context.get_time_us()));
        }
    }

    #[inline]
    pub fn answer_queries(&mut self, NodeParts { ranges, context, .. }: &mut NodeParts) {
        self.0.retain(|&id, queries| {
            let Some(range) = ranges.find(id) else { return false };
            let takes_parts = is_ready(range, context)
                && Admission::admits_write(range.replica.get_log(), context.get_settings());
            if takes_parts {
                for (origin, (key, _)) in std::mem::take(queries) {
                    send_proposers(origin, key, range, context);
                }
            }
            !queries.is_empty()
        });
    }

    pub fn handle_tick(&mut self, now_us: u64) {
        for queries in self.0.values_mut() {
            queries.retain(|_, (_, arrived_at_us)| now_us < *arrived_at_us + QUERY_LIFETIME_US);
        }
    }
}
