//! The choice of a node for each attempt. A wrong choice costs time, never a right answer.
//!
//! An attempt goes to a replica of its key. Any other node would only forward it to those replicas, so hedges and detours
//! through it would multiply the cluster's work just when it has too much. It is used only if the replicas are unreachable.

use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_api::{Directory, NodeId};
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;

use super::{
    connection::{ConnectionIndex, NodeConnection},
    directory::iter_live_nodes,
    pending::Attempt,
};

/// A replica counts as near while its stream opened within this percentage of the fastest one's time, plus the margin.
const NEAR_PERCENT: u32 = 150;
const NEAR_MARGIN: Duration = Duration::from_millis(20);
const WATCH_ADDRESSES_PER_GROUP: usize = 5;

/// The connections, and the directory that maps keys to them.
pub(super) struct Router {
    /// The user's endpoints first, then the advertised addresses.
    pub(super) connections: Vec<NodeConnection>,
    endpoint_count: usize,
    region: String,
    directory: Directory,
    /// False while the directory's addresses may be those of the original of a copied cluster.
    pub(super) uses_listed_addresses: bool,
    node_connections: FxHashMap<NodeId, ConnectionIndex>,
    local_connections: Vec<ConnectionIndex>,
    /// Spreads the choices among equally good connections.
    rotation: usize,
}

impl Router {
    pub(super) fn new(
        endpoints: &[String],
        region: String,
        directory: Directory,
        uses_listed_addresses: bool,
    ) -> Self {
        let mut router = Self {
            connections: endpoints.iter().cloned().map(NodeConnection::new).collect(),
            endpoint_count: endpoints.len(),
            region,
            directory: Directory::default(),
            uses_listed_addresses,
            node_connections: FxHashMap::default(),
            local_connections: Vec::new(),
            rotation: rand::random::<u16>().into(),
        };
        router.update_directory(|current| *current = directory);
        router
    }

    pub(super) fn get_directory(&self) -> &Directory {
        &self.directory
    }

    /// Returns some nodes of the region, some of the user's endpoints and some other nodes, each group in a random order.
    pub(super) fn list_watch_addresses(&self) -> Vec<String> {
        let endpoints = Vec::from_iter(0..self.endpoint_count);
        let listed = Vec::from_iter(self.node_connections.values().copied());
        let mut addresses = Vec::new();
        for group in [&self.local_connections, &endpoints, &listed] {
            for &index in group.choose_multiple(&mut rand::rng(), WATCH_ADDRESSES_PER_GROUP) {
                let address = &self.connections[index].address;
                addresses.extend((!addresses.contains(address)).then(|| address.clone()));
            }
        }
        addresses
    }

    /// Changes the directory, and creates the connections to new addresses.
    pub(super) fn update_directory(&mut self, update: impl FnOnce(&mut Directory)) {
        update(&mut self.directory);
        self.node_connections.clear();
        self.local_connections.clear();
        let mut indexes: FxHashMap<String, ConnectionIndex> =
            self.connections.iter().map(|connection| connection.address.clone()).zip(0..).collect();
        for entry in iter_live_nodes(&self.directory).filter(|_| self.uses_listed_addresses) {
            let address = &entry.info.grpc_address;
            let index = *indexes.entry(address.clone()).or_insert_with(|| {
                self.connections.push(NodeConnection::new(address.clone()));
                self.connections.len() - 1
            });
            self.connections[index].is_local = entry.info.region == self.region;
            self.connections[index].is_advertised = true;
            self.node_connections.insert(entry.info.id, index);
            if self.connections[index].is_local {
                self.local_connections.push(index);
            }
        }
    }

