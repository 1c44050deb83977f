//! The injected state of the network between the nodes.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_api::NodeId;
use epochkv_platform::FaultRules;
use serde::{Deserialize, Serialize};

use crate::Topology;
use crate::error::{Error, Result};

/// The current delays, losses and partitions. Each node's [`FaultRules`] are derived from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Network {
    pub topology: Topology,
    /// No frame crosses the boundary of any of these groups.
    pub isolated_groups: BTreeSet<BTreeSet<NodeId>>,
    /// Pairs of a sender and a receiver between which frames are dropped.
    pub cut_links: BTreeSet<(NodeId, NodeId)>,
    /// The lost packets per million, by the receiver's region and the sender's.
    #[serde(default)]
    losses_ppm: BTreeMap<String, BTreeMap<String, u32>>,
}

impl Network {
    pub fn new(topology: Topology) -> Self {
        let (isolated_groups, cut_links, losses_ppm) = Default::default();
        Self { topology, isolated_groups, cut_links, losses_ppm }
    }

    /// Sets the share of the packets that are lost between two regions, each way, or inside one.
    pub fn set_loss(&mut self, first: &str, second: &str, loss_percent: f64) -> Result<()> {
        self.topology.check_regions([first, second])?;
        if !(0.0..=100.0).contains(&loss_percent) {
            return Err(Error::Invalid(format!(
                "loss_percent {loss_percent} must be from 0 to 100"
            )));
        }
        for (receiver, sender) in [(first, second), (second, first)] {
            let losses_ppm = self.losses_ppm.entry(receiver.to_owned()).or_default();
            losses_ppm.insert(sender.to_owned(), (loss_percent * 1e4).round() as u32);
            losses_ppm.retain(|_, loss_ppm| *loss_ppm > 0);
        }
        Ok(())
    }

    /// Returns the rules of `receiver`, in a cluster whose IDs are 1 to `node_count`.
    pub fn get_rules(&self, receiver: NodeId, region: &str, node_count: u32) -> FaultRules {
        let is_blocked = |sender: &NodeId| {
            let separates =
                |group: &BTreeSet<_>| group.contains(sender) != group.contains(&receiver);
            self.cut_links.contains(&(*sender, receiver))
                || self.isolated_groups.iter().any(separates)
        };
        FaultRules {
            blocked_nodes: (1..=node_count).map(NodeId).filter(is_blocked).collect(),
            delays_us: self.topology.get_delays_us(region),
            losses_ppm: self.losses_ppm.get(region).cloned().unwrap_or_default(),
            sync_us: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn isolation_is_symmetric_and_a_cut_is_one_way() {
        let mut network = Network::new(Topology::create_delmora());
        network.isolated_groups.insert([NodeId(1), NodeId(2)].into());
        network.cut_links.insert((NodeId(3), NodeId(4)));
        let blocked_ids = [1, 2, 3, 4].map(|id| {
            let rules = network.get_rules(NodeId(id), "sydney", 4);
            rules.blocked_nodes.iter().map(|node| node.0).collect::<Vec<_>>()
        });
        assert_eq!(blocked_ids, [vec![3, 4], vec![3, 4], vec![1, 2], vec![1, 2, 3]]);
    }
}
