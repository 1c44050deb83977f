//! Decides which nodes each range should be on.
//!
//! Every range is assigned to a *copyset*: a set of `replica_count` nodes, spread over as many regions as possible.
//! A node is in one or two copysets, so its peer count does not grow with the cluster. `membership` edits the copysets
//! when an operator changes the node list, `balance` assigns ranges to them, `quotas` keeps each node within its
//! capacity, and `target` substitutes nodes that are temporarily unreachable. Nothing here knows where replicas are; the state machine plans the moves.

mod balance;
mod membership;
mod quotas;
mod target;

use std::collections::{BTreeMap, BTreeSet};

use epochkv_consensus::{NodeId, RangeId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::quotas::Constraints;
pub(crate) use self::quotas::Quota;
use crate::{ClusterVersion, NodeInfo};

/// The copyset count per node that placement aims for, unless disjoint copysets cover all initial nodes.
const COPYSETS_PER_NODE: usize = 2;

/// Nodes in ascending order.
type Copyset = SmallVec<[NodeId; epochkv_consensus::MAX_MEMBERS]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PlacedNode {
    /// An index into [`Placement::regions`].
    region: usize,
    is_active: bool,
    is_reachable: bool,
    copyset_count: usize,
    /// The count of ranges that are assigned to the node's copysets.
    range_count: usize,
}

/// The copysets and the assignment of ranges to them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Placement {
    replica_count: usize,
    /// Region names, in the order of their first node.
    regions: Vec<String>,
    nodes: BTreeMap<NodeId, PlacedNode>,
    /// The (region, ID) of every node that is active and reachable.
    available_nodes: BTreeSet<(usize, NodeId)>,
    copysets: BTreeMap<Copyset, BTreeSet<RangeId>>,
    assignments: BTreeMap<RangeId, Copyset>,
    /// The ranges whose target may have changed since [`Placement::take_changed_ranges`].
    changed_ranges: BTreeSet<RangeId>,
    has_changed_nodes: bool,
    is_balanced: bool,
    /// Derived from the nodes' reports at each entry.
    #[serde(skip)]
    quotas: BTreeMap<NodeId, Quota>,
    /// Derived from the members and the moves at each entry, since cluster version 6.
    #[serde(skip)]
    constraints: Constraints,
}

impl Placement {
    /// Builds the copysets of a new cluster, which has at least `replica_count` nodes.
    pub fn new<'a>(
        nodes: impl Iterator<Item = &'a NodeInfo>,
        replica_count: usize,
        version: ClusterVersion,
    ) -> Self {
        let mut placement = Self { replica_count, ..Self::default() };
        nodes.for_each(|info| placement.register_node(info));
        if version >= ClusterVersion::V3 {
            // Half the copysets give half the links, each with twice the commands per frame.
            let mut sparse = placement.clone();
            sparse.create_initial_copysets(1);
            if sparse.nodes.values().all(|node| node.copyset_count == 1) {
                return sparse;
            }
        }
        placement.create_initial_copysets(COPYSETS_PER_NODE);
        placement
    }

    /// Returns the replicas per range.
    pub fn get_replica_count(&self) -> usize {
        self.replica_count
    }

    /// Returns the ranges whose target may have changed since the last call.
    pub fn take_changed_ranges(&mut self) -> BTreeSet<RangeId> {
        if std::mem::take(&mut self.has_changed_nodes) {
            self.changed_ranges.extend(self.assignments.keys());
        }
        std::mem::take(&mut self.changed_ranges)
    }

    /// Makes balancing run again.
    pub fn request_balancing(&mut self) {
        self.is_balanced = false;
    }

    /// Returns whether the target of any range may have changed since [`Self::take_changed_ranges`].
    pub fn has_changed_nodes(&self) -> bool {
        self.has_changed_nodes
    }

    /// Returns whether `range` has a copyset.
    pub fn is_assigned(&self, range: RangeId) -> bool {
        self.assignments.contains_key(&range)
    }

    /// Removes a retired range from its copyset.
    pub fn unassign_range(&mut self, range: RangeId) {
        let Some(copyset) = self.assignments.remove(&range) else { return };
        self.copysets.entry(copyset.clone()).or_default().remove(&range);
        self.update_nodes(&copyset, |node| node.range_count -= 1);
    }

    fn assign_range(&mut self, range: RangeId, copyset: &Copyset) {
        self.unassign_range(range);
        self.insert_copyset(copyset).insert(range);
        self.update_nodes(copyset, |node| node.range_count += 1);
        self.assignments.insert(range, copyset.clone());
        self.changed_ranges.insert(range);
        self.is_balanced = false;
    }

    /// Adds `copyset` if it is new, and returns its ranges.
    fn insert_copyset(&mut self, copyset: &Copyset) -> &mut BTreeSet<RangeId> {
        if !self.copysets.contains_key(copyset) {
            self.update_nodes(copyset, |node| node.copyset_count += 1);
            self.is_balanced = false;
        }
        self.copysets.entry(copyset.clone()).or_default()
    }

    /// Deals the ranges of `old` to `successors` in turn, and removes `old`.
    fn replace_copyset(&mut self, old: &Copyset, successors: &[Copyset]) {
        for successor in successors {
            self.insert_copyset(successor);
        }
        for (range, successor) in
            self.copysets[old].clone().into_iter().zip(successors.iter().cycle())
        {
            self.assign_range(range, successor);
        }
        self.copysets.remove(old);
        self.update_nodes(old, |node| node.copyset_count -= 1);
    }

    fn register_node(&mut self, info: &NodeInfo) {
        let region =
            self.regions.iter().position(|name| *name == info.region).unwrap_or_else(|| {
                self.regions.push(info.region.clone());
                self.regions.len() - 1
            });
        let node = PlacedNode {
            region,
            is_active: true,
            is_reachable: true,
            copyset_count: 0,
            range_count: 0,
        };
        self.nodes.entry(info.id).or_insert(node);
        self.update_availability(info.id, |node| node.is_active = true);
    }

    /// Changes whether `id` is active or reachable, which may change the target of any range.
    fn update_availability(&mut self, id: NodeId, update: impl Fn(&mut PlacedNode)) {
        let Some(node) = self.nodes.get_mut(&id) else { return };
        update(node);
        if node.is_active && node.is_reachable {
            self.available_nodes.insert((node.region, id));
        } else {
            self.available_nodes.remove(&(node.region, id));
        }
        self.has_changed_nodes = true;
    }

    fn update_nodes(&mut self, copyset: &Copyset, update: impl Fn(&mut PlacedNode)) {
        for node in copyset {
            update(self.nodes.get_mut(node).expect("every node of a copyset is registered"));
        }
    }

    fn get_region(&self, node: NodeId) -> Option<usize> {
        self.nodes.get(&node).map(|node| node.region)
    }

    /// Returns the sum of the range counts of the nodes in `copyset`.
    fn get_load(&self, copyset: &Copyset) -> usize {
        copyset.iter().map(|node| self.nodes[node].range_count).sum()
    }
}

/// Returns the count of nodes that a range leaves when it moves from `source` to `destination`.
fn count_differences(source: &Copyset, destination: &Copyset) -> usize {
    source.iter().filter(|node| !destination.contains(node)).count()
}
