//! The execution order of committed dependencies.
//!
//! Of any two committed commands on one key, at least one covers the other. So a key's strongly connected components
//! form a chain, and the first one is the smallest set that is closed under dependencies. A command covers its lane's
//! earlier commands on the key, so each lane executes in order, and that set contains the first unexecuted command (the
//! *head*) of some lane. One resumable walk per head therefore visits each command at most once per lane, where
//! expanding the frontiers into edges would be quadratic on a hot key.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::capacity::ReleaseCapacity;
use crate::{Frontier, InstanceId, MAX_MEMBERS, MemberIndex, MemberSet, iter_lanes};

/// The index that stands for "no instance".
const NONE: u32 = 0;

#[derive(Clone, Debug)]
struct Vertex {
    key_hash: u64,
    /// The next instance of this lane on the same key.
    next_index: u32,
    /// The committed dependencies.
    dependencies: Option<Frontier>,
}

/// The progress of computing one head's transitive dependencies.
#[derive(Clone, Copy, Debug, Default)]
struct Walk {
    reached: Frontier,
    visited: Frontier,
}

#[derive(Clone, Debug, Default)]
struct KeyState {
    heads: Frontier,
    last: Frontier,
    /// The blocked walks, by the lane of their head. Allocated only for a contended key.
    walks: Option<Box<[Walk; MAX_MEMBERS]>>,
    /// Whether [`Self::awaits_later_instances`] has been true since the key's last execution.
    has_growing_component: bool,
}

/// The vertices above `base`.
#[derive(Clone, Debug, Default)]
struct Vertices {
    base: Frontier,
    end: Frontier,
    lanes: [VecDeque<Vertex>; MAX_MEMBERS],
}

impl Vertices {
    fn get(&self, lane: MemberIndex, index: u32) -> &Vertex {
        &self.lanes[usize::from(lane)][(index - self.base[lane] - 1) as usize]
    }

    fn get_mut(&mut self, lane: MemberIndex, index: u32) -> &mut Vertex {
        &mut self.lanes[usize::from(lane)][(index - self.base[lane] - 1) as usize]
    }

    fn push(&mut self, id: InstanceId, key_hash: u64) {
        assert_eq!(id.index, self.end[id.lane] + 1, "lane {} has a gap", id.lane);
        self.end[id.lane] = id.index;
        self.lanes[usize::from(id.lane)].push_back(Vertex {
            key_hash,
            next_index: NONE,
            dependencies: None,
        });
    }

    /// Continues `walk`, and returns whether it has reached only committed instances and nothing is left to visit.
    fn continue_walk(&self, walk: &mut Walk, heads: Frontier) -> bool {
        loop {
            let previous = walk.reached;
            for lane in iter_lanes().filter(|&lane| heads[lane] != NONE) {
                // Instances below the head have executed, and so have their dependencies.
                let mut index = match walk.visited[lane] {
                    visited if visited < heads[lane] => heads[lane],
                    visited => self.get(lane, visited).next_index,
                };
                while index != NONE && index <= walk.reached[lane] {
                    let vertex = self.get(lane, index);
                    let Some(dependencies) = vertex.dependencies else { return false };
                    walk.reached = walk.reached.join(dependencies);
                    walk.visited[lane] = index;
                    index = vertex.next_index;
                }
            }
            if walk.reached == previous {
                // A dependency that has not arrived is not committed here either.
                return self.end.covers_all(&walk.reached);
            }
        }
    }
}

impl KeyState {
    /// Returns the lanes whose head is at or below `frontier`.
    fn get_covered_heads(&self, frontier: Frontier) -> MemberSet {
        iter_lanes()
            .filter(|&lane| self.heads[lane] != NONE && self.heads[lane] <= frontier[lane])
            .collect()
    }

    /// Returns the frontier of the first component, if it is completely committed.
    fn find_first_component(&mut self, vertices: &Vertices) -> Option<Frontier> {
        let mut smallest: Option<(usize, Frontier)> = None;
        for lane in self.get_covered_heads(self.heads).iter() {
            let mut walk =
                self.walks.as_ref().map_or_else(Walk::default, |walks| walks[usize::from(lane)]);
            walk.reached[lane] = walk.reached[lane].max(self.heads[lane]);
            let is_complete = vertices.continue_walk(&mut walk, self.heads);
            let head_count = self.get_covered_heads(walk.reached).len();
            if is_complete && head_count == 1 {
                return Some(walk.reached);
            }
            if walk.visited != Frontier::default() {
                self.walks.get_or_insert_default()[usize::from(lane)] = walk;
            }
            if is_complete && smallest.is_none_or(|(count, _)| head_count < count) {
                smallest = Some((head_count, walk.reached));
            }
        }
        smallest.map(|(_, reached)| reached)
    }

