//! The depth-first search for a serial order, for each set of keys that transactions connect.
//!
//! It extends the algorithm of Wing and Gong, with Lowe's cache of visited states. Real time orders only operations with a common
//! key, so the orders of unrelated operations would multiply. Each state therefore expands only a stubborn set.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use itertools::Itertools;
use petgraph::unionfind::UnionFind;
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::Xxh3Default;

use super::model::{PartialState, Transition};
use super::requests::{Header, NEVER};
use super::summary::{Effect, Summary};
use super::table::{Part, Table};
use crate::replay::BASE_STEP_LIMIT;
use crate::{CheckOptions, Value, Violation, ViolationKind};

/// The steps that are charged for a visited state, so that the step limit also bounds the memory.
const STEPS_PER_STATE: usize = 16;
/// The most operations that a violation shows.
const EXPLAINED_NODE_COUNT: usize = 6;

/// A transaction or a single-key operation.
struct Node<'a> {
    header: Header,
    /// Each part with the index of its key.
    parts: Vec<(usize, &'a Part<'a>, Summary)>,
    is_ordered: bool,
}

/// A key after the ordered nodes.
#[derive(Clone, Copy, Default)]
struct KeyPrefix {
    /// `None` while the value from before the history is unknown.
    state: Option<PartialState>,
    last_invoked_us: i64,
}

/// The sets hold the nodes that are not ordered yet, by time and index.
#[derive(Default)]
struct Key {
    prefix: KeyPrefix,
    invocations: BTreeSet<(i64, usize)>,
    /// Only of the nodes that have certainly executed.
    completions: BTreeSet<(i64, usize)>,
    /// The times by which the other nodes have executed, if they ever do.
    uncertain_completions: BTreeSet<(i64, usize)>,
    /// The times of exact results.
    observations: BTreeSet<(i64, usize)>,
    /// The versions that exact results have seen.
    versions: BTreeSet<(u64, usize)>,
    /// The part of `completions` that has certainly changed the key.
    write_completions: BTreeSet<(i64, usize)>,
    /// The value and the latest invocation of all exact results, ordered or not, by the version that they have seen.
    results: FxHashMap<u64, (Option<Option<Value>>, i64)>,
    /// All reads of snapshots, ordered or not.
    snapshot_nodes: Vec<usize>,
}

/// A node, and the prefix of each of its keys. Applying the move exchanges those with the present ones.
struct Move {
    node_index: usize,
    prefixes: Vec<KeyPrefix>,
}

#[derive(Default)]
struct Search<'a> {
    nodes: Vec<Node<'a>>,
    keys: Vec<Key>,
    /// The union of the `completions` of the keys under search.
    completions: BTreeSet<(i64, usize)>,
    /// The XOR of the hashes of the ordered nodes and of the keys' changes.
    fingerprint: u128,
    step_count: usize,
    /// See [`CheckOptions::is_strict`]. All keys are then connected.
    is_strict: bool,
}

/// Returns one violation for each set of connected keys for which no serial order was found.
pub(super) fn search_orders(table: &Table, options: &CheckOptions) -> Vec<Violation> {
    let shards = table.map_shards(|shard_index| table.iter_keys(shard_index).collect_vec());
    let (keys, violations): (Vec<_>, Vec<_>) = shards.into_iter().flatten().partition_result();
    if !violations.is_empty() {
        return violations;
    }
    let mut search = Search::new(&keys, options);
    let mut components = UnionFind::new(keys.len());
    for (left, right) in search.nodes.iter().flat_map(|node| node.parts.iter().tuple_windows()) {
        components.union(left.0, right.0);
    }
    let mut completions: BTreeMap<usize, BTreeSet<_>> = BTreeMap::new();
    for (key_index, key) in search.keys.iter().enumerate() {
        let component = if options.is_strict { 0 } else { components.find(key_index) };
        completions.entry(component).or_default().extend(&key.completions);
    }
    let step_limit = options.step_limit.unwrap_or(BASE_STEP_LIMIT);
    completions
        .into_values()
        .filter_map(|completions| search.find_order(completions, step_limit).err())
        .collect()
}

fn compute_hash(value: impl Hash) -> u128 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.digest128()
}

