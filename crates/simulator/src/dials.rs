//! Checks that no request, timeout or failure adds a link.
//!
//! The first frame between two nodes opens their link, and its sender must have a reason in the placement.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_consensus::NodeId;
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
    /// The time, the sender and the receiver of each first frame for which the sender's state had no reason.
    unexplained: Vec<(u64, NodeId, NodeId)>,
}

impl Simulation {
    /// Notes that the machine at `index` sends `frames`.
    pub fn record_dials(&mut self, index: usize, frames: &[OutgoingFrame]) {
        let (machine, now_us) = (&self.machines[index], self.get_time_us());
        let Some(Process { node, .. }) = &machine.process else { return };
        let (sender, dials) = (machine.config.info.id, &mut self.dials);
        let version = node.get_directory().get_version();
        let change = dials.changes.entry(sender).or_default();
        if change.0 != version || !node.has_responsive_neighbor() {
            *change = (version, now_us);
        }
        let is_settled = now_us >= change.1 + MAX_FRAME_DELAY_US;
        for &OutgoingFrame { node: receiver, .. } in frames {
            if dials.links.insert((sender, receiver)) {
                dials.links.insert((receiver, sender));
                match (node.may_dial(receiver), is_settled) {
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
