//! Checks that no request, timeout or failure adds a link.
//!
//! The first frame between two nodes opens their link, and its sender must have a reason in the placement.

use std::collections::BTreeSet;

use epochkv_consensus::NodeId;

use crate::simulation::Simulation;
use crate::{Failure, FailureKind};

#[derive(Debug, Default)]
pub(crate) struct Dials {
    /// Each pair of linked nodes, in both orders.
    links: BTreeSet<(NodeId, NodeId)>,
    /// The time, the sender and the receiver of each first frame for which the sender's state had no reason.
    unexplained: Vec<(u64, NodeId, NodeId)>,
}

impl Simulation {
    /// Notes that the machine at `index` sends a frame to `receiver`.
    pub fn record_frame_receiver(&mut self, index: usize, receiver: NodeId) {
        let (machine, now_us) = (&self.machines[index], self.get_time_us());
        let sender = machine.config.info.id;
        if self.dials.links.insert((sender, receiver)) {
            self.dials.links.insert((receiver, sender));
            if machine.process.as_ref().is_some_and(|process| !process.node.may_dial(receiver)) {
                self.dials.unexplained.push((now_us, sender, receiver));
            }
        }
    }

    /// Fails for a link without a reason. A frame can leave after its sender has dropped the epoch that caused it, so any
    /// common epoch counts.
    pub fn check_dials(&mut self) -> Result<(), Failure> {
        let count_peers =
            |node| self.dials.links.range((node, NodeId(0))..=(node, NodeId(u32::MAX))).count();
        let peer_counts = self.machines.iter().map(|machine| count_peers(machine.config.info.id));
        self.counters.add_count("sim_max_peers", peer_counts.max().unwrap_or(0) as u64);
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
