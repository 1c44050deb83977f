//! The node list and the routes, as every node and client caches them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::interval_map::StoredSegment;
use crate::lazy_index::LazyIndex;
use crate::{IntervalMap, KeyInterval, NodeEntry, NodeId, RangeId, Route};

/// An estimate of the encoded size of a route without its keys.
const ROUTE_OVERHEAD_BYTES: usize = 48;

/// A value with the directory version that last changed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Versioned<T> {
    version: u64,
    value: T,
}

/// The node list and the routes at one version. Any copy can serve deltas to an older copy.
///
/// Routes never overlap. While only some parts of a split are recorded, the parent's route remains for the
/// other keys, with its interval reduced to them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    version: u64,
    nodes: BTreeMap<NodeId, Versioned<NodeEntry>>,
    configuration_route: Option<Versioned<Route>>,
    key_routes: IntervalMap<Versioned<Route>>,
    /// The version and the first key of each key route.
    #[serde(skip)]
    by_version: LazyIndex<BTreeSet<(u64, Bytes)>>,
}

/// The fields of a [`Directory`] before its key routes. With [`StoredRoute`], it lets a snapshot encode and decode a
/// large directory in parts.
#[derive(Serialize, Deserialize)]
pub struct DirectoryHead(u64, BTreeMap<NodeId, Versioned<NodeEntry>>, Option<Versioned<Route>>);

/// One pair of the map that holds the key routes of a [`Directory`].
#[derive(Serialize, Deserialize)]
pub struct StoredRoute(StoredSegment<Versioned<Route>>);

/// The entries of a [`Directory`] that changed between two versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryDelta {
    since_version: u64,
    version: u64,
    nodes: Vec<Versioned<NodeEntry>>,
    routes: Vec<Versioned<Route>>,
}

impl Route {
    /// Returns about its encoded size.
    pub fn estimate_size(&self) -> usize {
        let KeyInterval { start, end } = &self.interval;
        ROUTE_OVERHEAD_BYTES + start.len() + end.as_ref().map_or(0, Bytes::len)
    }
}

impl DirectoryDelta {
    /// The size of a page that takes a few milliseconds to produce or to apply.
    pub const PAGE_BYTES: usize = 384 << 10;

    /// Adds the entries of `page`, which must start at this delta's version.
    pub fn append_page(&mut self, page: DirectoryDelta) {
        assert_eq!(page.since_version, self.version, "the page does not continue the delta");
        self.version = page.version;
        self.nodes.extend(page.nodes);
        self.routes.extend(page.routes);
    }

    /// Returns whether the routes take [`Self::PAGE_BYTES`], so that another page may follow.
    pub fn is_full_page(&self) -> bool {
        self.iter_routes().map(Route::estimate_size).sum::<usize>() >= Self::PAGE_BYTES
    }

    /// Removes every key outside `visible_keys` from the routes' bounds. Each of `visible_keys` keeps its route, and the
    /// routes still cover all keys.
    pub fn redact_bounds(&mut self, visible_keys: &crate::KeySet) {
        self.routes.retain_mut(|Versioned { value: route, .. }| {
            let KeyInterval { start, end } = &mut route.interval;
            for bound in std::iter::once(start).chain(end) {
                *bound = visible_keys.round_bound_down(bound);
            }
            route.range == RangeId::CONFIGURATION
                || route.interval.ends_after(&route.interval.start)
        });
    }

    /// Iterates over the changed routes.
    pub fn iter_routes(&self) -> impl Iterator<Item = &Route> {
        self.routes.iter().map(|route| &route.value)
    }
    /// Returns the version that a copy has after the delta.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    /// Returns whether the delta has no entry.
    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty() && self.routes.is_empty()
    }
}

impl Directory {
    /// Returns the version, which increases with every change. 0 means that the copy has no key routes.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    /// Returns the entries that changed after `since_version`; for 0, all entries.
    pub fn get_delta(&self, since_version: u64) -> DirectoryDelta {
        self.get_delta_page(since_version, usize::MAX)
    }