    /// Returns the connection for the next attempt, or `None` if every candidate has one outstanding.
    ///
    /// The order is: the key's replicas in the region; its nearest other replicas; the user's endpoints and the
    /// region's other nodes, while no remote replica is connected; and then any of these again, suspected or not.
    pub(super) fn choose_connection(
        &mut self,
        now: Instant,
        key: &Bytes,
        attempts: &[Attempt],
        uses_another_node: bool,
    ) -> Option<ConnectionIndex> {
        let home = self.iter_replicas(key).find(|&index| self.connections[index].is_local);
        if let Some(home) = home {
            if !self.connections[home].is_suspected() && attempts.is_empty() && !uses_another_node {
                let is_full = self.connections[home].is_full(now);
                return is_full.then(|| self.choose_detour(now, key)).flatten().or(Some(home));
            }
            self.connections[home].send_probe(now, key);
        }
        self.rotation = self.rotation.wrapping_add(1);
        // A node that is no key's first choice would otherwise stay suspected permanently.
        let replica = self.select_connection(self.iter_replicas(key));
        let other = (!self.has_remote_stream(key)).then(|| self.rotation % self.connections.len());
        for index in replica.into_iter().chain(other) {
            self.connections[index].send_probe(now, key);
        }
        let index = self.choose_fallback(now, key, home, attempts)?;
        if !self.connections[index].is_local {
            self.open_replica_streams(key);
        }
        Some(index)
    }

    /// Starts to open the streams to the replicas of `key`. Until one is open, the user's endpoints are preferred, and
    /// those few nodes cannot take the requests of a whole region.
    fn open_replica_streams(&mut self, key: &Bytes) {
        let Some(route) = self.directory.find_route(key) else { return };
        for &index in route.nodes.iter().filter_map(|node| self.node_connections.get(node)) {
            self.connections[index].open_stream(key);
        }
    }

    /// Returns a replica of `key` that has capacity and is not suspected.
    pub(super) fn choose_detour(&mut self, now: Instant, key: &[u8]) -> Option<ConnectionIndex> {
        self.rotation = self.rotation.wrapping_add(1);
        let has_capacity = |&index: &ConnectionIndex| {
            !self.connections[index].is_suspected() && self.connections[index].has_capacity(now)
        };
        self.select_nearest(self.iter_replicas(key).filter(has_capacity))
    }

    /// Returns whether the client reaches a replica of `key` in another region.
    fn has_remote_stream(&self, key: &[u8]) -> bool {
        let mut replicas = self.iter_replicas(key).map(|index| &self.connections[index]);
        replicas.any(|connection| !connection.is_local && connection.is_open())
    }

    fn choose_fallback(
        &self,
        now: Instant,
        key: &[u8],
        home: Option<ConnectionIndex>,
        attempts: &[Attempt],
    ) -> Option<ConnectionIndex> {
        let is_tried =
            |index: ConnectionIndex| attempts.iter().any(|attempt| attempt.connection == index);
        let is_fresh =
            |&index: &ConnectionIndex| !self.connections[index].is_suspected() && !is_tried(index);
        let is_idle = |&index: &ConnectionIndex| !attempts.contains(&Attempt::new(index));
        let is_remote = |&index: &ConnectionIndex| !self.connections[index].is_local;
        let is_open = |&index: &ConnectionIndex| self.connections[index].is_open();
        let is_healthy = |&index: &ConnectionIndex| !self.connections[index].is_suspected();
        let is_responding = |&index: &ConnectionIndex| self.connections[index].is_responding(now);
        let has_capacity = |&index: &ConnectionIndex| self.connections[index].has_capacity(now);
        // A remote replica whose address has never worked comes after the user's endpoints, unless
        // it is one of them: the advertised addresses may all be unreachable from here.
        let is_proven = |index: &ConnectionIndex| {
            *index < self.endpoint_count || !is_remote(index) || is_open(index)
        };

        let (endpoints, neighbors) = match self.has_remote_stream(key) {
            true => (0..0, [].iter().copied()),
            false => (0..self.endpoint_count, self.local_connections.iter().copied()),
        };
        let replicas =
            self.iter_replicas(key).filter(|&index| Some(index) != home).filter(is_fresh);
        let all = self
            .iter_replicas(key)
            .chain(neighbors.clone())
            .chain(endpoints.clone())
            .filter(is_idle);
        // Without a route, a node of the region is the nearest one that can forward the request.
        let has_route = self.iter_replicas(key).next().is_some();
        let neighbors = neighbors.filter(|&index| Some(index) != home).filter(is_fresh);
        // A tunnel that has worked takes every other attempt, suspected or not, while the advertised addresses are tried.
        let follows_endpoint =
            attempts.last().is_some_and(|attempt| attempt.connection < self.endpoint_count);
        let tunnels = endpoints.clone().filter(is_idle).filter(|&index| {
            let connection = &self.connections[index];
            connection.has_opened && !connection.is_advertised && !follows_endpoint
        });

        self.select_connection(replicas.clone().filter(|index| !is_remote(index)))
            .or_else(|| self.select_nearest(replicas.clone().filter(is_open).filter(has_capacity)))
            .or_else(|| self.select_connection(replicas.clone().filter(is_proven)))
            .or_else(|| self.select_connection(neighbors.clone().filter(|_| !has_route)))
            .or_else(|| self.select_connection(endpoints.filter(is_remote).filter(is_fresh)))
            .or_else(|| self.select_connection(tunnels))
            .or_else(|| self.select_connection(replicas))
            .or_else(|| self.select_connection(neighbors))
            .or_else(|| self.select_connection(all.clone().filter(is_healthy)))
            // Requests would pile up in the socket of a paused node.
            .or_else(|| self.select_connection(all.clone().filter(is_responding)))
            .or_else(|| self.select_connection(all))
    }

