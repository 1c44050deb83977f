//! The fixed set of nodes through which this node reaches those with which it shares no range.
//!
//! It follows from the node list alone, so no request, timeout or failure adds a link. A small cluster is a full mesh.
//! In a larger one each region is a grid, filled row by row in the order of the IDs. A node's neighbors are its row, its
//! column, and one node of each other region. So two nodes of a region are two hops apart, on two disjoint paths.
//!
//! Nodes whose lists differ may disagree about the grid. That costs hops, which [`MAX_HOP_COUNT`] limits.

use std::collections::BTreeMap;

use epochkv_consensus::NodeId;
use epochkv_control::{Directory, NodeState};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::format::RelayPath;
use crate::network::Links;

/// The most links that a message crosses: one to another region, two in its grid, and three of detours.
pub(crate) const MAX_HOP_COUNT: u8 = 6;
/// A cluster of at most this many rows is a full mesh.
const MAX_FULL_MESH_ROW_COUNT: usize = 3;

/// The count of the clocks that represent a grid, with the own one.
const CLOCK_SAMPLE_SIZE: usize = 15;

/// The position of a node.
#[derive(Clone, Copy, Debug)]
struct Slot {
    region_index: usize,
    index: usize,
}

/// This node's view of the overlay.
#[derive(Debug, Default)]
pub(crate) struct Overlay {
    /// Its column, its row, and then the other regions. Each part starts after this node, which spreads the first choices.
    neighbors: Vec<NodeId>,
    /// `None` in a full mesh, and while the node list lacks this node.
    grid: Option<Grid>,
}

#[derive(Debug)]
struct Grid {
    own_slot: Slot,
    width: usize,
    slots: FxHashMap<NodeId, Slot>,
    regions: Vec<Vec<NodeId>>,
    /// Other nodes of all regions, in proportion to their sizes.
    clock_sample: Vec<NodeId>,
}

impl Overlay {
    /// Builds the overlay of `own_id`. A row has at least `min_width` nodes.
    pub fn new(own_id: NodeId, directory: &Directory, min_width: usize) -> Self {
        let entries = (directory.iter_nodes())
            .filter(|entry| !matches!(entry.state, NodeState::Removed | NodeState::Lost));
        let nodes: Vec<_> = entries.clone().map(|entry| entry.info.id).collect();
        let Ok(own_index) = nodes.binary_search(&own_id) else { return Self::default() };
        if nodes.len() <= MAX_FULL_MESH_ROW_COUNT * min_width {
            let neighbors = iter_others(own_index, nodes.len()).map(|index| nodes[index]).collect();
            return Self { neighbors, grid: None };
        }
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for entry in entries {
            regions.entry(&entry.info.region).or_default().push(entry.info.id);
        }
        let grid = Grid::new(own_id, regions.into_values().collect(), min_width);
        Self { neighbors: grid.list_neighbors(), grid: Some(grid) }
    }

    pub fn get_neighbors(&self) -> &[NodeId] {
        &self.neighbors
    }

    /// Returns whether `node` is a neighbor, or has no slot and so no path through relays.
    pub fn permits_link(&self, node: NodeId) -> bool {
        self.grid
            .as_ref()
            .is_none_or(|grid| !grid.slots.contains_key(&node) || self.neighbors.contains(&node))
    }

    /// Returns the next node on a shortest path to `target`, or `None` if every such relay has failed. It is `target`
    /// itself if this node may link to it. Different values of `rotation` select different paths.
    pub fn select_next_hop(
        &self,
        target: NodeId,
        rotation: usize,
        links: &Links,
    ) -> Option<NodeId> {
        let needs_relay = !links.shares_range(target) && !self.permits_link(target);
        let Some(grid) = self.grid.as_ref().filter(|_| needs_relay) else { return Some(target) };
        let slot = grid.slots[&target];
        if slot.region_index == grid.own_slot.region_index {
            return select_responsive(grid.iter_corners(slot.index), rotation, links);
        }
        // The links to the peers are open already.
        let is_in_region = |node: &NodeId| {
            grid.slots.get(node).is_some_and(|other| other.region_index == slot.region_index)
        };
        let peers = links.iter_range_peers().map(|(node, _)| node).filter(is_in_region);
        let counterpart = grid.get_counterpart(slot.region_index);
        select_responsive(peers.chain(Some(counterpart).filter(|_| rotation > 0)), rotation, links)
            .or_else(|| select_responsive([counterpart].into_iter(), rotation, links))
    }

    pub fn has_responsive_neighbor(&self, links: &Links) -> bool {
        self.neighbors.iter().any(|&node| is_responsive(node, links))
    }