    /// Returns whether every head is committed and its dependencies have arrived. If none can execute, they wait for
    /// instances behind the heads, and not for a slow or lost origin of a head.
    fn awaits_later_instances(&self, vertices: &Vertices) -> bool {
        let lanes = self.get_covered_heads(self.heads);
        !lanes.is_empty()
            && lanes.iter().all(|lane| {
                let dependencies = vertices.get(lane, self.heads[lane]).dependencies;
                dependencies.is_some_and(|dependencies| vertices.end.covers_all(&dependencies))
            })
    }

    /// Moves the instances up to `component` to `ready`, by (index, lane).
    fn take_component(
        &mut self,
        component: Frontier,
        vertices: &Vertices,
        ready: &mut Vec<InstanceId>,
    ) {
        let start = ready.len();
        self.has_growing_component = false;
        for lane in self.get_covered_heads(component).iter() {
            while self.heads[lane] != NONE && self.heads[lane] <= component[lane] {
                ready.push(InstanceId { lane, index: self.heads[lane] });
                self.heads[lane] = vertices.get(lane, self.heads[lane]).next_index;
            }
            if let Some(walks) = &mut self.walks {
                walks[usize::from(lane)] = Walk::default();
            }
        }
        ready[start..].sort_unstable_by_key(|id| (id.index, id.lane));
    }
}

/// The instances above the collected prefix, linked by key.
#[derive(Clone, Debug, Default)]
pub(crate) struct Graph {
    vertices: Vertices,
    keys: FxHashMap<u64, KeyState>,
}

impl Graph {
    /// Returns a graph whose lanes continue after `base`.
    pub fn new(base: Frontier) -> Self {
        Self {
            vertices: Vertices { base, end: base, lanes: Default::default() },
            keys: FxHashMap::default(),
        }
    }

    /// Returns the last uncollected instance of each lane on the key.
    pub fn get_conflicts(&self, key_hash: u64) -> Frontier {
        self.keys.get(&key_hash).map_or_else(Frontier::default, |key| key.last)
    }

    /// Returns whether the key's first component has grown beyond its heads, and has yet to close.
    pub fn has_growing_component(&self, key_hash: u64) -> bool {
        self.keys.get(&key_hash).is_some_and(|key| key.has_growing_component)
    }

    /// Returns the lanes that have an unexecuted instance on the key.
    pub fn get_waiting_lanes(&self, key_hash: u64) -> MemberSet {
        self.keys.get(&key_hash).map(|key| key.get_covered_heads(key.heads)).unwrap_or_default()
    }

    /// Returns the last unexecuted instance up to `frontier` of some lane on the key, or an earlier one.
    pub fn find_unexecuted(&self, key_hash: u64, frontier: Frontier) -> Option<InstanceId> {
        let key = self.keys.get(&key_hash)?;
        let lane = key.get_covered_heads(frontier).iter().next()?;
        // Waiting for the last one spares a read on a hot key one wake-up per predecessor.
        let nearby = (key.heads[lane]..=key.last[lane].min(frontier[lane])).rev().take(64);
        let mut on_key =
            nearby.filter(|&index| self.vertices.get(lane, index).key_hash == key_hash);
        Some(InstanceId { lane, index: on_key.next().unwrap_or(key.heads[lane]) })
    }

    /// Adds the next instance of a lane, and returns the key's conflicts before it.
    pub fn insert_instance(&mut self, id: InstanceId, key_hash: u64) -> Frontier {
        self.vertices.push(id, key_hash);
        let key = self.keys.entry(key_hash).or_default();
        let conflicts = key.last;
        match key.heads[id.lane] {
            NONE => key.heads[id.lane] = id.index,
            _ => self.vertices.get_mut(id.lane, key.last[id.lane]).next_index = id.index,
        }
        key.last[id.lane] = id.index;
        conflicts
    }

