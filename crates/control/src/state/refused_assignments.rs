//! Reverts the assignment of a range whose optional move no node accepts, so that placement chooses another range.
//!
//! Placement knows only the mean size of a replica, from reports that can be seconds old. The target knows both sizes.

use std::collections::BTreeSet;

use epochkv_consensus::RangeId;
use serde::{Deserialize, Serialize};

use super::{ConfigState, get_member_nodes};

/// The time from the last reverted assignment until those ranges can be reassigned. It exceeds the delay of a retry, so
/// placement tries every other range first.
const DEFERRAL_MS: u64 = 30_000;

/// The ranges whose assignments were reverted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RefusedAssignments {
    pub ranges: BTreeSet<RangeId>,
    /// The time of the rate limiter at which `ranges` is cleared.
    expiry_ms: u64,
}

impl ConfigState {
    pub(super) fn expire_refused_assignments(&mut self, now_ms: u64) {
        let refused = &mut self.extension.refused_assignments;
        if !refused.ranges.is_empty() && now_ms >= refused.expiry_ms {
            *refused = RefusedAssignments::default();
            self.placement.request_balancing();
        }
    }

    /// Reverts the refused part of each move that is due for a retry and has no candidate left.
    pub(super) fn revert_refused_assignments(&mut self, now_ms: u64) {
        for (range, refusing_nodes) in self.extension.refusing_nodes.clone() {
            let Some(nodes) = self.find_due_replacements(range).filter(|nodes| {
                !self.planned.contains_key(&range)
                    && self.select_move_after_refusal(range, nodes).is_none()
            }) else {
                continue;
            };
            for (member, node) in get_member_nodes(&self.epochs[&range]).into_iter().zip(nodes) {
                if refusing_nodes.contains(&node)
                    && self.placement.revert_assignment(range, node, member)
                {
                    let refused = &mut self.extension.refused_assignments;
                    refused.ranges.insert(range);
                    refused.expiry_ms = now_ms + DEFERRAL_MS;
                }
            }
        }
    }
}