    /// Like [`Self::get_delta`], but ends at an earlier version once its key routes take about `max_bytes`.
    ///
    /// A page lacks the routes that a later version has replaced, so a new copy has keys without a route until the last one.
    pub fn get_delta_page(&self, since_version: u64, max_bytes: usize) -> DirectoryDelta {
        let mut delta =
            DirectoryDelta { since_version, version: self.version, ..Default::default() };
        if since_version > 0 && since_version >= self.version {
            return delta;
        }
        let nodes = self.nodes.values();
        delta.nodes = nodes.filter(|node| node.version > since_version).cloned().collect();
        delta
            .routes
            .extend(self.configuration_route.clone().filter(|route| route.version > since_version));
        let by_version = self.by_version.get_or_build(|| {
            self.key_routes
                .iter()
                .map(|(keys, route)| (route.version, keys.start.clone()))
                .collect()
        });
        let (mut size, mut last_version) = (0, None);
        for (version, start) in by_version.range((since_version + 1, Bytes::new())..) {
            // The remainders of a partly replaced route share its version, and so its page.
            if let Some(last) = last_version.filter(|last| size >= max_bytes && last < version) {
                delta.version = last;
                break;
            }
            let route = self.key_routes.find(start).expect("the index has only current routes");
            size += route.value.estimate_size();
            last_version = Some(*version);
            delta.routes.push(route.clone());
        }
        delta
    }

    /// Merges `delta`, unless it is older than this copy or starts after this copy's version.
    pub fn apply_delta(&mut self, delta: DirectoryDelta) {
        if !(delta.since_version..=delta.version).contains(&self.version) {
            return;
        }
        self.version = delta.version;
        delta.nodes.into_iter().for_each(|node| self.merge_node(node));
        delta.routes.into_iter().for_each(|route| self.merge_route(route));
    }

    /// Returns the entry of `node`.
    pub fn get_node(&self, node: NodeId) -> Option<&NodeEntry> {
        self.nodes.get(&node).map(|node| &node.value)
    }

    /// Iterates over all nodes, the removed and lost ones included, by ascending ID.
    pub fn iter_nodes(&self) -> impl Iterator<Item = &NodeEntry> + Clone {
        self.nodes.values().map(|node| &node.value)
    }

    /// Returns the route of the range that holds `key`.
    pub fn find_route(&self, key: &[u8]) -> Option<&Route> {
        self.key_routes.find(key).map(|route| &route.value)
    }

    /// Iterates over the routes of the key ranges in key order.
    pub fn iter_routes(&self) -> impl Iterator<Item = &Route> {
        self.key_routes.iter().map(|(_, route)| &route.value)
    }

    /// Iterates in key order over the routes of the key ranges, each with the keys for which it is the newest.
    pub fn iter_route_segments(&self) -> impl Iterator<Item = (&KeyInterval, &Route)> {
        self.key_routes.iter().map(|(keys, route)| (keys, &route.value))
    }

    /// Returns the length of [`Self::iter_route_segments`].
    pub fn get_route_segment_count(&self) -> usize {
        self.key_routes.get_segment_count()
    }

