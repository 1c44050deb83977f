//! The choice of a node for each attempt. A wrong choice costs time, never a right answer.

use std::time::Instant;

use bytes::Bytes;
use epochkv_api::{Directory, NodeId};
use rustc_hash::FxHashMap;

use super::{
    connection::{ConnectionIndex, NodeConnection},
    directory::iter_live_nodes,
    pending::Attempt,
};

/// The count of failed nodes in the client's region after which a request leaves the region.
const MAX_LOCAL_FAILURES: usize = 2;

/// The connections, and the directory that maps keys to them.
pub(super) struct Router {
    /// The user's endpoints first, then the advertised addresses.
    pub(super) connections: Vec<NodeConnection>,
    endpoint_count: usize,
    region: String,
    directory: Directory,
    node_connections: FxHashMap<NodeId, ConnectionIndex>,
    local_connections: Vec<ConnectionIndex>,
    /// Spreads the choices among equally good connections.
    rotation: usize,
}

impl Router {
    pub(super) fn new(endpoints: &[String], region: String, directory: Directory) -> Self {
        let mut router = Self {
            connections: endpoints.iter().cloned().map(NodeConnection::new).collect(),
            endpoint_count: endpoints.len(),
            region,
            directory: Directory::default(),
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

    /// Changes the directory, and creates the connections to new addresses.
    pub(super) fn update_directory(&mut self, update: impl FnOnce(&mut Directory)) {
        update(&mut self.directory);
        self.node_connections.clear();
        self.local_connections.clear();
        let mut indexes: FxHashMap<String, ConnectionIndex> =
            self.connections.iter().map(|connection| connection.address.clone()).zip(0..).collect();
        for entry in iter_live_nodes(&self.directory) {
            let address = &entry.info.grpc_address;
            let index = *indexes.entry(address.clone()).or_insert_with(|| {
                self.connections.push(NodeConnection::new(address.clone()));
                self.connections.len() - 1
            });
            self.connections[index].is_local = entry.info.region == self.region;
            self.node_connections.insert(entry.info.id, index);
            if self.connections[index].is_local {
                self.local_connections.push(index);
            }
        }
    }

    /// Returns the connection for the next attempt, or `None` if every candidate has one outstanding.
    ///
    /// The order is: the key's replica in the region; another node of the region; the key's other
    /// replicas and the user's endpoints; and then any of these again, suspected or not.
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
                let is_full = self.connections[home].is_window_full(now);
                return is_full.then(|| self.choose_detour(now, key)).flatten().or(Some(home));
            }
            self.connections[home].send_probe(now, key);
        }
        self.rotation = self.rotation.wrapping_add(1);
        // A node that is no key's local replica would otherwise stay suspected permanently.
        let neighbor = self.select_connection(self.local_connections.iter().copied());
        for index in neighbor.into_iter().chain(self.select_connection(0..self.connections.len())) {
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

    /// Returns a node that has capacity and is not suspected: one of the region, or else a replica of `key`.
    pub(super) fn choose_detour(&mut self, now: Instant, key: &[u8]) -> Option<ConnectionIndex> {
        self.rotation = self.rotation.wrapping_add(1);
        let has_capacity = |&index: &ConnectionIndex| {
            !self.connections[index].is_suspected() && self.connections[index].has_capacity(now)
        };
        self.select_connection(self.local_connections.iter().copied().filter(has_capacity))
            .or_else(|| self.select_connection(self.iter_replicas(key).filter(has_capacity)))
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

        let local_failure_count = attempts
            .iter()
            .filter(|attempt| !is_remote(&attempt.connection) && Some(attempt.connection) != home)
            .count()
            + usize::from(home.is_some_and(|home| !is_fresh(&home)));
        let local = self.local_connections.iter().copied();
        let neighbors = local.clone().filter(|&index| Some(index) != home).filter(is_fresh);
        let replicas = self.iter_replicas(key).filter(is_remote).filter(is_fresh);
        let endpoints = (0..self.endpoint_count).filter(is_remote).filter(is_fresh);
        let all =
            local.chain(self.iter_replicas(key)).chain(0..self.endpoint_count).filter(is_idle);

        // A remote replica whose address has never worked comes after the user's endpoints, unless
        // it is one of them: the advertised addresses may all be unreachable from here.
        let is_proven = |index: &ConnectionIndex| *index < self.endpoint_count || is_open(index);
        let has_capacity = |&index: &ConnectionIndex| self.connections[index].has_capacity(now);
        self.select_connection(
            neighbors.clone().filter(|_| local_failure_count < MAX_LOCAL_FAILURES),
        )
        .or_else(|| self.select_connection(replicas.clone().filter(is_open).filter(has_capacity)))
        .or_else(|| self.select_connection(replicas.clone().filter(is_proven)))
        .or_else(|| self.select_connection(endpoints))
        .or_else(|| self.select_connection(replicas))
        .or_else(|| self.select_connection(neighbors))
        .or_else(|| self.select_connection(all.clone().filter(is_healthy)))
        // Requests would pile up in the socket of a paused node.
        .or_else(|| self.select_connection(all.clone().filter(is_responding)))
        .or_else(|| self.select_connection(all))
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
        Router::new(&endpoints, "a".into(), directory)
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

    #[test]
    fn tries_the_local_replica_then_a_neighbor_then_other_regions() {
        let choices = list_choices(&mut create_router(&["a1"]), false);
        let is_local: Vec<_> = choices.iter().map(|address| address.starts_with('a')).collect();
        assert_eq!(choices[0], "a2");
        assert_eq!(is_local, [true, true, false, false, true]);
    }

    #[test]
    fn requests_beyond_the_window_of_a_saturated_replica_go_to_nodes_with_capacity() {
        let (mut router, now, key) = (create_router(&[]), Instant::now(), Bytes::from("key"));
        let mut send_request = |saturated: &[ConnectionIndex]| {
            saturated.iter().for_each(|&index| router.connections[index].record_saturation(now));
            let index = router.choose_connection(now, &key, &[], false).unwrap();
            router.connections[index].queue.push_back(Default::default());
            router.connections[index].address.clone()
        };
        assert!((0..16).all(|_| send_request(&[1]) == "a2"));
        assert_eq!(send_request(&[0]), "a3");
        assert_eq!(send_request(&[2, 3]), "c5");
        assert_eq!(send_request(&[4]), "a2");
    }

    #[test]
    fn prefers_an_endpoint_to_advertised_addresses_in_other_regions() {
        assert_eq!(list_choices(&mut create_router(&["tunnel"]), false)[2], "tunnel");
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
            connection.handle_opened(tokio::sync::mpsc::channel(1).0);
        }
        assert_eq!(list_addresses(&mut router), ["b4", "b4", "c5", "c5"]);
        router.connections[router.node_connections[&NodeId(4)]].is_congested = true;
        assert_eq!(list_addresses(&mut router), ["c5"; 4]);
    }

    #[test]
    fn avoids_the_local_replica_on_request_and_while_it_is_suspected() {
        let mut router = create_router(&["a2"]);
        assert!(["a1", "a3"].contains(&list_choices(&mut router, true)[0].as_str()));
        router.connections[0].mark_suspected(Instant::now());
        assert_eq!(list_choices(&mut router, false).last().unwrap(), "a2");
        router.connections[0].record_result(Instant::now());
        assert_eq!(list_choices(&mut router, false)[0], "a2");
    }
}