fn toggle_entry<T: Ord>(set: &mut BTreeSet<T>, entry: Option<T>) {
    if let Some(entry) = entry
        && !set.remove(&entry)
    {
        set.insert(entry);
    }
}

fn get_first_time_us(set: &BTreeSet<(i64, usize)>) -> i64 {
    set.first().map_or(NEVER, |entry| entry.0)
}

impl<'a> Search<'a> {
    fn new(keys: &'a [Vec<Part<'a>>], options: &CheckOptions) -> Self {
        let mut search = Self { is_strict: options.is_strict, ..Self::default() };
        let mut node_indexes = FxHashMap::default();
        let state = (!options.has_unknown_initial_state).then(PartialState::default);
        for (key_index, parts) in keys.iter().enumerate() {
            let mut key = Key { prefix: KeyPrefix { state, last_invoked_us: 0 }, ..Key::default() };
            for part in parts {
                let next_index = search.nodes.len();
                let node_index = part
                    .transaction_index
                    .map_or(next_index, |index| *node_indexes.entry(index).or_insert(next_index));
                if node_index == next_index {
                    search.nodes.push(Node {
                        header: part.header,
                        parts: Vec::new(),
                        is_ordered: true,
                    });
                }
                let summary = Summary::from_steps(&part.steps, part.is_aborted());
                search.nodes[node_index].parts.push((key_index, part, summary));
                if let Some(version) = summary.version_before {
                    let (value, invoked_us) = key.results.entry(version).or_default();
                    (*value, *invoked_us) =
                        (value.or(summary.value_before), part.header.invoked_us.max(*invoked_us));
                }
                key.snapshot_nodes.extend(part.header.snapshot_id.map(|_| node_index));
            }
            search.keys.push(key);
        }
        (0..search.nodes.len()).for_each(|node_index| search.toggle_node(node_index));
        search
    }

    /// Moves a node between the order and the sets.
    fn toggle_node(&mut self, index: usize) {
        let Node { header, parts, is_ordered } = &mut self.nodes[index];
        *is_ordered ^= true;
        self.fingerprint ^= compute_hash(index);
        let completion = header.is_certain().then_some((header.completed_us, index));
        toggle_entry(&mut self.completions, completion);
        for (key_index, _, summary) in parts {
            let key = &mut self.keys[*key_index];
            toggle_entry(&mut key.invocations, Some((header.invoked_us, index)));
            toggle_entry(&mut key.completions, completion);
            toggle_entry(
                &mut key.uncertain_completions,
                completion.is_none().then_some((header.completed_us, index)),
            );
            toggle_entry(
                &mut key.write_completions,
                completion.filter(|_| summary.is_effect_certain),
            );
            toggle_entry(
                &mut key.observations,
                summary.is_observer.then_some((header.observed_us, index)),
            );
            toggle_entry(&mut key.versions, summary.version_before.map(|version| (version, index)));
        }
    }

    /// Applies `next_move`. A second call undoes it.
    fn toggle_move(&mut self, next_move: &mut Move) {
        self.toggle_node(next_move.node_index);
        for (&(key_index, ..), prefix) in
            self.nodes[next_move.node_index].parts.iter().zip(&mut next_move.prefixes)
        {
            let present = &mut self.keys[key_index].prefix;
            self.fingerprint ^=
                compute_hash((key_index, present.state)) ^ compute_hash((key_index, prefix.state));
            std::mem::swap(present, prefix);
        }
    }

    /// Orders all nodes of `completions`, and any of the other nodes on their keys.
    fn find_order(
        &mut self,
        completions: BTreeSet<(i64, usize)>,
        step_limit: usize,
    ) -> Result<(), Violation> {
        (self.completions, self.step_count) = (completions, 0);
        let mut visited = FxHashSet::default();
        // Each applied move, with its untried alternatives.
        let mut path: Vec<(Move, std::vec::IntoIter<Move>)> = Vec::new();
        // The length of the longest order so far, and the first nodes that it lacks.
        let mut furthest = (0, Vec::new());
        while let Some(&first) = self.completions.first() {
            if path.len() >= furthest.0 {
                let remaining = self.completions.iter().take(EXPLAINED_NODE_COUNT);
                furthest = (path.len() + 1, remaining.map(|entry| entry.1).collect());
            }
            self.step_count += STEPS_PER_STATE;
            if self.step_count > step_limit {
                let explanation = format!(
                    "the search for a serial order exceeded {step_limit} steps before these operations"
                );
                return Err(self.create_violation(
                    ViolationKind::Undecided,
                    &explanation,
                    &furthest.1,
                ));
            }
            let is_new = visited.insert(self.fingerprint);
            let mut moves = if is_new { self.list_moves(first.1) } else { Vec::new() }.into_iter();
            let mut next_move = loop {
                if let Some(next_move) = moves.next() {
                    break next_move;
                }
                let Some((mut last_move, alternatives)) = path.pop() else {
                    let explanation = "no permitted serial order gives all results; the longest one lacks these operations first";
                    return Err(self.create_violation(
                        ViolationKind::Serializability,
                        explanation,
                        &furthest.1,
                    ));
                };
                self.toggle_move(&mut last_move);
                moves = alternatives;
            };
            self.toggle_move(&mut next_move);
            path.push((next_move, moves));
        }
        Ok(())
    }

    /// Returns the moves of a stubborn set around the node `first_index`: some complete order starts with one, if any exists.
    fn list_moves(&mut self, first_index: usize) -> Vec<Move> {
        let (mut key_indexes, max_invoked_us) = match self.is_strict {
            true => ((0..self.keys.len()).collect(), get_first_time_us(&self.completions)),
            false => (vec![self.nodes[first_index].parts[0].0], NEVER),
        };
        let mut enabled = BTreeSet::new();
        let mut position = 0;
        while let Some(key) = key_indexes.get(position).map(|&index| &self.keys[index]) {
            position += 1;
            let end_us = get_first_time_us(&key.completions).min(max_invoked_us);
            for &(invoked_us, node_index) in key.invocations.range(..=(end_us, usize::MAX)) {
                self.step_count += 1;
                let node = &self.nodes[node_index];
                let node_keys = node.parts.iter().map(|part| part.0);
                let blocking_key = node_keys
                    .clone()
                    .find(|&index| get_first_time_us(&self.keys[index].completions) < invoked_us);
                for index in
                    node_keys.filter(|&index| blocking_key.is_none_or(|blocking| blocking == index))
                {
                    if !key_indexes.contains(&index) {
                        key_indexes.push(index);
                    }
                }
                enabled.extend(blocking_key.is_none().then_some((
                    node.header.completed_us,
                    -invoked_us,
                    node_index,
                )));
            }
        }
        let mut moves = Vec::new();
        for (_, _, node_index) in enabled {
            for next_move in self.list_node_moves(node_index) {
                if self.is_dominant(&next_move) {
                    return vec![next_move];
                }
                moves.push(next_move);
            }
        }
        moves
    }

    /// Returns whether a move excludes no order of the other nodes: it changes no state, and can hide no transaction.
    fn is_dominant(&self, next_move: &Move) -> bool {
        let node = &self.nodes[next_move.node_index];
        let is_early = node.header.invoked_us <= get_first_time_us(&self.completions);
        node.header.is_certain()
            && node.parts.iter().zip(&next_move.prefixes).all(
                |((key_index, _, summary), prefix)| {
                    let key = &self.keys[*key_index];
                    let excluded = (key.prefix.last_invoked_us, 0)..(prefix.last_invoked_us, 0);
                    summary.effect == Effect::Unchanged
                        && key.uncertain_completions.range(excluded).next().is_none()
                        && prefix.state.is_some()
                        && prefix.state == key.prefix.state
                        && (summary.version_before.is_some_and(|version| {
                            prefix.state.is_some_and(|state| state.min_version == version)
                        }) || (is_early && node.header.snapshot_id.is_none()))
                },
            )
    }

    /// Returns the executions of a node in the present state that give its results.
    fn list_node_moves(&self, node_index: usize) -> Vec<Move> {
        let parts = &self.nodes[node_index].parts;
        let executions = parts.iter().map(|(key_index, part, summary)| {
            self.keys[*key_index].list_executions(node_index, part, summary)
        });
        let create_move = |executions: Vec<Execution>| {
            let changed =
                parts.iter().zip(&executions).filter(|(_, execution)| execution.has_changed_key);
            let changed_keys = changed.map(|(part, _)| &self.keys[part.0]).collect_vec();
            let is_explained =
                !parts[0].1.is_aborted() || executions.iter().any(|execution| execution.may_abort);
            let prefixes = executions.iter().map(|execution| execution.prefix).collect();
            (is_explained
                && is_visible_at_once(&changed_keys)
                && self.is_whole_in_snapshots(&changed_keys))
            .then_some(Move { node_index, prefixes })
        };
        executions.multi_cartesian_product().filter_map(create_move).collect()
    }

    fn is_whole_in_snapshots(&self, changed_keys: &[&Key]) -> bool {
        let reads = changed_keys
            .iter()
            .flat_map(|key| &key.snapshot_nodes)
            .map(|&index| &self.nodes[index]);
        let mut sides = FxHashMap::default();
        reads.into_iter().all(|read| {
            *sides.entry(read.header.snapshot_id).or_insert(read.is_ordered) == read.is_ordered
        })
    }

    fn create_violation(
        &self,
        kind: ViolationKind,
        explanation: &str,
        node_indexes: &[usize],
    ) -> Violation {
        let parts = node_indexes.iter().flat_map(|&index| &self.nodes[index].parts);
        let key = self.nodes[node_indexes[0]].parts[0].1.get_key();
        Violation::from_lines(key, kind, explanation, parts.map(|(_, part, _)| part))
    }
}

