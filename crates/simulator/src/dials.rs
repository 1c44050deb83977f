//! Checks that no request, timeout or failure adds a link.
//!
//! The first frame between two nodes opens their link, and its sender must have a reason in the placement. The
//! probes of the clocks go to a fixed sample of the nodes, and give no other frame a reason.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_consensus::{NodeId, RangeId};
use epochkv_control::Change;
use epochkv_node::OutgoingFrame;

use crate::process::Process;
use crate::simulation::Simulation;
use crate::{Failure, FailureKind};

/// How long a frame may wait for a sync, while the reason for its link ends.
const MAX_FRAME_DELAY_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(crate) struct Dials {
    /// Each pair of linked nodes, in both orders.
    links: BTreeSet<(NodeId, NodeId)>,
    /// Each node's directory version, and when it last changed or the node had only its seeds to dial.
    changes: BTreeMap<NodeId, (u64, u64)>,
    /// The ranges and the nodes of the moves that the configuration log has planned. A closing may have to query those.
    move_targets: BTreeSet<(RangeId, NodeId)>,
    /// The time, the sender and the receiver of each first frame for which the sender's state had no reason.
    unexplained: Vec<(u64, NodeId, NodeId)>,
}

impl Simulation {
    /// Notes that the machine at `index` sends `frames`.
    pub fn record_dials(&mut self, index: usize, frames: &[OutgoingFrame]) {
        let (machine, now_us) = (&self.machines[index], self.get_time_us());
        let Some(Process { node, .. }) = &machine.process else { return };
        let (sender, dials) = (machine.config.info.id, &mut self.dials);
        // A plan reaches another node only in a frame, so this sees it before any sender can act on it.
        for (planned, _) in
            node.find_configuration_state().iter().flat_map(|state| state.iter_planned_changes())
        {
            if let Change::Move { nodes } = &planned.change {
                dials.move_targets.extend(nodes.iter().map(|&target| (planned.range, target)));
            }
        }
        let version = node.get_directory().get_version();
        let change = dials.changes.entry(sender).or_default();
        if change.0 != version || !node.has_responsive_neighbor() {
            *change = (version, now_us);
        }
        let is_settled = now_us >= change.1 + MAX_FRAME_DELAY_US;
        for frame in frames {
            let receiver = frame.node;
            if !dials.links.contains(&(sender, receiver)) && !node.is_clock_sample_frame(frame) {
                dials.links.extend([(sender, receiver), (receiver, sender)]);
                let is_move_target = |range| {
                    dials.move_targets.contains(&(range, receiver))
                        && node.list_awaited_move_targets(range).contains(&receiver)
                };
                let has_reason = node.may_dial(receiver)
                    || node.list_range_ids().into_iter().any(is_move_target);
                match (has_reason, is_settled) {
                    (true, _) => {}
                    (false, true) => dials.unexplained.push((now_us, sender, receiver)),
                    (false, false) => self.counters.add_count("sim_exempt_link", 1),
                }
            }
        }
    }

    /// Fails for a link without a reason. A frame can leave after its sender has dropped the epoch that caused it, so any
    /// common epoch counts.
    pub fn check_dials(&self) -> Result<(), Failure> {
        let mut dials = self.dials.unexplained.iter();
        match dials.find(|&&(_, sender, receiver)| !self.monitor.has_common_epoch(sender, receiver))
        {
            None => Ok(()),
            Some(&(time_us, sender, receiver)) => {
                let message = format!(
                    "node {sender} dialed node {receiver}, which is no neighbor and shares no range"
                );
                Err(Failure { kind: FailureKind::Links, time_us, message })
            }
        }
    }
}