    /// Returns a neighbor that answers, for a `path` whose next hop has failed.
    ///
    /// A neighbor in this region has other relays, but shares a partition between two regions. One in another region avoids
    /// that partition, but usually has the same relay. This node cannot tell the two faults apart, so the detours of a
    /// message alternate between the two kinds. A target in this region needs no other region.
    pub fn select_detour(&self, path: &RelayPath, links: &Links) -> Option<NodeId> {
        let is_preferred = |node: &NodeId| {
            let Some(grid) = &self.grid else { return true };
            if grid.is_in_own_region(path.target) {
                return grid.is_in_own_region(*node);
            }
            grid.is_in_own_region(*node) == path.remaining_hop_count.is_multiple_of(2)
        };
        // The hop count varies the choice, so that two nodes do not return the message to each other until it is dropped.
        let rotation = usize::from(path.rotation) + usize::from(path.remaining_hop_count / 2);
        let neighbors = self.neighbors.iter().copied();
        select_responsive(neighbors.clone().filter(is_preferred), rotation, links)
            .or_else(|| select_responsive(neighbors, rotation, links))
    }

    /// Returns whether the neighbors and this node have `replica_count` clocks, so that a minority of wrong ones has no
    /// effect. Only a grid of a few nodes has fewer.
    pub fn has_enough_clocks(&self, replica_count: usize) -> bool {
        self.neighbors.len() + 1 >= replica_count
    }

    /// Returns the nodes to ask for the time: the configuration log's `members`, or in a grid as many neighbors, because
    /// each member would have a link to every node. Those that answer are first, and of them those in other regions.
    pub fn list_clock_sources(&self, members: &[NodeId], links: &Links) -> Vec<NodeId> {
        if self.grid.is_none() || !self.has_enough_clocks(members.len()) {
            return members.to_vec();
        }
        let mut nodes: Vec<_> = self.neighbors.iter().rev().copied().collect();
        nodes.sort_by_key(|&node| links.is_suspected(node));
        nodes.truncate(members.len());
        nodes
    }

    /// Returns the nodes whose clocks decide on deadlines, besides the range peers: all nodes of a full mesh, or a sample
    /// of a grid. Most neighbors in a grid are in one region, whose clocks can be wrong together.
    pub fn get_deadline_clock_sources(&self) -> &[NodeId] {
        self.grid.as_ref().map_or(&self.neighbors, |grid| &grid.clock_sample)
    }

    /// Runs at each tick. A failed neighbor gets no messages, so only heartbeats can show that it has returned.
    pub fn monitor_failed_neighbors(&self, links: &mut Links, now_us: u64) {
        for &node in &self.neighbors {
            if !is_responsive(node, links) {
                links.monitor_peer(node, now_us);
            }
        }
    }
}

impl Grid {
    fn new(own_id: NodeId, regions: Vec<Vec<NodeId>>, min_width: usize) -> Self {
        let mut slots = FxHashMap::default();
        for (region_index, nodes) in regions.iter().enumerate() {
            slots.extend(
                nodes.iter().zip(0..).map(|(&node, index)| (node, Slot { region_index, index })),
            );
        }
        let own_slot = slots[&own_id];
        let square_width = (regions[own_slot.region_index].len() - 1).isqrt() + 1;
        let nodes = regions.concat();
        let own_index = nodes.iter().position(|&node| node == own_id).expect("it has a slot");
        // The added 1 connects all nodes, also if the sample's size divides their count.
        let distances =
            (1..CLOCK_SAMPLE_SIZE).map(|rank| rank * nodes.len() / CLOCK_SAMPLE_SIZE + 1);
        let clock_sample =
            distances.map(|distance| nodes[(own_index + distance) % nodes.len()]).collect();
        Self { own_slot, width: square_width.max(min_width), slots, regions, clock_sample }
    }

    fn list_neighbors(&self) -> Vec<NodeId> {
        let (Slot { region_index, index: own_index }, width) = (self.own_slot, self.width);
        let nodes = &self.regions[region_index];
        let others = iter_others(own_index, nodes.len());
        let column = others.clone().filter(|index| index % width == own_index % width);
        let row = others.filter(|&index| {
            self.get_corner(own_index, index) == index
                || self.get_corner(index, own_index) == own_index
        });
        let counterparts =
            iter_others(region_index, self.regions.len()).map(|index| self.get_counterpart(index));
        column.chain(row).map(|index| nodes[index]).chain(counterparts).collect()
    }

    fn is_in_own_region(&self, node: NodeId) -> bool {
        self.slots.get(&node).is_some_and(|slot| slot.region_index == self.own_slot.region_index)
    }

    /// Returns this node's neighbor in another region.
    fn get_counterpart(&self, region_index: usize) -> NodeId {
        let nodes = &self.regions[region_index];
        nodes[self.own_slot.index % nodes.len()]
    }