/// Returns whether no operation that precedes a change of `changed_keys` was invoked after an exact result that follows it.
fn is_visible_at_once(changed_keys: &[&Key]) -> bool {
    let hidden_until_us =
        changed_keys.iter().map(|key| key.prefix.last_invoked_us).fold(0, i64::max);
    changed_keys.iter().all(|key| get_first_time_us(&key.observations) >= hidden_until_us)
}

/// One way in which a part can run next on its key.
#[derive(Clone, Copy)]
struct Execution {
    prefix: KeyPrefix,
    has_changed_key: bool,
    may_abort: bool,
}

impl Key {
    /// Returns whether the remaining exact results with the lowest version can follow a node that leaves `state`.
    fn permits_next_results(&self, node_index: usize, state: PartialState) -> bool {
        let Some(&(version, _)) = self.versions.iter().find(|entry| entry.1 != node_index) else {
            return true;
        };
        let Some(free_count) = version.checked_sub(state.min_version) else { return false };
        let (value, invoked_us) = self.results[&version];
        let earlier_writes =
            self.write_completions.range(..(invoked_us, 0)).filter(|entry| entry.1 != node_index);
        earlier_writes.count() as u64 <= free_count
            && (free_count > 0 || value.is_none_or(|value| value == state.value))
    }

