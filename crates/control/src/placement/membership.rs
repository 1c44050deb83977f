//! Builds the copysets, and edits them one node at a time when the node list changes.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use epochkv_consensus::NodeId;

use super::{COPYSETS_PER_NODE, Copyset, Placement, count_differences};
use crate::{ClusterVersion, NodeInfo};

/// A copyset is removed when each of its nodes is in more copysets than this.
const MAX_COPYSETS_PER_NODE: usize = COPYSETS_PER_NODE + 1;

/// The replacement of `donor` by a joining node in `source`, which gives `result`.
struct Swap {
    source: Copyset,
    donor: NodeId,
    result: Copyset,
}

impl Swap {
    /// Counts the nodes of `result` that are not in `peers`. Copysets that overlap little spread a node's recovery.
    fn count_new_peers(&self, peers: &BTreeSet<NodeId>) -> usize {
        self.result.iter().filter(|node| !peers.contains(node)).count()
    }
}

impl Placement {
    /// Gives a new or reactivated node its share of the copysets.
    pub fn activate_node(&mut self, info: &NodeInfo, version: ClusterVersion) {
        self.register_node(info);
        self.replace_inactive_nodes(version);
        self.spread_over_regions(info.id);
        self.assign_copysets(info.id);
        // A node that stood in for another region can lose its last copyset to the joining node.
        let idle_nodes =
            self.nodes.iter().filter(|(_, node)| node.is_active && node.copyset_count == 0);
        for node in idle_nodes.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.assign_copysets(node);
        }
    }

    fn assign_copysets(&mut self, node: NodeId) {
        while self.take_copyset(node) {}
        let mut last_donor = None;
        for _ in self.nodes[&node].copyset_count..COPYSETS_PER_NODE {
            last_donor = self.copy_copyset(node, last_donor);
        }
    }

    /// Replaces a drained, removed or lost node in all copysets for which a substitute exists.
    pub fn deactivate_node(&mut self, node: NodeId, version: ClusterVersion) {
        self.update_availability(node, |node| node.is_active = false);
        self.replace_inactive_nodes(version);
        self.remove_surplus_copysets();
    }

    /// Takes nodes from each region in turn. Each pass over a region starts at a different offset, so that the
    /// copysets of one node have few other nodes in common.
    pub(super) fn create_initial_copysets(&mut self, copysets_per_node: usize) {
        let mut regions = vec![Vec::new(); self.regions.len()];
        for (&id, node) in &self.nodes {
            regions[node.region].push(id);
        }
        let mut use_counts = vec![0; regions.len()];
        while regions
            .iter()
            .zip(&use_counts)
            .any(|(nodes, &count)| count < nodes.len() * copysets_per_node)
        {
            let mut copyset = Copyset::new();
            let mut member_counts = vec![0; regions.len()];
            while copyset.len() < self.replica_count {
                let region = (0..regions.len())
                    .filter(|&region| member_counts[region] < regions[region].len())
                    .min_by_key(|&region| {
                        (member_counts[region], (use_counts[region] << 20) / regions[region].len())
                    })
                    .expect("the cluster has at least replica_count nodes");
                let (nodes, use_count) = (&regions[region], use_counts[region]);
                let offset = use_count + use_count / nodes.len() * (region + 1);
                let mut candidates = nodes.iter().cycle().skip(offset % nodes.len());
                copyset.extend(candidates.find(|node| !copyset.contains(node)).copied());
                member_counts[region] += 1;
                use_counts[region] += 1;
            }
            copyset.sort_unstable();
            self.insert_copyset(&copyset);
        }
    }

    fn replace_inactive_nodes(&mut self, version: ClusterVersion) {
        let inactive_nodes =
            self.nodes.iter().filter(|(_, node)| !node.is_active && node.copyset_count > 0);
        for node in inactive_nodes.map(|(&id, _)| id).collect::<Vec<_>>() {
            let is_undivided =
                version >= ClusterVersion::V3 && self.nodes[&node].copyset_count == 1;
            let copysets = self.copysets.keys().filter(|copyset| copyset.contains(&node));
            for copyset in copysets.cloned().collect::<Vec<_>>() {
                let successors = self.choose_successors(&copyset, node, is_undivided, version);
                if !successors.is_empty() {
                    self.replace_copyset(&copyset, &successors);
                }
            }
        }
    }

    /// Returns `copyset` with a substitute for `leaving`. While the other nodes have few copysets it returns two
    /// variants, so that a substitute receives a quarter of a node's load instead of half. With `is_undivided`,
    /// `copyset` has the whole load of `leaving`, and that takes four variants. So does a substitute from another
    /// region, which would otherwise receive the load of a whole region.
    fn choose_successors(
        &self,
        copyset: &Copyset,
        leaving: NodeId,
        is_undivided: bool,
        version: ClusterVersion,
    ) -> Vec<Copyset> {
        let mut candidates: Vec<_> = (self.nodes.iter())
            .filter(|(id, node)| node.is_active && !copyset.contains(id))
            .map(|(&id, node)| {
                let result = swap_node(copyset, leaving, id);
                let is_other_region = Some(node.region) != self.get_region(leaving);
                let rank = (self.count_region_pairs(&result), is_other_region, !node.is_reachable);
                (rank, node.range_count, node.copyset_count, result)
            })
            .collect();
        candidates.sort_unstable();
        let Some(&(best_rank, _, best_copyset_count, _)) = candidates.first() else {
            return Vec::new();
        };
        let is_divisible = best_copyset_count >= COPYSETS_PER_NODE
            && copyset.iter().any(|node| {
                *node != leaving && self.nodes[node].copyset_count <= COPYSETS_PER_NODE
            });
        let best = candidates.into_iter().take_while(|(rank, ..)| *rank == best_rank);
        let (_, is_other_region, _) = best_rank;
        let variant_count = match best_copyset_count {
            // A node without a copyset, such as one that has just joined, has room for the whole load.
            1.. if is_undivided || (is_other_region && version >= ClusterVersion::V5) => {
                2 * COPYSETS_PER_NODE
            }
            _ => 1 + usize::from(is_divisible),
        };
        best.take(variant_count).map(|(.., result)| result).collect()
    }

    /// Merges copysets that a shrinking cluster no longer needs into the most similar remaining one.
    fn remove_surplus_copysets(&mut self) {
        for copyset in self.copysets.keys().cloned().collect::<Vec<_>>() {
            if copyset.iter().all(|node| self.nodes[node].copyset_count > MAX_COPYSETS_PER_NODE) {
                let others = self.copysets.keys().filter(|other| **other != copyset);
                let successor = others
                    .min_by_key(|other| (count_differences(&copyset, other), self.get_load(other)));
                self.replace_copyset(&copyset, successor.cloned().as_slice());
            }
        }
    }

    /// Puts `joining` into every copyset in which it reduces the count of replicas that share a region.
    fn spread_over_regions(&mut self, joining: NodeId) {
        for source in self.copysets.keys().cloned().collect::<Vec<_>>() {
            let best = self.iter_swaps(&source, joining).min_by_key(|swap| {
                (
                    self.count_region_pairs(&swap.result),
                    Reverse(self.nodes[&swap.donor].copyset_count),
                )
            });
            let pair_count = self.count_region_pairs(&source);
            if let Some(swap) =
                best.filter(|swap| self.count_region_pairs(&swap.result) < pair_count)
            {
                self.replace_copyset(&source, &[swap.result]);
            }
        }
    }

    /// Replaces a node that has too many copysets by `joining` in one of them. Returns false if there is none.
    fn take_copyset(&mut self, joining: NodeId) -> bool {
        let get_count = |node: &NodeId| self.nodes[node].copyset_count;
        let peers = self.get_peers(joining);
        let max_kept_count = COPYSETS_PER_NODE.max(get_count(&joining) + 1);
        let swaps =
            self.iter_new_swaps(joining).filter(|swap| get_count(&swap.donor) > max_kept_count);
        let best = swaps.max_by_key(|swap| {
            (
                get_count(&swap.donor),
                swap.count_new_peers(&peers),
                Reverse(self.get_load(&swap.source)),
            )
        });
        best.map(|swap| self.replace_copyset(&swap.source, &[swap.result])).is_some()
    }

    /// Adds an empty copyset that differs from a busy one only in `joining`. Balancing then moves ranges to it,
    /// one replica each. Returns the replaced node, which is not `last_donor` if there is a choice.
    fn copy_copyset(&mut self, joining: NodeId, last_donor: Option<NodeId>) -> Option<NodeId> {
        let peers = self.get_peers(joining);
        let best = self.iter_new_swaps(joining).max_by_key(|swap| {
            let copyset_count: usize =
                swap.source.iter().map(|node| self.nodes[node].copyset_count).sum();
            let donor_load = self.nodes[&swap.donor].range_count;
            (
                Some(swap.donor) != last_donor,
                swap.count_new_peers(&peers),
                donor_load,
                Reverse(copyset_count),
            )
        })?;
        self.insert_copyset(&best.result);
        Some(best.donor)
    }

    /// Returns the nodes of all copysets of `node`.
    fn get_peers(&self, node: NodeId) -> BTreeSet<NodeId> {
        self.copysets.keys().filter(|copyset| copyset.contains(&node)).flatten().copied().collect()
    }

    /// Iterates over the swaps that give a new copyset and do not reduce the spread over regions.
    fn iter_new_swaps(&self, joining: NodeId) -> impl Iterator<Item = Swap> {
        self.copysets.keys().flat_map(move |source| self.iter_swaps(source, joining)).filter(
            |swap| {
                self.count_region_pairs(&swap.result) <= self.count_region_pairs(&swap.source)
                    && !self.copysets.contains_key(&swap.result)
            },
        )
    }

    fn iter_swaps<'a>(
        &self,
        source: &'a Copyset,
        joining: NodeId,
    ) -> impl Iterator<Item = Swap> + use<'a> {
        let donors = source.iter().filter(move |_| !source.contains(&joining));
        donors.map(move |&donor| Swap {
            source: source.clone(),
            donor,
            result: swap_node(source, donor, joining),
        })
    }

    /// Counts the pairs of nodes in `copyset` that are in the same region.
    pub(super) fn count_region_pairs(&self, copyset: &Copyset) -> usize {
        let regions: smallvec::SmallVec<[usize; 8]> =
            copyset.iter().map(|node| self.nodes[node].region).collect();
        let count_earlier = |index: usize| {
            regions[..index].iter().filter(|&&region| region == regions[index]).count()
        };
        (0..regions.len()).map(count_earlier).sum()
    }
}

pub(super) fn swap_node(copyset: &Copyset, leaving: NodeId, joining: NodeId) -> Copyset {
    let mut result: Copyset =
        copyset.iter().map(|&node| if node == leaving { joining } else { node }).collect();
    result.sort_unstable();
    result
}