    /// Iterates over the common neighbors of this node and the one at `index` in its region.
    fn iter_corners(&self, index: usize) -> impl Iterator<Item = NodeId> {
        let (own_index, nodes) = (self.own_slot.index, &self.regions[self.own_slot.region_index]);
        let corners = [self.get_corner(own_index, index), self.get_corner(index, own_index)];
        corners.into_iter().map(|corner| nodes[corner])
    }

    /// Returns the index in this node's region that is in the row of `row_of` and the column of `column_of`. Where the last
    /// row is short, a node of that column completes it. The nodes of the last row take theirs from different rows.
    fn get_corner(&self, row_of: usize, column_of: usize) -> usize {
        let (row, column) = (row_of / self.width, column_of % self.width);
        let is_missing =
            row * self.width + column >= self.regions[self.own_slot.region_index].len();
        (if is_missing { row_of % self.width % row } else { row }) * self.width + column
    }
}

/// Iterates over the indexes below `count` except `own_index`, starting after it.
fn iter_others(own_index: usize, count: usize) -> impl Iterator<Item = usize> + Clone {
    (own_index + 1..count).chain(0..own_index)
}

fn is_responsive(node: NodeId, links: &Links) -> bool {
    !links.is_suspected(node) && !links.is_unresponsive(node)
}

fn select_responsive(
    nodes: impl Iterator<Item = NodeId>,
    rotation: usize,
    links: &Links,
) -> Option<NodeId> {
    let nodes: SmallVec<[_; 4]> = nodes.filter(|&node| is_responsive(node, links)).collect();
    Some(nodes[rotation.checked_rem(nodes.len())?])
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::BootId;
    use epochkv_control::{NodeEntry, NodeInfo};

    use super::*;
    use crate::Settings;

    /// Returns the overlay of each node by ID, for regions of `node_counts`.
    fn create_overlays(node_counts: &[usize]) -> Vec<Overlay> {
        let regions = node_counts.iter().enumerate();
        let regions = regions.flat_map(|(region, &count)| std::iter::repeat_n(region, count));
        let mut directory = Directory::default();
        for (id, region) in (0..).map(NodeId).zip(regions) {
            let (host, peer_address, grpc_address) = Default::default();
            let info =
                NodeInfo { id, region: region.to_string(), host, peer_address, grpc_address };
            directory.set_node(NodeEntry { info, state: NodeState::Active });
        }
        let width = Settings::default().overlay_width;
        directory.iter_nodes().map(|entry| Overlay::new(entry.info.id, &directory, width)).collect()
    }

    #[test]
    fn nodes_of_a_region_have_two_common_neighbors_whatever_the_length_of_the_last_row() {
        for node_count in 17..=50 {
            let overlays = create_overlays(&[node_count, 40]);
            for (overlay, source) in overlays[..node_count].iter().zip((0..).map(NodeId)) {
                let targets = (0..node_count).filter(|&index| index != source.0 as usize);
                for index in targets.filter(|&index| !overlay.permits_link(NodeId(index as u32))) {
                    let corners: Vec<_> =
                        overlay.grid.as_ref().unwrap().iter_corners(index).collect();
                    assert!(corners.len() == 2 && corners[0] != corners[1], "{node_count} nodes");
                    for corner in corners {
                        assert!(overlay.permits_link(corner));
                        assert!(overlays[corner.0 as usize].permits_link(NodeId(index as u32)));
                    }
                }
            }
        }
    }

    #[test]
    fn every_path_uses_only_neighbors_and_leaves_a_hop_for_a_detour() {
        let links = Links::new(NodeId(u32::MAX), BootId(1), &Settings::default());
        let cases: [(&[usize], _, _); 4] =
            [(&[9; 5], 44, 1), (&[200; 5], 31, 3), (&[70, 17, 1], 22, 3), (&[300], 33, 2)];
        for (node_counts, max_neighbor_count, expected_hop_count) in cases {
            let overlays = create_overlays(node_counts);
            let neighbor_counts = overlays.iter().map(|overlay| overlay.neighbors.len());
            assert_eq!(neighbor_counts.max(), Some(max_neighbor_count));
            let count_hops = |mut node: NodeId, target: NodeId, rotation| {
                let mut hop_count = 0;
                while node != target && hop_count < MAX_HOP_COUNT {
                    let overlay = &overlays[node.0 as usize];
                    node = overlay.select_next_hop(target, rotation, &links).unwrap();
                    assert!(overlay.neighbors.contains(&node));
                    hop_count += 1;
                }
                hop_count
            };
            let nodes = (0..overlays.len() as u32).map(NodeId);
            let pairs = nodes
                .clone()
                .step_by(7)
                .flat_map(|source| nodes.clone().map(move |target| (source, target)));
            let hop_counts = pairs.flat_map(|(source, target)| {
                [0, 1].map(|rotation| count_hops(source, target, rotation))
            });
            assert_eq!(hop_counts.max(), Some(expected_hop_count));
        }
    }
}