    /// Iterates in key order over the routes that have a key in `interval`.
    pub fn iter_overlapping_routes<'a>(
        &'a self,
        interval: &KeyInterval,
    ) -> impl Iterator<Item = &'a Route> + use<'a> {
        self.key_routes.iter_overlapping(interval).map(|(_, route)| &route.value)
    }

    /// Returns the first key of `interval` that has no route.
    pub fn find_unrouted_key(&self, interval: &KeyInterval) -> Option<Bytes> {
        let mut key = &interval.start;
        for route in self.iter_overlapping_routes(interval) {
            if route.interval.start > *key {
                break;
            }
            key = route.interval.end.as_ref()?;
        }
        interval.ends_after(key).then(|| key.clone())
    }

    /// Returns the count of the key ranges' routes.
    pub fn get_route_count(&self) -> usize {
        self.key_routes.get_segment_count()
    }

    /// Returns, in ascending order, at most `max_count` starts of ranges that lie in `interval` after its start.
    pub fn list_range_starts(&self, interval: &KeyInterval, max_count: usize) -> Vec<Bytes> {
        // A route that a later split has partly replaced keeps its whole interval, so its start can be out of order.
        let mut starts = Vec::new();
        for route in self.iter_overlapping_routes(interval).take(max_count.saturating_add(1)) {
            if route.interval.start > *starts.last().unwrap_or(&interval.start) {
                starts.push(route.interval.start.clone());
            }
        }
        starts.retain(|start| interval.end.as_ref().is_none_or(|end| start < end));
        starts.truncate(max_count);
        starts
    }

    /// Returns the route of the configuration log's range.
    pub fn get_configuration_route(&self) -> Option<&Route> {
        self.configuration_route.as_ref().map(|route| &route.value)
    }

    /// Returns the node list and the configuration route at version 0, which is what a node persists.
    pub fn without_key_routes(&self) -> Directory {
        Directory {
            nodes: self.nodes.clone(),
            configuration_route: self.configuration_route.clone(),
            ..Default::default()
        }
    }

    /// Adds or replaces a node's entry in a new version.
    pub fn set_node(&mut self, entry: NodeEntry) {
        self.version += 1;
        self.merge_node(Versioned { version: self.version, value: entry });
    }

    /// Adds a route in a new version. Routes with a higher number keep their keys.
    pub fn set_route(&mut self, route: Route) {
        self.version += 1;
        self.merge_route(Versioned { version: self.version, value: route });
    }

    /// Returns the fields before the key routes.
    pub fn copy_head(&self) -> DirectoryHead {
        DirectoryHead(self.version, self.nodes.clone(), self.configuration_route.clone())
    }

    /// Yields a copy of each key route, in key order.
    pub fn into_stored_routes(self: Arc<Self>) -> impl ExactSizeIterator<Item = StoredRoute> {
        let mut previous_start = None;
        (0..self.get_route_count()).map(move |_| {
            let segment = self.key_routes.copy_next_segment(&mut previous_start);
            StoredRoute(segment.expect("the routes were counted"))
        })
    }

    /// Returns a directory without key routes.
    pub fn from_head(DirectoryHead(version, nodes, configuration_route): DirectoryHead) -> Self {
        Self { version, nodes, configuration_route, ..Self::default() }
    }

    /// Adds a decoded key route to a directory from [`Self::from_head`].
    pub fn load_route(&mut self, route: StoredRoute) {
        self.key_routes.load_segment(route.0);
    }

    fn merge_node(&mut self, node: Versioned<NodeEntry>) {
        let id = node.value.info.id;
        if self.nodes.get(&id).is_none_or(|old| old.version <= node.version) {
            self.nodes.insert(id, node);
        }
    }

    fn merge_route(&mut self, route: Versioned<Route>) {
        let number = route.value.number;
        if route.value.range == RangeId::CONFIGURATION {
            if self.get_configuration_route().is_none_or(|old| old.number <= number) {
                self.configuration_route = Some(route);
            }
            return;
        }
        let interval = route.value.interval.clone();
        let mut by_version = self.by_version.find_mut();
        if let Some(index) = &mut by_version {
            for (segment, old) in self.key_routes.iter_overlapping(&interval) {
                index.remove(&(old.version, segment.start.clone()));
            }
        }
        self.key_routes.insert(&interval, number.0, route);
        self.key_routes.update_surrounding(&interval, |segment, route| {
            route.value.interval.clone_from(segment);
            if let Some(index) = &mut by_version {
                index.insert((route.version, segment.start.clone()));
            }
        });
    }
}
