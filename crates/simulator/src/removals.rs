//! Checks that no replica moves to a node after its removal.

use epochkv_consensus::{Epoch, RangeId};
use epochkv_control::{Directory, NodeState};

use crate::simulation::Simulation;
use crate::{Failure, FailureKind};

/// Returns whether `directory` has a later route than that of `epoch`, so that its members no longer matter.
fn is_replaced(epoch: &Epoch, directory: &Directory) -> bool {
    let route = match epoch.range {
        RangeId::CONFIGURATION => directory.get_configuration_route(),
        _ => directory.find_route(&epoch.interval.start),
    };
    route.is_none_or(|route| route.number > epoch.route_number)
}

impl Simulation {
    /// Returns the directory with the highest version among the running nodes.
    pub fn find_latest_directory(&self) -> Option<&Directory> {
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        let directories = processes.map(|process| process.node.get_directory());
        directories.max_by_key(|directory| directory.get_version())
    }

    /// Fails if a removed node is a member of a current epoch, recorded or not.
    pub fn check_removed_nodes(&self) -> Result<(), Failure> {
        let Some(directory) = self.find_latest_directory() else { return Ok(()) };
        for entry in directory.iter_nodes().filter(|entry| entry.state == NodeState::Removed) {
            let (node, mut epochs) = (entry.info.id, self.monitor.latest_epochs.iter());
            if let Some(epoch) = epochs
                .find(|epoch| epoch.find_member(node).is_some() && !is_replaced(epoch, directory))
            {
                let message = format!("the removed node {node} is a member of {epoch:?}");
                return Err(self.create_failure(FailureKind::Divergence, message));
            }
        }
        Ok(())
    }
}
