//! Serializability: the orders that the keys impose on their transactions have no cycle.
//!
//! Those are interval orders, with a quadratic count of pairs. A chain of auxiliary nodes represents each with linearly many edges.

use itertools::Itertools;
use petgraph::algo::{astar, toposort};
use petgraph::graph::{DiGraph, NodeIndex};
use rustc_hash::FxHashMap;

use super::access::{Access, Source};
use crate::transactions::table::Table;
use crate::{Violation, ViolationKind};

/// The most transactions of a cycle that a violation lists.
const MAX_LISTED_COUNT: usize = 10;

/// The edges of one shard. Nodes below `transaction_count` are transactions, and the others are local to the shard.
pub(super) struct Edges {
    transaction_count: u32,
    auxiliary_count: u32,
    edges: Vec<(u32, u32)>,
}

impl Edges {
    pub(super) fn new(transaction_count: usize) -> Self {
        Self { transaction_count: transaction_count as u32, auxiliary_count: 0, edges: Vec::new() }
    }

    /// Adds the order of one key.
    pub(super) fn add_key(&mut self, accesses: &[Access]) {
        let certain = accesses.iter().filter(|access| access.is_certain());
        let nodes = certain
            .filter_map(|access| Some((access, access.part.transaction_index?)))
            .collect_vec();
        if nodes.len() < 2 {
            return;
        }
        self.add_interval_order(
            &nodes,
            |access| Some(access.end_us),
            |access| Some(access.start_us),
        );
        self.add_interval_order(
            &nodes,
            |access| Some(access.max_position),
            |access| Some(access.min_position),
        );
        self.add_interval_order(
            &nodes,
            |read| read.source.map(|_| read.get_source_end_us(accesses)),
            |write| write.is_write().then_some(write.start_us),
        );
        let writes = nodes.iter().filter(|(access, _)| access.is_write());
        let successors: FxHashMap<_, _> =
            writes.filter_map(|&(write, node)| Some((write.source?, node))).collect();
        for (access, node) in nodes {
            if let Some(Source::Write(index)) = access.source {
                self.edges.extend(
                    accesses[index as usize].part.transaction_index.map(|source| (source, node)),
                );
            }
            let successor = access.source.and_then(|source| successors.get(&source));
            self.edges.extend(
                successor.filter(|_| !access.is_write()).map(|&successor| (node, successor)),
            );
        }
    }

    /// Adds a path from each node to every node whose start is strictly above its end.
    fn add_interval_order(
        &mut self,
        nodes: &[(&Access, u32)],
        find_end: impl Fn(&Access) -> Option<i64>,
        find_start: impl Fn(&Access) -> Option<i64>,
    ) {
        let mut ends = nodes
            .iter()
            .filter_map(|&(access, node)| Some((find_end(access)?, node)))
            .sorted_unstable()
            .peekable();
        let mut last_auxiliary = None;
        for (start, node) in nodes
            .iter()
            .filter_map(|&(access, node)| Some((find_start(access)?, node)))
            .sorted_unstable()
        {
            if ends.peek().is_some_and(|end| end.0 < start) {
                let auxiliary = self.transaction_count + self.auxiliary_count;
                self.auxiliary_count += 1;
                let ended = ends.peeking_take_while(|end| end.0 < start).map(|end| end.1);
                self.edges.extend(
                    ended
                        .chain(last_auxiliary.replace(auxiliary))
                        .map(|source| (source, auxiliary)),
                );
            }
            self.edges.extend(last_auxiliary.map(|auxiliary| (auxiliary, node)));
        }
    }
}

/// Returns a violation with a short cycle, if the edges of all `shards` have one.
pub(super) fn find_cycle(shards: Vec<Edges>, table: &Table) -> Option<Violation> {
    let mut graph =
        DiGraph::<(), ()>::with_capacity(0, shards.iter().map(|shard| shard.edges.len()).sum());
    let mut offset = 0;
    for Edges { transaction_count, auxiliary_count, edges } in shards {
        let convert_node = |node| if node < transaction_count { node } else { node + offset };
        graph.extend_with_edges(
            edges.into_iter().map(|(source, target)| (convert_node(source), convert_node(target))),
        );
        offset += auxiliary_count;
    }
    let start = toposort(&graph, None).err()?.node_id();
    let is_transaction = |node: NodeIndex| node.index() < table.transactions.len();
    let get_cost = |edge| u32::from(is_transaction(petgraph::visit::EdgeRef::target(&edge)));
    let (_, path) = astar(&graph, start, |node| graph.contains_edge(node, start), get_cost, |_| 0)
        .expect("toposort names a node of a cycle");
    let indexes = path
        .into_iter()
        .filter(|&node| is_transaction(node))
        .map(|node| node.index() as u32)
        .collect_vec();
    let explanation = format!(
        "each of {} transactions precedes the next on some key, and the last precedes the first",
        indexes.len()
    );
    let parts = table.list_parts(&indexes[..indexes.len().min(MAX_LISTED_COUNT)]);
    Some(Violation::from_lines(
        parts[0].get_key(),
        ViolationKind::Serializability,
        &explanation,
        &parts,
    ))
}