    /// Selects among the `candidates` in the region, or else among those whose streams opened about as fast as any.
    fn select_nearest(
        &self,
        candidates: impl Iterator<Item = ConnectionIndex> + Clone,
    ) -> Option<ConnectionIndex> {
        let get_duration = |index: ConnectionIndex| self.connections[index].get_open_duration();
        let max_duration =
            candidates.clone().map(get_duration).min()? * NEAR_PERCENT / 100 + NEAR_MARGIN;
        self.select_connection(candidates.clone().filter(|&index| self.connections[index].is_local))
            .or_else(|| {
                self.select_connection(
                    candidates.filter(|&index| get_duration(index) <= max_duration),
                )
            })
    }

    fn iter_replicas(&self, key: &[u8]) -> impl Iterator<Item = ConnectionIndex> + Clone {
        let nodes = self.directory.find_route(key).map_or(&[][..], |route| &route.nodes);
        nodes.iter().filter_map(|node| self.node_connections.get(node).copied())
    }

    fn select_connection(
        &self,
        mut candidates: impl Iterator<Item = ConnectionIndex> + Clone,
    ) -> Option<ConnectionIndex> {
        candidates.nth(self.rotation.checked_rem(candidates.clone().count())?)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use epochkv_api::{EpochNumber, RangeId};
    use epochkv_api::{NodeEntry, NodeInfo, NodeState, Route};

    use super::*;

    /// Nodes 1 to 3 are in the client's region, and the only range is on nodes 2, 4 and 5.
    pub(in super::super) fn create_router(endpoints: &[&str]) -> Router {
        let mut directory = Directory::default();
        for (id, region) in (1..).zip(["a", "a", "a", "b", "c"]) {
            let info = NodeInfo {
                id: NodeId(id),
                region: region.into(),
                host: String::new(),
                peer_address: String::new(),
                grpc_address: format!("{region}{id}"),
            };
            directory.set_node(NodeEntry { info, state: NodeState::Active });
        }
        let nodes = [2, 4, 5].map(NodeId).into();
        directory.set_route(Route {
            range: RangeId(1),
            number: EpochNumber(1),
            interval: <_>::default(),
            nodes,
        });
        let endpoints: Vec<_> = endpoints.iter().map(ToString::to_string).collect();
        Router::new(&endpoints, "a".into(), directory, true)
    }

    /// Returns the addresses that a request tries while no node answers.
    fn list_choices(router: &mut Router, uses_another_node: bool) -> Vec<String> {
        let mut attempts = Vec::new();
        let (now, key) = (Instant::now(), Bytes::from("key"));
        while let Some(index) = router.choose_connection(now, &key, &attempts, uses_another_node) {
            attempts.push(Attempt::new(index));
        }
        attempts
            .iter()
            .map(|attempt| router.connections[attempt.connection].address.clone())
            .collect()
    }

    fn open_stream(router: &mut Router, node: u32, duration_ms: u64) {
        let connection = &mut router.connections[router.node_connections[&NodeId(node)]];
        connection
            .handle_opened(tokio::sync::mpsc::channel(1).0, Duration::from_millis(duration_ms));
    }

    #[test]
    fn tries_only_the_replicas_and_the_nearest_one_first() {
        let mut router = create_router(&["a1", "a3", "tunnel"]);
        open_stream(&mut router, 4, 600);
        open_stream(&mut router, 5, 250);
        for _ in 0..4 {
            assert_eq!(list_choices(&mut router, false), ["a2", "c5", "b4"]);
            assert_eq!(list_choices(&mut router, true), ["c5", "b4", "a2"]);
        }
    }

    #[test]
    fn uses_the_other_nodes_of_the_region_after_replicas_that_are_not_connected() {
        let mut choices = list_choices(&mut create_router(&["a1"]), false);
        choices[1..3].sort();
        choices[3..].sort();
        assert_eq!(choices, ["a2", "b4", "c5", "a1", "a3"]);
    }

    #[test]
    fn requests_beyond_the_window_of_a_saturated_replica_go_to_replicas_with_capacity() {
        let (mut router, now, key) = (create_router(&[]), Instant::now(), Bytes::from("key"));
        let mut send_request = |saturated: &[ConnectionIndex]| {
            saturated.iter().for_each(|&index| router.connections[index].record_saturation(now));
            let index = router.choose_connection(now, &key, &[], false).unwrap();
            router.connections[index].queue.push_back(Default::default());
            router.connections[index].address.clone()
        };
        assert!((0..16).all(|_| send_request(&[1]) == "a2"));
        assert!((0..4).all(|_| send_request(&[3]) == "c5"));
        assert_eq!(send_request(&[4]), "a2");
    }

    #[test]
    fn prefers_an_endpoint_to_advertised_addresses_in_other_regions() {
        assert_eq!(list_choices(&mut create_router(&["tunnel"]), false)[1], "tunnel");
    }

    #[test]
    fn returns_to_a_closed_tunnel_before_addresses_that_never_opened() {
        let mut router = create_router(&["tunnel"]);
        router.connections[0].handle_opened(tokio::sync::mpsc::channel(1).0, Duration::ZERO);
        router.connections[0].handle_closed(Instant::now());
        assert_eq!(list_choices(&mut router, false)[1], "tunnel");
    }

    #[test]
    fn probe_with_an_oversized_key_is_a_valid_request() {
        let (mut router, key) = (create_router(&[]), Bytes::from(vec![b'k'; 9 << 20]));
        router.choose_connection(Instant::now(), &key, &[], true);
        let probes = router.connections.iter().flat_map(|connection| &connection.queue);
        let max_size = probes.map(prost::Message::encoded_len).max().unwrap();
        assert!(max_size < 2 * epochkv_kv::MAX_KEY_SIZE, "a probe has {max_size} bytes");
    }

    #[test]
    fn requests_of_a_failed_region_move_from_the_endpoint_to_the_replicas() {
        let (mut router, now, key) = (create_router(&["d6"]), Instant::now(), Bytes::from("key"));
        for index in router.local_connections.clone() {
            router.connections[index].handle_closed(now);
        }
        let list_addresses = |router: &mut Router| {
            let choose_address = |_| {
                let index = router.choose_connection(now, &key, &[], false).unwrap();
                router.connections[index].address.clone()
            };
            let mut addresses: Vec<_> = (0..4).map(choose_address).collect();
            addresses.sort();
            addresses
        };
        assert_eq!(list_addresses(&mut router), ["d6"; 4]);
        // The dispatcher opens the streams that have a queue.
        for connection in router.connections.iter_mut().filter(|each| each.queue.len() == 1) {
            connection.handle_opened(tokio::sync::mpsc::channel(1).0, Duration::ZERO);
        }
        assert_eq!(list_addresses(&mut router), ["b4", "b4", "c5", "c5"]);
        router.connections[router.node_connections[&NodeId(4)]].is_congested = true;
        assert_eq!(list_addresses(&mut router), ["c5"; 4]);
    }

    #[test]
    fn avoids_the_local_replica_on_request_and_while_it_is_suspected() {
        let mut router = create_router(&["a2"]);
        assert!(["b4", "c5"].contains(&list_choices(&mut router, true)[0].as_str()));
        router.connections[0].mark_suspected(Instant::now());
        assert_eq!(list_choices(&mut router, false).last().unwrap(), "a2");
        router.connections[0].record_result(Instant::now());
        assert_eq!(list_choices(&mut router, false)[0], "a2");
    }
}