    /// Passes over the next instance of a lane, so that dependencies on it are ignored.
    pub fn skip_instance(&mut self, id: InstanceId) {
        self.vertices.push(id, 0);
    }

    /// Sets the final dependencies of `id`, and appends what can execute now to `ready`, in order.
    pub fn commit_instance(
        &mut self,
        id: InstanceId,
        dependencies: Frontier,
        ready: &mut Vec<InstanceId>,
    ) {
        let vertex = self.vertices.get_mut(id.lane, id.index);
        vertex.dependencies = Some(dependencies);
        let key =
            self.keys.get_mut(&vertex.key_hash).expect("an unexecuted instance has a key state");
        while let Some(component) = key.find_first_component(&self.vertices) {
            key.take_component(component, &self.vertices, ready);
        }
        key.has_growing_component |= key.awaits_later_instances(&self.vertices);
    }

    /// Removes the instances up to `prefix`, which have all executed.
    pub fn remove_prefix(&mut self, prefix: Frontier) {
        for id in self.vertices.base.iter_until(prefix) {
            let vertex = self.vertices.lanes[usize::from(id.lane)]
                .pop_front()
                .expect("the prefix was inserted");
            if self.keys.get(&vertex.key_hash).is_some_and(|key| prefix.covers_all(&key.last)) {
                self.keys.remove(&vertex.key_hash);
            }
        }
        self.vertices.base = prefix;
        self.vertices.lanes.iter_mut().for_each(ReleaseCapacity::release_capacity);
        self.keys.release_capacity();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    type Commands = Vec<(InstanceId, Frontier)>;

    /// Builds commands on one key in which each covers all earlier ones, and some cover later ones of other lanes.
    fn build_commands(choices: &[(u8, [u8; MAX_MEMBERS])]) -> Commands {
        let mut total = Frontier::default();
        choices.iter().for_each(|&(lane, _)| total[lane] += 1);
        let mut seen = Frontier::default();
        let build_command = |&(lane, lookahead): &(u8, [u8; MAX_MEMBERS])| {
            let mut dependencies =
                Frontier(std::array::from_fn(|i| seen.0[i] + u32::from(lookahead[i] / 6)))
                    .meet(total);
            dependencies[lane] = seen[lane];
            seen[lane] += 1;
            (InstanceId { lane, index: seen[lane] }, dependencies)
        };
        choices.iter().map(build_command).collect()
    }

    fn count_reachable(commands: &Commands, root: InstanceId) -> usize {
        let mut reachable = BTreeSet::from([root]);
        loop {
            let sources = commands.iter().filter(|(id, _)| reachable.contains(id));
            let frontier =
                sources.fold(Frontier::default(), |frontier, (_, other)| frontier.join(*other));
            let count = reachable.len();
            reachable.extend(Frontier::default().iter_until(frontier));
            if reachable.len() == count {
                return count;
            }
        }
    }

    #[test]
    fn removed_burst_leaves_no_capacity() {
        let mut graph = Graph::default();
        for index in 1..=10_000 {
            let id = InstanceId { lane: 0, index };
            graph.insert_instance(id, index.into());
            graph.commit_instance(id, Frontier::default(), &mut Vec::new());
        }
        graph.remove_prefix(graph.vertices.end);
        assert_eq!((graph.vertices.lanes[0].capacity(), graph.keys.capacity()), (0, 0));
    }

    proptest! {
        #[test]
        fn any_commit_order_gives_the_component_order(
            choices in prop::collection::vec((0..5u8, prop::array::uniform5(0..7u8)), 1..24),
            ranks in prop::collection::vec(any::<u16>(), 24),
        ) {
            let commands = build_commands(&choices);
            let mut expected: Vec<_> = commands.iter().map(|&(id, _)| id).collect();
            expected.sort_by_cached_key(|&id| (count_reachable(&commands, id), id.index, id.lane));

            let mut shuffled: Vec<_> = ranks.iter().zip(&commands).collect();
            shuffled.sort_by_key(|&(rank, _)| rank);
            let (mut graph, mut actual) = (Graph::default(), Vec::new());
            for (_, &(id, dependencies)) in shuffled {
                for index in graph.vertices.end[id.lane] + 1..=id.index {
                    graph.insert_instance(InstanceId { lane: id.lane, index }, 7);
                }
                graph.commit_instance(id, dependencies, &mut actual);
            }
            prop_assert_eq!(actual, expected);
        }
    }
}
