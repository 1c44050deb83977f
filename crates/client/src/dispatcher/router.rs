//! The choice of a node for each attempt. A wrong choice costs time, never a right answer.

use std::time::Instant;

use bytes::Bytes;
use epochkv_consensus::NodeId;
use epochkv_control::Directory;
use rustc_hash::FxHashMap;

use super::{
    directory::iter_live_nodes,
    link::{Link, LinkIndex},
    pending::Attempt,
};

/// The count of failed nodes in the client's region after which a request leaves the region.
const MAX_LOCAL_FAILURES: usize = 2;

/// The links, and the directory that maps keys to them.
pub(super) struct Router {
    /// The user's endpoints first, then the advertised addresses.
    pub(super) links: Vec<Link>,
    endpoint_count: usize,
    region: String,
    directory: Directory,
    node_links: FxHashMap<NodeId, LinkIndex>,
    local_links: Vec<LinkIndex>,
    /// Spreads the choices among equally good links.
    rotation: usize,
}

impl Router {
    pub(super) fn new(endpoints: &[String], region: String, directory: Directory) -> Self {
        let mut router = Self {
            links: endpoints.iter().cloned().map(Link::new).collect(),
            endpoint_count: endpoints.len(),
            region,
            directory: Directory::default(),
            node_links: FxHashMap::default(),
            local_links: Vec::new(),
            rotation: rand::random::<u16>().into(),
        };
        router.update_directory(|current| *current = directory);
        router
    }

    pub(super) fn get_directory(&self) -> &Directory {
        &self.directory
    }

    /// Changes the directory, and creates the links to new addresses.
    pub(super) fn update_directory(&mut self, update: impl FnOnce(&mut Directory)) {
        update(&mut self.directory);
        self.node_links.clear();
        self.local_links.clear();
        let mut indexes: FxHashMap<String, LinkIndex> =
            self.links.iter().map(|link| link.address.clone()).zip(0..).collect();
        for entry in iter_live_nodes(&self.directory) {
            let address = &entry.info.grpc_address;
            let index = *indexes.entry(address.clone()).or_insert_with(|| {
                self.links.push(Link::new(address.clone()));
                self.links.len() - 1
            });
            self.links[index].is_local = entry.info.region == self.region;
            self.node_links.insert(entry.info.id, index);
            if self.links[index].is_local {
                self.local_links.push(index);
            }
        }
    }

    /// Returns the link for the next attempt, or `None` if every candidate has one outstanding.
    ///
    /// The order is: the key's replica in the region; another node of the region; the key's other
    /// replicas and the user's endpoints; and then any of these again, suspected or not.
    pub(super) fn choose_link(
        &mut self,
        now: Instant,
        key: &Bytes,
        attempts: &[Attempt],
        uses_another_node: bool,
    ) -> Option<LinkIndex> {
        let home = self.iter_replicas(key).find(|&index| self.links[index].is_local);
        if let Some(home) = home {
            if !self.links[home].is_suspected() && attempts.is_empty() && !uses_another_node {
                return Some(home);
            }
            self.links[home].send_probe(now, key);
        }
        self.rotation = self.rotation.wrapping_add(1);
        // A node that is no key's local replica would otherwise stay suspected permanently.
        let neighbor = self.select_link(self.local_links.iter().copied());
        for index in neighbor.into_iter().chain(self.select_link(0..self.links.len())) {
            self.links[index].send_probe(now, key);
        }
        self.choose_fallback(key, home, attempts)
    }

    fn choose_fallback(
        &self,
        key: &[u8],
        home: Option<LinkIndex>,
        attempts: &[Attempt],
    ) -> Option<LinkIndex> {
        let is_tried = |index: LinkIndex| attempts.iter().any(|attempt| attempt.link == index);
        let is_fresh = |&index: &LinkIndex| !self.links[index].is_suspected() && !is_tried(index);
        let is_idle = |&index: &LinkIndex| !attempts.contains(&Attempt::new(index));
        let is_remote = |&index: &LinkIndex| !self.links[index].is_local;
        let is_open = |&index: &LinkIndex| self.links[index].is_open();
        let is_healthy = |&index: &LinkIndex| !self.links[index].is_suspected();

        let local_failure_count = attempts
            .iter()
            .filter(|attempt| !is_remote(&attempt.link) && Some(attempt.link) != home)
            .count()
            + usize::from(home.is_some_and(|home| !is_fresh(&home)));
        let local = self.local_links.iter().copied();
        let neighbors = local.clone().filter(|&index| Some(index) != home).filter(is_fresh);
        let replicas = self.iter_replicas(key).filter(is_remote).filter(is_fresh);
        let endpoints = (0..self.endpoint_count).filter(is_remote).filter(is_fresh);
        let all =
            local.chain(self.iter_replicas(key)).chain(0..self.endpoint_count).filter(is_idle);

        // A remote replica whose address has never worked comes after the user's endpoints, unless
        // it is one of them: the advertised addresses may all be unreachable from here.
        let is_proven = |index: &LinkIndex| *index < self.endpoint_count || is_open(index);
        self.select_link(neighbors.clone().filter(|_| local_failure_count < MAX_LOCAL_FAILURES))
            .or_else(|| self.select_link(replicas.clone().filter(is_proven)))
            .or_else(|| self.select_link(endpoints))
            .or_else(|| self.select_link(replicas))
            .or_else(|| self.select_link(neighbors))
            .or_else(|| self.select_link(all.clone().filter(is_healthy)))
            .or_else(|| self.select_link(all))
    }

    fn iter_replicas(&self, key: &[u8]) -> impl Iterator<Item = LinkIndex> + Clone {
        let nodes = self.directory.find_route(key).map_or(&[][..], |route| &route.nodes);
        nodes.iter().filter_map(|node| self.node_links.get(node).copied())
    }

    fn select_link(
        &self,
        mut candidates: impl Iterator<Item = LinkIndex> + Clone,
    ) -> Option<LinkIndex> {
        candidates.nth(self.rotation.checked_rem(candidates.clone().count())?)
    }
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::RangeId;
    use epochkv_control::{NodeEntry, NodeInfo, NodeState, Route};

    use super::*;

    /// Nodes 1 to 3 are in the client's region, and the only range is on nodes 2, 4 and 5.
    fn create_router(endpoints: &[&str]) -> Router {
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
            number: 1,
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
        while let Some(index) = router.choose_link(now, &key, &attempts, uses_another_node) {
            attempts.push(Attempt::new(index));
        }
        attempts.iter().map(|attempt| router.links[attempt.link].address.clone()).collect()
    }

    #[test]
    fn tries_the_local_replica_then_a_neighbor_then_other_regions() {
        let choices = list_choices(&mut create_router(&["a1"]), false);
        let is_local: Vec<_> = choices.iter().map(|address| address.starts_with('a')).collect();
        assert_eq!(choices[0], "a2");
        assert_eq!(is_local, [true, true, false, false, true]);
    }

    #[test]
    fn prefers_an_endpoint_to_advertised_addresses_in_other_regions() {
        assert_eq!(list_choices(&mut create_router(&["tunnel"]), false)[2], "tunnel");
    }

    #[test]
    fn avoids_the_local_replica_on_request_and_while_it_is_suspected() {
        let mut router = create_router(&["a2"]);
        assert!(["a1", "a3"].contains(&list_choices(&mut router, true)[0].as_str()));
        router.links[0].mark_suspected(Instant::now());
        assert_eq!(list_choices(&mut router, false).last().unwrap(), "a2");
        router.links[0].record_result(Instant::now());
        assert_eq!(list_choices(&mut router, false)[0], "a2");
    }
}
