//! Cut links, and random sequences of faults.

use std::collections::BTreeSet;

use epochkv_local_cluster::{ClusterOptions, Topology};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::common;
use crate::scenario::load::create_add;
use crate::scenario::{NODES, Protocol, REGIONS, TestCluster, test_each_protocol};

test_each_protocol!(both_ends_of_a_cut_link_serve);
async fn both_ends_of_a_cut_link_serve(protocol: Protocol) {
    let (cluster, load) = TestCluster::start_loaded(common::create_options(5), protocol).await;
    let [leader, follower, ..] = NODES;
    let (outbound, inbound) = ((leader, follower), (follower, leader));
    for (round, links) in
        [&[outbound][..], &[inbound], &[outbound, inbound]].into_iter().enumerate()
    {
        for &(sender, receiver) in links {
            cluster.cut_link(sender, receiver).await.unwrap();
        }
        common::wait_until("the leader has detected the cut", async || {
            let peers = cluster.get_node(leader).get_status().await.unwrap().peers;
            peers.iter().any(|peer| peer.node == follower && !peer.is_reachable)
        })
        .await;
        for node in [leader, follower] {
            let command = create_add("key", format!("round-{round}-node-{node}"), 1);
            let client = cluster.connect_node(node);
            common::wait_until(&format!("node {node} serves without {links:?}"), async || {
                client.write(load.get_recorder(), &command).await.is_some()
            })
            .await;
        }
        load.wait_for_progress().await;
        cluster.heal_network().await.unwrap();
        common::wait_until_ready(&cluster).await;
    }
    cluster.finish_load(load).await;
}

#[tokio::test]
async fn three_members_serve_beside_a_mute_one_and_a_distant_one() {
    let options =
        ClusterOptions { topology: Some(Topology::create_delmora()), ..common::create_options(5) };
    let (cluster, load) = TestCluster::start_loaded(options, Protocol::Timestamp).await;
    let [mute, distant, healthy @ ..] = NODES;
    for receiver in [distant].into_iter().chain(healthy) {
        cluster.cut_link(mute, receiver).await.unwrap();
    }
    let others = REGIONS.iter().filter(|&&region| region != REGIONS[1]);
    let delays: Vec<_> = others.map(|&region| (REGIONS[1], region, 2_000.0)).collect();
    cluster.set_delays(&delays).await.unwrap();
    common::wait_until("the epoch names only the healthy nodes", async || {
        let epoch = cluster.find_replica(healthy[0]).await.unwrap().epoch;
        let named = epoch.members.iter().filter(|member| member.boot.is_some());
        named.map(|member| member.node).collect::<BTreeSet<_>>() == healthy.into()
    })
    .await;
    for (round, node) in healthy.into_iter().cycle().take(15).enumerate() {
        let (command, client) =
            (create_add("key", format!("round-{round}"), 1), cluster.connect_node(node));
        common::wait_until(&format!("node {node} serves"), async || {
            client.write(load.get_recorder(), &command).await.is_some()
        })
        .await;
    }
    cluster.heal_network().await.unwrap();
    common::wait_until_ready(&cluster).await;
    cluster.finish_load(load).await;
}

/// Fails two random nodes in each round, at a random time after the request of a switch.
async fn check_random_faults(seed: u64) {
    let topology = Some(Topology::create_delmora().scale_delays(0.5));
    let options = ClusterOptions { topology, ..common::create_options(5) };
    let (cluster, load) = TestCluster::start_loaded(options, Protocol::Dependency).await;
    let mut random = SmallRng::seed_from_u64(seed);
    for _ in 0..8 {
        let protocol = Protocol::ALL.choose(&mut random).unwrap();
        let pin = protocol.create_pin(REGIONS.choose(&mut random).unwrap());
        let nodes: Vec<_> = NODES.choose_multiple(&mut random, 2).copied().collect();
        let inject_faults = async {
            for node in nodes.chunks(1) {
                tokio::time::sleep(std::time::Duration::from_millis(random.random_range(0..600)))
                    .await;
                let result = match random.random_range(0..5) {
                    0 => cluster.kill_nodes(node).await,
                    1 => cluster.wipe_nodes(node).await,
                    2 => cluster.pause_nodes(node).await,
                    3 => cluster.isolate_nodes(node).await,
                    _ => cluster.terminate_nodes(node).await,
                };
                result.unwrap();
            }
        };
        tokio::join!(cluster.pin_ranges(pin), inject_faults);
        load.wait_for_progress().await;
        cluster.resume_nodes(&nodes).await.unwrap();
        cluster.heal_network().await.unwrap();
        cluster.restart_nodes(&nodes).await;
        // A node that has just resumed can report its state from before the pause.
        cluster.verify_replicas().await;
    }
    cluster.finish_load(load).await;
}

#[tokio::test]
async fn random_faults_during_switches_with_seed_1() {
    check_random_faults(1).await;
}

#[tokio::test]
async fn random_faults_during_switches_with_seed_2() {
    check_random_faults(2).await;
}