    fn list_executions(&self, node_index: usize, part: &Part, summary: &Summary) -> Vec<Execution> {
        let last_invoked_us = self.prefix.last_invoked_us.max(part.header.invoked_us);
        if part.header.completed_us < last_invoked_us {
            return Vec::new();
        }
        let create_state = |value| PartialState { value, ..PartialState::default() };
        let Some(state) = self.prefix.state.or(summary.value_before.map(create_state)) else {
            // Any result is possible in an unknown state.
            let version = summary.version_before.map(|version| version.saturating_add(1));
            let state =
                summary.find_value_after().filter(|_| summary.is_effect_certain).map(|value| {
                    PartialState {
                        value,
                        min_version: version.unwrap_or(0),
                        is_version_exact: version.is_some() && value.is_some(),
                        deadline: None,
                    }
                });
            let prefix = KeyPrefix { state, last_invoked_us };
            return vec![Execution {
                prefix,
                has_changed_key: summary.is_effect_certain,
                may_abort: true,
            }];
        };
        let mut transitions = state.list_transitions(&part.steps, part.is_aborted());
        transitions
            .retain(|transition| self.permits_next_results(node_index, transition.next_state));
        let create_execution = |transition: &Transition| Execution {
            prefix: KeyPrefix { state: Some(transition.next_state), last_invoked_us },
            has_changed_key: transition.has_changed_key,
            may_abort: transition.has_required_failure,
        };
        transitions.iter().map(create_execution).collect()
    }
}
